package detect

import (
	"cmp"
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/envelope"
	"github.com/skewmon/skewmon/internal/judge/registry"
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// guest is one process in a join. It announces the process's intervals as they
// arrive, and sums up all else that its pairs would read the events for.
type guest struct {
	rule  *rule
	track *track.Track
	// pairs holds its pairs that are not quiet, by partner. One that has ended, or waits its turn, is nil.
	pairs map[*guest]*pair
	// absorbed is the position of the first event not yet seen, and label that of the last, once begun.
	absorbed uint64
	label    int64
	begun    bool
	// deferred says that its events from label next on are left to the join's merge.
	// Otherwise next is the label of its first event since the last round or merge.
	deferred bool
	next     int64
	// loose says that none of its pairs is quiet. pending says that it is to be loosened in
	// its turn, and is not published meanwhile.
	loose, pending bool
	// irregular says that it is in join.irregular.
	irregular bool
	// index is its place in the round's GroupClear.
	index int32
	// open is its open interval, unless the class is never. Between frames, it is in the
	// registry, by node. closed is the end of the one before.
	open   registry.Interval
	node   registry.Node
	closed int64
	// lists is set if the rule needs a shared item. The registry then has its holdings, and not its intervals.
	lists *guestLists
	// Up to label unsure, the join may not show all that matters.
	unsure int64
	// blanketed is the label up to which the blanket that it is under is known to be needed.
	blanketed int64
	// lapsed says that it is listed, and sealed with its pairs quiet.
	lapsed bool
	// missed is set from a return with events from a gap, until it is published past that.
	missed *missedTime
	// arrears is set while it is in join.lagging.
	arrears *arrears
	clocks  envelope.Recent
	// draggedTo is the label of its last receipt whose HLC was dragged.
	draggedTo int64
	leeway    leeway
	// combed is the position of its first event at which an early chain may yet prove to end.
	combed uint64
	entrance
	verdict.Member
	// entrances runs beside Member.Earlier. absences lists those that it has yet to read up to.
	entrances []entrance
	absences  []absence
	role      rules.Role
	// neighbours lists its edges in the join's graph.
	neighbours []int32
}

func (w *watchers) guestIn(r *rule) *guest {
	if i := slices.IndexFunc(w.guests, func(g *guest) bool { return g.rule == r }); i >= 0 {
		return w.guests[i]
	}
	return nil
}

// onlyGuests reports whether no predicate reads the process.
func (w *watchers) onlyGuests() bool { return len(w.slots)+len(w.members) == 0 }

// guestOf returns a process's guest in a rule's join. If need be it creates one, which is loose.
func (d *Detector) guestOf(r *rule, t *track.Track) *guest {
	if g := d.watchersOf(t).guestIn(r); g != nil {
		return g
	}
	g := newGuest(r)
	g.track, g.Name, g.Place, g.Rank = t, t.Name, d.placeOf(r.join, t.Name), r.ranks[t.Name]
	r.join.guests = append(r.join.guests, g)
	r.join.noteIrregular(g)
	d.seat(g)
	return g
}

func newGuest(r *rule) *guest {
	const early = math.MinInt64
	var lists *guestLists
	if r.matcher.Sharing != nil {
		lists = new(guestLists)
	}
	return &guest{
		rule: r, lists: lists, loose: true, label: early, closed: early, unsure: early, blanketed: uncovered, draggedTo: early, entrance: entrance{mute: early}, open: registry.Interval{Class: never},
		leeway: leeway{nowhere, nowhere, early},
		Member: verdict.Member{Since: early, From: early, To: early, End: forever, Settled: forever, MeasuredFrom: forever},
	}
}

// startQuiet makes the pairs of a new guest quiet, from a label and a position on.
func (g *guest) startQuiet(from int64, first uint64) {
	g.loose, g.entrance = false, entrance{from, first, first}
	g.Since, g.From, g.To = from, from, from
	if g.absorbed = first; from != math.MinInt64 && !absent(g.track) {
		g.absorbed = max(g.track.LastBy(from-g.rule.reach()), first)
	}
	if j := g.rule.join; g.irregular && j.irregular[len(j.irregular)-1] == g {
		g.irregular, j.irregular = false, j.irregular[:len(j.irregular)-1]
	}
}

func (d *Detector) seat(g *guest) {
	g.role = g.rule.pairing.groups.Role(g.track.Name)
	w := d.watchersOf(g.track)
	w.guests = append(w.guests, g)
	slices.SortFunc(w.guests, func(a, b *guest) int { return cmp.Compare(a.rule.join.number, b.rule.join.number) })
	w.countReader(g.track, g.rule, 1)
	g.shelveOpen()
	if index := g.rule.join.registry; index != nil && g.lists != nil {
		index.AddHoldings(&g.lists.holdings, &g.open)
	}
	if j := g.rule.join; g.deferred {
		j.deferred = append(j.deferred, g)
	}
	if j := g.rule.join; g.arrears != nil {
		j.lagging = append(j.lagging, g)
	}
}

func (d *Detector) unseatGuest(g *guest) {
	w := d.watchersOf(g.track)
	w.guests = slices.DeleteFunc(w.guests, func(each *guest) bool { return each == g })
	w.countReader(g.track, g.rule, -1)
	g.unshelveOpen()
	if index := g.rule.join.registry; index != nil && g.lists != nil {
		index.RemoveHoldings(&g.lists.holdings)
	}
	g.pending, g.deferred, g.arrears = false, false, nil
	for other := range g.pairs {
		other.dropPair(g)
	}
}

func (g *guest) dropPair(other *guest) {
	if delete(g.pairs, other); len(g.pairs) == 0 {
		g.pairs = nil
	}
}

func (g *guest) shelveOpen() {
	if g.open.Class != never && g.rule.join.registry != nil && g.lists == nil {
		g.rule.join.registry.AddOpen(&g.node, &g.open)
	}
}

func (g *guest) unshelveOpen() {
	if g.open.Class != never && g.rule.join.registry != nil && g.lists == nil {
		g.rule.join.registry.RemoveOpen(&g.node)
	}
}

// begin makes a loose guest see the events from a position on.
func (g *guest) begin(pos uint64) {
	if e := g.track.Ready(pos); e.OK() {
		g.absorbed, g.begun, g.label, g.closed, g.open = pos, true, math.MinInt64, e.Label(), registry.Interval{Class: never}
		g.MeasuredFrom = forever
		g.doubt(e.Label())
	}
}

// absorb takes in the process's new events.
func (g *guest) absorb(d *Detector) {
	if g.loose && !g.begun && g.rule.join.registry != nil {
		g.begin(max(g.track.Seek(0, forever), 1) - 1)
	}
	if (!g.loose || g.begun) && !g.defers(d) {
		g.absorbUpTo(d, forever)
	}
}

// absorbUpTo takes in the events up to a label.
func (g *guest) absorbUpTo(d *Detector, label int64) {
	j := g.rule.join
	before := g.label
	g.absorbStint(d, label)
	for g.End != forever && len(g.absences) > 0 {
		g.beginStint()
		g.absorbStint(d, label)
	}
	if g.pending && d.loosensNow(j) {
		d.loosen(g)
	}
	if g.loose && j.graph != nil && g.closed > before && before != math.MinInt64 {
		// It is busy. See review.
		g.begun = false
	}
	if j.graph != nil && !g.loose && g.pairs == nil && d.watchersOf(g.track).onlyGuests() {
		g.track.Shed()
	}
	if before <= g.unsure && before != g.label && j.registry != nil {
		g.stir(d)
	}
}

// absorbStint takes in the events up to a label, or to the end of the guest's stint.
func (g *guest) absorbStint(d *Detector, label int64) {
	stop := g.stop(d)
	fresh := g.read(d, label, stop)
	if g.End == forever && g.begun && g.absorbed == stop {
		g.endStint(d, g.track.At(stop-1), fresh)
	} else if fresh {
		g.announce(d)
		g.shelveOpen()
	}
}

// endStint does so at its last event, which the guest has read. fresh is as for close.
func (g *guest) endStint(d *Detector, last track.At, fresh bool) {
	g.endTrouble(g.label)
	g.End, g.Settled = g.label, g.label+g.rule.reach()+1
	g.closeLast(d, last, fresh)
}

// closeLast is close, where no other interval follows.
func (g *guest) closeLast(d *Detector, last track.At, fresh bool) {
	g.close(d, last, fresh)
	if g.lists != nil {
		g.hold(d, track.At{})
	}
}

// read goes through the new events up to a label and a position, and reports whether the open interval has yet to be announced.
// That is done as late as possible, since its end spares most alerts.
func (g *guest) read(d *Detector, to int64, stop uint64) (fresh bool) {
	var prev track.At
	if g.label != math.MinInt64 && g.absorbed != g.first {
		prev = g.track.At(g.absorbed - 1)
	}
	matcher, warm := &g.rule.matcher, g.absorbed
	for e := g.track.Ready(g.absorbed); e.OK() && e.Label() <= to && e.Pos() < stop; prev, e = e, e.Next() {
		if e.Pos() >= warm && g.rule.join.registry != nil {
			warm = g.warm(e)
		}
		class := e.Class(matcher)
		if e.Has(track.Bad) {
			g.noteLastDoubt(d, prev, e, stop)
		}
		g.inspect(d, prev, e, class, stop)
		if !prev.OK() || e.Has(track.Opens|track.Break) {
			if g.close(d, e, fresh); prev.OK() {
				g.closed = e.Label()
			}
			if fresh = class != never && class != wild; fresh {
				g.open = registry.OpenedBy(e, filedAs(g.role, class))
			}
			if g.lists != nil {
				g.hold(d, e)
			}
		}
		g.absorbed, g.label = e.Pos()+1, e.Label()
	}
	if prev.OK() && g.clocks.Open {
		g.noteLeeway(prev, g.label)
		own := g.clocks.Current()
		if own.To = max(own.To, g.label); !g.loose {
			g.rule.join.clocks.Current().Join(own)
		}
	}
	return fresh
}

// inspect sums up an event's clock, and doubts whatever about it the join cannot judge. The guest's stint ends at position stop.
func (g *guest) inspect(d *Detector, prev, e track.At, class uint16, stop uint64) {
	if !g.begun {
		g.arrive(e)
	}
	if g.label <= g.mute && e.Pos() > g.first {
		g.inherit(d, e)
	}
	g.inspectReceipts(d, prev, e)
	first := e.Pos() == g.first && !g.loose
	if first {
		g.dateStint(e.Label())
	}
	odd := class == wild || e.Has(g.oddities(oddToAll)) && (!first || e.Has(oddAtFirst)) || prev.OK() && (prev.Has(g.oddities(oddAtFirst)) || prev.Class(&g.rule.matcher) == wild)
	aside := g.setsAside(e) || prev.OK() && g.setsAside(prev)
	listed := (odd || aside) && g.noteTrouble(d, prev, e, stop)
	switch unlisted := (odd || aside) && !listed; {
	case unlisted && !g.blanketSuffices(d, prev, e):
		g.doubt(max(g.label, e.Label()))
	case unlisted || e.Label() < g.rule.join.allApart && !g.standsApart(e):
		g.doubtClock(d, max(g.label, e.Label()))
	}
	if !g.clocks.Open && prev.OK() {
		g.noteClock(d, prev, listed)
	}
	if !prev.OK() || e.Clock() != prev.Clock() {
		g.noteLeeway(cmp.Or(prev, e), e.Label())
		g.noteLeeway(e, e.Label())
		g.noteClock(d, e, listed)
	}
}

// inspectReceipts is inspect for the messages that an event has received.
func (g *guest) inspectReceipts(d *Detector, prev, e track.At) {
	if e.Drag() > g.rule.epsilon && e.Receives() {
		g.noteReceipt(d, e)
	}
	if e.Has(track.Dragged) && !g.leavesToComb(d, e) || e.Has(track.Early) && !g.alertSenders(d, e) || prev.OK() && prev.Has(oddReceipt) && (g.loose || g.pending) {
		g.doubt(max(g.label, e.Label()))
	}
}

// An oddReceipt concerns only the pairs with those whose messages led to it, and oddToAll every pair of the process.
const (
	oddReceipt = track.Early | track.Dragged
	oddToAll   = track.Odd &^ oddReceipt
)

// oddAtFirst is what is odd even about a member's first event, before which nothing is judged.
const oddAtFirst = oddToAll &^ track.Break

// arrive notes the first event that a quiet guest sees.
func (g *guest) arrive(e track.At) {
	g.begun, g.Since = true, max(e.Label(), g.mute)
	g.From, g.To = g.Since, g.Since
	if g.Since < g.rule.join.forgotten {
		g.doubt(g.Since)
	}
}

// inherit takes in what the events before e leave for the guest's pairs to recall. The
// rule may not have read them, or not by its own epsilon.
func (g *guest) inherit(d *Detector, e track.At) {
	disputed := false
	g.track.Disputes(e.Pos(), g.rule.epsilon, func(track.Dispute) { disputed = true })
	_, _, unheard := g.track.Unheard(e.Pos(), g.rule.epsilon)
	if _, dragged := g.track.DraggedUntil(e.Pos(), g.rule.epsilon); dragged || g.track.Unsearched(g.rule.followed, g.rule.epsilon) {
		g.noteReceipt(d, e)
		disputed = disputed || !g.track.Calm(0)
	}
	if disputed || unheard {
		g.doubt(e.Label())
	} else if g.rule.join.clocks.Blurs.MayHideSkew(e.Clock()) || e.Has(track.Torn) || !e.Has(track.Unknown) && e.Opening().Has(track.Bad) {
		g.doubtClock(d, e.Label())
	}
}

// noteClock sums up that of an event. listed says that any trouble with it is.
func (g *guest) noteClock(d *Detector, e track.At, listed bool) {
	g.rule.join.clocks.Blurs.Include(e.Clock())
	if g.Doubted && e.Has(track.Bad) {
		// Its pairs are skewed, wherever this clock stands.
		return
	}
	own, ok := g.clocks.Current(), true
	switch {
	case !listed || !g.setsAside(e):
		ok = own.Include(e.Clock(), e.Label(), g.rule.epsilon)
	case g.standsApart(e):
		ok = own.IncludeApart(e.Clock(), e.Label(), g.rule.epsilon)
	default:
		own.Cover(e.Label())
	}
	if !ok {
		g.doubtClock(d, e.Label())
	}
	switch ref, ok := e.Clock().Basis(g.rule.epsilon); {
	case !ok:
		g.MeasuredFrom = forever
	case ref != g.Reference || g.MeasuredFrom == forever:
		g.Reference, g.MeasuredFrom = ref, e.Label()
	}
}

// clashes reports whether two guests' clocks may be skewed at a label or later.
func (g *guest) clashes(other *guest, label int64) bool {
	return g.clocks.Clash(&other.clocks, label, g.rule.epsilon)
}

// reached returns how far the guest's pairs can be published.
func (g *guest) reached() int64 {
	if g.owes() {
		return max(g.To, g.arrears.from-g.rule.reach()-1)
	}
	if g.End != forever {
		return forever
	}
	return max(g.To, g.label)
}

// stir wakes all the guest's pairs, as a frame does where there is no join.
func (g *guest) stir(d *Detector) {
	for _, p := range g.pairs {
		if p != nil {
			d.schedule(&p.predicate)
		}
	}
}

// warm fetches what the events from e on will need of the registry, and returns the position
// up to which it did.
func (g *guest) warm(e track.At) uint64 {
	keys, _ := e.Chunk.Keys(&g.rule.matcher)
	keys = keys[e.Index:min(e.Index+registry.PrefetchBatch, len(keys))]
	g.rule.join.registry.Prefetch(keys, e.Label(), g.rule.reach())
	return e.Pos() + uint64(len(keys))
}

// close ends the open interval at e. It is in the registry unless it is fresh.
func (g *guest) close(d *Detector, e track.At, fresh bool) {
	if g.open.Class == never {
		return
	}
	if !g.open.Closed {
		g.open.CloseAt(e)
	}
	if fresh {
		g.announce(d)
	} else {
		g.unshelveOpen()
	}
	if j := g.rule.join; g.lists != nil {
		g.lists.holdings.Cover(&g.open)
	} else if j.registry != nil && !g.fileClosed(d) {
		if !g.loose && g.End != forever {
			// It is too far ahead, but has no successor. So it can wait among the open ones, for as long as its guest stays.
			g.shelveOpen()
			return
		}
		g.doubt(g.open.End)
	}
	g.open = registry.Interval{Class: never}
}

// announce alerts the pairs that the guest's newest interval concerns.
func (g *guest) announce(d *Detector) {
	j := g.rule.join
	if j.graph != nil {
		g.tellNeighbours(d)
		return
	}
	switch unseen := g.alertPartners(d, j.registry, &g.open); {
	case unseen < g.open.Start-g.rule.reach():
	case unseen == j.registry.Dropped() && g.lists == nil && !g.loose && !g.pending && !d.loosensNow(j):
		g.fallBehind(unseen)
	default:
		g.doubt(unseen)
	}
}

// alertPartners looks up one of the guest's intervals. It returns the latest end of those that it may have missed.
func (g *guest) alertPartners(d *Detector, index *registry.Registry, own *registry.Interval) (unseen int64) {
	j := g.rule.join
	met := j.met[:0]
	meet := func(found *registry.Interval) {
		if found.Track != nobody && found.Track != own.Track {
			met = append(met, found)
		}
	}
	if r := g.rule; g.lists != nil {
		unseen = index.MeetHolders(&g.lists.holdings, own, r.matcher.Sharing.Flip, r.reach(), r.refute, meet)
	} else {
		unseen = g.meetPartners(index, own, meet)
		met = g.dropCollisions(d, own, met)
	}
	if open, latest := countOpen(met); g.lists == nil && j.cannotPay(open) {
		// Even to sort them would cost too much. They count as not seen, so its pairs will look for themselves.
		met, unseen = met[:0], max(unseen, latest, own.Start)
	}
	// The order in the registry is not the same after a restart.
	slices.SortStableFunc(met, func(a, b *registry.Interval) int { return cmp.Compare(a.Track, b.Track) })
	j.met = met
	partners := countPartners(met)
	for _, found := range met {
		if other := d.watchers[found.Track].guestIn(g.rule); other != nil {
			d.alertAmong(g, other, max(own.Start, found.Start), own.Start, partners)
		}
	}
	return unseen
}

func (g *guest) visit(d *Detector, c *serial.Codec) {
	d.store.VisitTrack(c, &g.track)
	serial.Ints(c, &g.absorbed)
	g.open.Visit(c, len(d.store.Tracks), &registry.Interval{})
	serial.Ints(c, &g.label, &g.unsure)
	c.Bools(&g.begun, &g.loose, &g.pending, &g.irregular)
	serial.Ints(c, &g.first, &g.Reference)
	serial.Ints(c, &g.Rank, &g.Place)
	g.leeway.visit(c)
	serial.Ints(c, &g.combed)
	for _, label := range [...]*int64{&g.closed, &g.mute, &g.Since, &g.To, &g.End, &g.Settled, &g.MeasuredFrom, &g.draggedTo} {
		serial.Near(c, label, g.label)
	}
	g.clocks.Visit(c, g.label)
	if c.Since(21) {
		c.Bools(&g.deferred, &g.Doubted)
		if g.Doubted {
			serial.Near(c, &g.DoubtFrom, g.label)
		}
		serial.Near(c, &g.next, g.label)
		if g.lists != nil {
			g.lists.visit(c)
		}
		g.visitStints(c)
	} else {
		g.floor = g.first
	}
	if c.Since(22) {
		serial.Optional(c, &g.arrears, func(a *arrears) {
			serial.Ints(c, &a.from, &a.to, &a.metTo)
			serial.Ints(c, &a.met)
			c.Bools(&a.follows)
		})
		serial.Optional(c, &g.missed, func(m *missedTime) { m.visit(c) })
		c.Bools(&g.lapsed)
		serial.Near(c, &g.blanketed, uncovered)
		serial.Slice(c, &g.Troubles, func(t *verdict.Trouble) {
			serial.Ints(c, &t.Lo, &t.Hi)
			serial.Ints(c, &t.Reason)
			c.String(&t.Message)
			c.Bools(&t.Apart)
		})
	}
}
