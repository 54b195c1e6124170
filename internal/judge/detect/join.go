package detect

import (
	"hash/fnv"
	"math"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/judge/envelope"
	"github.com/skewmon/skewmon/internal/judge/registry"
	"github.com/skewmon/skewmon/internal/judge/skew"
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// A large group is a join of its members, and no list of pairs. A quiet pair has no state: it
// is clear as far as both its guests are published. It is raised to a predicate when its
// intervals may match or its clocks may be skewed, and dissolves again when that has passed.
// A guest to which anything else happens is loosened: all its pairs are raised. The files guest_*.go have the exceptions.

// fewGuests is the size of group up to which every pair may as well be a predicate.
const fewGuests = 16

// join holds the quiet pairs of one version of a rule.
type join struct {
	rule   *rule
	guests []*guest
	// number orders a process's guests, in the same way after a restart.
	number uint32
	// A `pairs` rule has a registry, and one over neighbours a graph.
	registry *registry.Registry
	graph    *graph
	// places has a name for each place that a guest has had, and owned is as in verdict.GroupClear.
	places []string
	owned  []bool
	// Its group has been as it is from label changed, and its rule applies up to until.
	changed, until int64
	// decided is the furthest that a quiet pair is published. Clocks from before
	// forgotten are no longer summed up.
	decided, forgotten int64
	// clocks sums up those of all the guests that are not loose.
	clocks envelope.Recent
	// coarseTo is the latest label at which a guest's clock left room for an early chain.
	coarseTo int64
	// allApart is the latest label at which all known clocks stood apart, so that no member had a span of its own.
	// One that then proves to have been there on another clock must publish its pairs' skew itself.
	allApart int64
	// recent is the label from which the guests' leeways hold.
	recent int64
	// room is how many predicates the rule may have.
	room int
	// due is the time of the next round.
	due time.Duration
	// waiting lists the pending guests, oldest first, among some that no longer are. The
	// first has had its pairs raised with the guests before index swept.
	waiting []*guest
	swept   int
	// deferred lists the guests that are, in no order.
	deferred []*guest
	// lagging lists those in arrears, in no order.
	lagging []*guest

	// slots has a bit for each running pair, and for some that no longer are.
	slots []uint64
	// departed is the latest label at which a member left that may have no guest.
	departed int64
	// irregular lists the guests that are loose, or lately were loose or relieved.
	irregular []*guest
	// These are kept from round to round only to spare the collector.
	clear verdict.GroupClear
	met   []*registry.Interval
	past  *registry.Registry
}

func newJoin(r *rule, number uint32) *join {
	j := &join{rule: r, number: number, room: rules.MaxRaisedPairs, changed: math.MinInt64, until: forever, decided: math.MinInt64, forgotten: math.MinInt64, coarseTo: math.MinInt64, allApart: math.MinInt64, recent: math.MinInt64 / 2}
	if r.over == rules.Pairs {
		j.registry = registry.New()
	} else {
		j.graph = &graph{}
	}
	return j
}

// joins yields those that may have quiet pairs, older versions first.
func (d *Detector) joins(yield func(*join) bool) {
	for _, list := range [...][]*rule{d.closing, d.rules} {
		for _, r := range list {
			if r.join != nil && !yield(r.join) {
				return
			}
		}
	}
}

// versions returns a guest and its process's guests in the other versions of its rule, oldest first.
func (d *Detector) versions(g *guest) []*guest {
	if len(d.closing) == 0 {
		return []*guest{g}
	}
	var all []*guest
	for j := range d.joins {
		if other := d.watchersOf(g.track).guestIn(j.rule); other != nil && j.rule.name == g.rule.name {
			all = append(all, other)
		}
	}
	return all
}

// placeOf returns the index of a process's place, which it adds if need be. Those of one place have the same partners here.
func (d *Detector) placeOf(j *join, process string) int32 {
	same := func(other string) bool {
		groups := j.rule.pairing.groups
		return groups.Role(other) == groups.Role(process) && (d.config.Place == nil || d.config.Place(other) == d.config.Place(process))
	}
	if i := slices.IndexFunc(j.places, same); i >= 0 {
		return int32(i)
	}
	j.places = append(j.places, process)
	d.findOwned(j)
	return int32(len(j.places) - 1)
}

// findOwned gives no rule's name, since that may have passed to an `all` rule.
func (d *Detector) findOwned(j *join) {
	j.owned = nil
	for _, a := range j.places {
		for _, b := range j.places {
			j.owned = append(j.owned, j.graph != nil || d.owns("", []string{a, b}) && j.rule.pairing.groups.Pairs(a, b))
		}
	}
}

func (j *join) owns(a, b *guest) bool { return j.owned[int(a.Place)*len(j.places)+int(b.Place)] }

// paired reports whether any pair of the guest can belong here.
func (j *join) paired(g *guest) bool {
	if j.graph != nil {
		return len(g.neighbours) > 0
	}
	return slices.Contains(j.owned[int(g.Place)*len(j.places):][:len(j.places)], true)
}

// partners yields the guests that g may have quiet pairs with.
func (j *join) partners(g *guest, yield func(*guest)) {
	if j.graph != nil {
		for _, edge := range g.neighbours {
			yield(j.graph.across(edge, g))
		}
		return
	}
	for _, other := range j.guests {
		if other != g && j.owns(g, other) {
			yield(other)
		}
	}
}

// adjacent reports whether two guests are partners.
func (j *join) adjacent(a, b *guest) bool {
	return j.graph == nil || j.graph.leads(a, b) || j.graph.leads(b, a)
}

// name lists two partners as their verdicts do.
func (j *join) name(a, b *guest) []string {
	if j.graph != nil && !j.graph.leads(a, b) || j.graph == nil && b.Precedes(&a.Member) {
		a, b = b, a
	}
	return []string{a.Name, b.Name}
}

// full reports whether the rule has as many predicates as it may. What needs more must wait.
func (j *join) full() bool { return j.graph == nil && j.rule.predicates >= j.room }

// quiet reports whether two partners' pair has no predicate, and has not ended.
func quiet(a, b *guest) bool {
	_, raised := a.pairs[b]
	if raised || a.loose || b.loose {
		return false
	}
	_, found := unfinished(a, b)
	return found
}

// raise makes a predicate of a quiet pair, in each version of its rule, so that they run
// in order. No opening before label calm can match.
func (d *Detector) raise(a, b *guest, calm int64) {
	var chain []*predicate
	for _, x := range d.versions(a) {
		if y := d.watchersOf(b.track).guestIn(x.rule); y != nil && quiet(x, y) && x.rule.join.owns(x, y) {
			from := int64(math.MinInt64)
			if x == a {
				from = min(calm, x.rule.join.until-1)
			}
			p := d.makePair(x, y, from)
			d.judgeMissed(x, y, p)
			chain = append(chain, &p.predicate)
		}
	}
	for i := 1; i < len(chain); i++ {
		chain[i-1].successor, chain[i].parked = chain[i], true
	}
	if d.list(chain[0]); chain[0].until != forever {
		d.end(chain[0], forever)
	}
}

func (d *Detector) makePair(a, b *guest, calm int64) *pair {
	r := a.rule
	p := d.newPair(r, &r.tenure, r.join.name(a, b))
	if p.name.Processes[0] != a.Name {
		a, b = b, a
	}
	stints, _ := unfinished(a, b)
	x, xAt := a.during(stints[0])
	y, yAt := b.during(stints[1])
	from, published := max(xAt.mute, yAt.mute), min(x.To, y.To, x.End, y.End)
	p.floor = [2]uint64{xAt.floor, yAt.floor}
	if published <= max(x.Since, y.Since) {
		p.start(d, from)
		p.startAt(a.track, xAt.first)
		p.startAt(b.track, yAt.first)
	} else {
		p.since, p.mute, p.track = from, from, [2]*track.Track{a.track, b.track}
		p.takeOver(d, [2]*guest{a, b}, published, min(calm, a.label, b.label, x.End, y.End), min(x.TrustedTo(), y.TrustedTo()))
	}
	d.fit(p, &r.tenure)
	p.endBy(r.join.until)
	return p
}

// takeOver starts a pair where it was published. If the guests show that it would find
// nothing, it passes over the events up to label calm without reading them. A doubt begins at label trusted.
func (p *pair) takeOver(d *Detector, guests [2]*guest, published, calm, trusted int64) {
	a, b := guests[0], guests[1]
	p.begin(published)
	p.lastFrom, p.advanced, p.unended, p.recalled = max(p.lastFrom, published), true, true, true
	p.reviewDrags(guests, published)
	calm = min(calm, trusted)
	for _, g := range guests {
		if gaps := troublesAfter(g.Troubles, published-1); len(gaps) > 0 {
			calm = min(calm, gaps[0].Lo)
		}
	}
	if p.takeOverTroubles(d, guests); trusted < published {
		p.span = uncertain(verdict.Skew)
	}
	if calm > published && !d.held(p.rule) && p.inquiries == nil && !a.pending && !b.pending && a.arrears == nil && b.arrears == nil &&
		a.missed == nil && b.missed == nil && max(a.blanketed, b.blanketed) != wholeRound && !a.clashes(b, published) {
		d.outOfTurn(&p.predicate, func(h *worker) { p.coverSwept(h, calm, calm, agreementSince(a, b, published)) })
	}
	var last [2]track.At
	for s, t := range p.track {
		before := t.At(t.LastByFar(p.at - 1))
		p.next[s], last[s] = before.Pos()+1, before
	}
	p.last = laterSide(last[0].Label(), last[1].Label())
	for s, g := range guests {
		p.takeOverInterval(s, g, last)
	}
	if (a.hadBlanket() || b.hadBlanket()) && last[0].OK() && last[1].OK() {
		p.takeOverClocks(last)
	}
	d.enlist(&p.predicate)
}

// takeOverInterval deals with a side whose interval in force has been through a trouble. last has each side's last swept event.
func (p *pair) takeOverInterval(s int, g *guest, last [2]track.At) {
	e := last[s]
	if e.Has(track.Torn) || e.Clock().Displaced() || !e.Has(track.Unknown) && e.Opening().Has(track.Bad) {
		p.floor[s] = p.floorAtStart(s, e, last[1-s])
	}
	if e.Class(&p.rule.matcher) == wild {
		p.redo = afresh
	}
	if (g.sealed() || g.lapsed) && p.at > g.label || g.missed != nil && g.missed.back <= p.at && !g.missed.judged[p.track[1-s].Name] {
		// This time is published, whatever a later incarnation says of it.
		p.mute, p.redo, p.recalled = max(p.mute, p.at), afresh, false
	}
}

// agreementSince is how two guests' clocks have stood since a label, given that they do not clash.
func agreementSince(a, b *guest, label int64) skew.Agreement {
	if a.MeasuredWith(&b.Member, label) {
		return skew.Confirmed
	}
	return skew.Declared
}

// sharedID returns the ID of a large group's pair.
func sharedID(r *rule, name *verdict.Predicate) uint32 {
	h := fnv.New32a()
	for _, text := range [...]string{r.name, r.when, name.Processes[0], name.Processes[1]} {
		h.Write([]byte(text))
		h.Write([]byte{0})
	}
	return h.Sum32() + uint32(name.Epsilon) | verdict.SharedIDs
}

// alert makes two guests' pair judge the openings up to a label. None before label calm can match.
func (d *Detector) alert(g, other *guest, label, calm int64) {
	d.alertAmong(g, other, label, calm, 1)
}

// An interval that meets over manyPartners pays for the pairs that it raises. A rule may owe for mostOwedPairs, which take a second or two.
const manyPartners, mostOwedPairs = 64, 1 << 18

// countPartners takes intervals in the order of their tracks.
func countPartners(met []*registry.Interval) (partners int) {
	for i := range met {
		if i == 0 || met[i].Track != met[i-1].Track {
			partners++
		}
	}
	return partners
}

// countOpen also returns the latest start of any interval.
func countOpen(met []*registry.Interval) (open int, latest int64) {
	latest = math.MinInt64
	for _, each := range met {
		if latest = max(latest, each.Start); !each.Closed {
			open++
		}
	}
	return open, latest
}

// cannotPay reports whether the pairs of an interval with so many partners must wait for its guest's turn.
// That raises all the guest's pairs, so the rule first goes into debt, unless those are not many more.
func (j *join) cannotPay(partners int) bool {
	const share = 4
	if partners <= manyPartners || !j.rule.listed {
		return false
	}
	credit := j.rule.account.Credit()
	return credit <= 0 && partners > len(j.guests)/share || credit <= -mostOwedPairs*raiseWork
}

// alertAmong is alert for one of an interval's partners.
func (d *Detector) alertAmong(g, other *guest, label, calm int64, partners int) {
	p, j := g.pairs[other], g.rule.join
	switch {
	case p != nil:
	case !j.owns(g, other):
		return
	case !quiet(g, other):
		d.judgeMissed(g, other, nil)
		return
	case (j.full() || j.cannotPay(partners)) && !d.store.Finished():
		if !other.answersFor(g) {
			g.doubt(label)
		}
		return
	default:
		if d.raise(g, other, calm); partners > manyPartners {
			g.rule.account.Charge(raiseWork)
		}
		if p = g.pairs[other]; p == nil {
			return
		}
		if calm != math.MinInt64 {
			p.alerted = label
		}
	}
	p.alerted = max(p.alerted, label)
	if p.lazy {
		d.schedule(&p.predicate)
	}
}

func (j *join) noteIrregular(g *guest) {
	if !g.irregular && j.graph == nil {
		g.irregular, j.irregular = true, append(j.irregular, g)
	}
}

// dissolve hands a pair back to its guests, if it is in no state that they lack.
func (d *Detector) dissolve(p *pair) bool {
	a, b := d.guestOf(p.rule, p.track[0]), d.guestOf(p.rule, p.track[1])
	to := min(a.To, b.To)
	if a.loose || b.loose || a.pending || b.pending || a.lapsed || b.lapsed || min(a.End, b.End) != forever || !p.idle() ||
		p.at <= max(a.Since, b.Since, p.rule.join.forgotten) || to < p.at || !d.endClear(p, a, b, to) && !d.endSkewed(p, a, b, to) {
		return false
	}
	d.release(&p.predicate)
	a.dropPair(b)
	b.dropPair(a)
	return true
}

// endClear publishes an idle pair up to a label, and reports true, if it is clear until then.
func (d *Detector) endClear(p *pair, a, b *guest, to int64) bool {
	if !p.steady() || p.redo != none || p.stretches != nil || p.at <= max(a.unsure, b.unsure) || a.clashes(b, p.at) {
		return false
	}
	// Its last verdict must be clear, which is what ends an alert.
	if to == p.at && (p.span.status != verdict.Clear || to <= p.lastFrom+1) {
		return false
	}
	for s, g := range [...]*guest{a, b} {
		// The end of a skew window may still clip an interval that can match.
		if floor := p.floor[s]; floor > g.floor && floor >= g.track.Oldest() && g.track.At(g.track.LastBy(p.at-p.rule.reach())).Opening().Pos() < floor {
			return false
		}
	}
	d.outOfTurn(&p.predicate, func(h *worker) {
		p.coverSwept(h, to, to, agreementSince(a, b, p.at))
		p.publish(h)
	})
	return true
}

// idle reports whether the pair has swept what it was alerted to, and has no match in hand.
func (p *pair) idle() bool {
	return p.alerted == math.MinInt64 && p.task == none && p.current.status == verdict.Clear &&
		p.fold == nil && p.contested == nil && !p.awaitsRelay() && !p.queued && p.until == forever && p.successor == nil && !p.owesReview()
}

// rests reports whether the pair has swept all that it was alerted to, and then ends the alert.
func (p *pair) rests(c *cursor) bool {
	if last := c.prev[p.last]; last.OK() && last.Label() > p.alerted {
		p.alerted = math.MinInt64
	}
	return p.alerted == math.MinInt64
}

// list makes a pair that starts to run rely on its rule's join, if there is one, for the
// events that are yet to come.
func (d *Detector) list(p *predicate) {
	body, ok := p.body.(*pair)
	if !ok || p.rule.join == nil {
		return
	}
	body.known, body.alerted = true, math.MinInt64
	for _, g := range d.introduce(body) {
		if !g.begun && g.loose {
			g.absorb(d)
		}
		body.alerted = max(body.alerted, g.label)
	}
}

// introduce tells a pair's guests that it is not quiet, and lets them alert it if it runs.
func (d *Detector) introduce(p *pair) [2]*guest {
	a, b := d.guestOf(p.rule, p.track[0]), d.guestOf(p.rule, p.track[1])
	if j := p.rule.join; p.known {
		setPair(a, b, p)
		j.slots = append(j.slots, make([]uint64, max(p.slot/64+1-len(j.slots), 0))...)
		j.slots[p.slot/64] |= 1 << (p.slot % 64)
	} else if _, raised := a.pairs[b]; !raised {
		setPair(a, b, nil)
	}
	return [2]*guest{a, b}
}

func setPair(a, b *guest, p *pair) {
	for _, side := range [...][2]*guest{{a, b}, {b, a}} {
		if side[0].pairs == nil {
			side[0].pairs = map[*guest]*pair{}
		}
		side[0].pairs[side[1]] = p
	}
}

// unlist undoes list. The pair does not become quiet.
func (d *Detector) unlist(p *predicate) {
	if body, ok := p.body.(*pair); ok && body.known {
		body.known = false
		setPair(d.guestOf(p.rule, body.track[0]), d.guestOf(p.rule, body.track[1]), nil)
	}
}
