package detect

import (
	"cmp"
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/upgrade/first/track"
)

// A process's first events may be saved after its rules have changed. What was in
// force at their time is kept for it, up to these numbers. The oldest goes first.
const (
	mostTenures = 256
	mostArrears = 1 << 18
)

// tenure is a rule's group, and the time for which it applies.
type tenure struct {
	// group says which processes belong, and members lists those known so far.
	group        rules.Rule
	members      []*track.Track
	since, until int64
	// elsewhere says that it is an `all` rule's, and another detector judges it.
	elsewhere bool
}

// join adds a process that only a pattern names, and reports whether t is one.
func (g *tenure) join(t *track.Track) bool {
	if len(g.group.Patterns) == 0 || !g.group.Includes(t.Name) || slices.Contains(g.members, t) {
		return false
	}
	g.members = append(g.members, t)
	return true
}

// pastTenure is one that has been given an end, and whose patterns may yet match a process.
type pastTenure struct {
	rule *rule
	tenure
}

// arrear is a predicate that ended while one of its processes had yet to begin, or was given up on.
type arrear struct {
	rule         *rule
	tracks       []*track.Track
	since, until int64
}

func absent(t *track.Track) bool { return t.After(0) == 0 }

// closeTenure keeps the rule's group for processes that prove to have belonged to it.
func (d *Detector) closeTenure(r *rule) {
	if len(r.group.Patterns) > 0 && !r.elsewhere {
		past := pastTenure{r, r.tenure}
		past.group = rules.Rule{Over: r.over, Patterns: r.group.Patterns}
		d.tenures = append(d.tenures, past)
	}
}

// endPast lets nothing that older rules left behind reach beyond a change.
func (d *Detector) endPast(until int64) {
	for i := range d.tenures {
		d.tenures[i].until = min(d.tenures[i].until, until)
	}
	for i := range d.arrears {
		d.arrears[i].until = min(d.arrears[i].until, until)
	}
	d.tenures = newest(slices.DeleteFunc(d.tenures, func(g pastTenure) bool { return g.until <= g.since }), mostTenures)
	d.arrears = slices.DeleteFunc(d.arrears, func(a arrear) bool { return a.until <= a.since })
}

func newest[T any](list []T, most int) []T { return list[max(len(list)-most, 0):] }

func (d *Detector) owe(a arrear) {
	if a.since < a.until && a.until != math.MaxInt64 {
		d.arrears, d.owedUntil = newest(append(d.arrears, a), mostArrears), max(d.owedUntil, a.until)
	}
}

// admit starts the predicates of a process that has just saved its first events,
// beginning with those of older rules.
func (d *Detector) admit(t *track.Track) {
	first := t.At(0).Label()
	for i := range d.tenures {
		if g := &d.tenures[i]; first < g.until && g.join(t) {
			d.joinPast(g, t)
		}
	}
	in := installation{Detector: d}
	in.repay(t, first)
	for _, r := range d.rules {
		if !r.join(t) {
			continue
		}
		if in.from = r.since; r.over == rules.Pairs {
			for _, other := range r.members[:len(r.members)-1] {
				in.claim(r, names(byName(t, other)))
			}
			continue
		}
		if r.whole != nil {
			in.from = d.makeWay(r.whole, first, len(r.members))
		}
		r.whole = in.claim(r, names(r.members))
	}
}

func byName(a, b *track.Track) []*track.Track {
	if b.Name < a.Name {
		a, b = b, a
	}
	return []*track.Track{a, b}
}

// makeWay ends an `all` rule's predicate for a wider one, whose newest member begins at
// label first. It returns when that one takes over.
func (d *Detector) makeWay(old *predicate, first int64, size int) (from int64) {
	if from = max(old.mute, first); old.begun {
		from = max(from, old.at)
	}
	until := from
	if size > crowd && !old.advanced && old.mute > until-longestSpan {
		// A crowd that starts together would leave a predicate for each size.
		until = old.mute
	}
	d.end(old, until)
	return from
}

// joinPast notes the predicates that a past group's newest member should have had.
func (d *Detector) joinPast(g *pastTenure, t *track.Track) {
	if g.rule.over == rules.Pairs {
		for _, other := range g.members[:len(g.members)-1] {
			if pair := byName(t, other); d.owns(g.rule.name, names(pair)) {
				d.owe(arrear{g.rule, pair, g.since, g.until})
			}
		}
		return
	}
	first, from := t.At(0).Label(), g.since
	for _, m := range slices.Clone(d.watchersOf(g.members[0]).members) {
		if old := &m.wide.predicate; old.rule == g.rule && old.until == g.until {
			from = d.makeWay(old, first, len(g.members))
		}
	}
	for i := range d.arrears {
		if a := &d.arrears[i]; a.rule == g.rule && a.until == g.until {
			a.until = first
		}
	}
	d.owe(arrear{g.rule, slices.Clone(g.members), from, g.until})
}

// repay starts the arrears that lacked only t, which begins at label first. Each goes
// ahead of the later versions of its predicate, which have not begun either.
func (in *installation) repay(t *track.Track, first int64) {
	if first >= in.owedUntil {
		return
	}
	var due []arrear
	in.arrears = slices.DeleteFunc(in.arrears, func(a arrear) bool {
		settled := slices.Contains(a.tracks, t) && !slices.ContainsFunc(a.tracks, absent)
		if settled && max(a.since, first) < a.until {
			due = append(due, a)
		}
		return settled
	})
	if len(due) == 0 {
		return
	}
	next := map[identity]*predicate{}
	for _, p := range in.running(t) {
		next[p.identity()] = p
	}
	in.old = map[identity]*predicate{}
	slices.SortStableFunc(due, func(a, b arrear) int { return cmp.Compare(b.since, a.since) })
	for _, a := range due {
		p := in.create(a.rule, names(a.tracks), a.since)
		p.until = a.until
		if later := next[p.identity()]; later != nil {
			in.unlist(later)
			p.successor, p.until, later.parked = later, min(p.until, later.since), true
		} else {
			in.old[p.identity()] = p
		}
		next[p.identity()] = p
		in.list(p)
	}
}

// running lists the predicates over t that are not parked.
func (d *Detector) running(t *track.Track) (list []*predicate) {
	w := d.watchersOf(t)
	for _, slot := range w.slots {
		if p := d.predicates[slot]; !p.parked {
			list = append(list, p)
		}
	}
	for _, g := range w.guests {
		for _, p := range g.pairs {
			list = append(list, &p.predicate)
		}
	}
	slices.SortFunc(list, func(a, b *predicate) int { return a.slot - b.slot })
	return slices.Compact(list)
}
