package detect

import (
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/event"
	"github.com/skewmon/skewmon/internal/snap"
	"github.com/skewmon/skewmon/internal/track"
)

// eraLength is how much label time passes before a new era begins. A pair is visited more often.
const eraLength = 3 * longestSpan / 2

// guest is one process in a registry. It files the process's intervals as they
// arrive, and sums up all else that its pairs would read the events for.
type guest struct {
	rule  *rule
	track *track.Track
	// pairs holds its running predicates, by the other process.
	pairs map[*track.Track]*pair
	// absorbed is the position of the first event not yet seen. label is that of
	// the last, and class that of the open interval if it is filed, or else never.
	absorbed uint64
	label    int64
	class    uint16
	// Up to label unsure, the registry may not show all that matters.
	unsure int64
	// eras sum up the clocks since two labels. The first is the earlier.
	eras [2]era
}

// era sums up a process's clocks since a label.
type era struct {
	since int64
	hull  track.Hull
	// shift holds their readings minus their labels.
	shift event.Range
}

func (e *era) include(at track.At) {
	shift := at.Clock().Shift
	e.hull.Include(at.Clock())
	e.shift = event.Range{Lo: min(e.shift.Lo, shift), Hi: max(e.shift.Hi, shift)}
}

// agree is like Hull.Agree. It also requires that near readings have near labels, which
// fails when the cluster's wall time steps, since processes learn of that one by one.
func (e *era) agree(o *era, epsilon int64) (track.Agreement, bool) {
	agreement, ok := e.hull.Agree(&o.hull, epsilon)
	return agreement, ok && max(e.shift.Hi-o.shift.Lo, o.shift.Hi-e.shift.Lo) <= 2*epsilon
}

// guestOf returns a process's guest in a rule's registry, which it creates if need be.
func (d *Detector) guestOf(r *rule, t *track.Track) *guest {
	w := d.watchersOf(t)
	if i := slices.IndexFunc(w.guests, func(g *guest) bool { return g.rule == r }); i >= 0 {
		return w.guests[i]
	}
	g := &guest{rule: r, track: t, label: math.MinInt64, unsure: math.MinInt64, class: never}
	r.registry.guests = append(r.registry.guests, g)
	d.seat(g)
	return g
}

func (d *Detector) seat(g *guest) {
	w := d.watchersOf(g.track)
	w.guests, g.pairs = append(w.guests, g), map[*track.Track]*pair{}
}

// part takes a retired pair from a guest, who leaves with its last.
func (d *Detector) part(g *guest, other *track.Track) {
	if delete(g.pairs, other); len(g.pairs) > 0 {
		return
	}
	same := func(each *guest) bool { return each == g }
	w, registry := d.watchersOf(g.track), g.rule.registry
	w.guests, registry.guests = slices.DeleteFunc(w.guests, same), slices.DeleteFunc(registry.guests, same)
	if g.class != never {
		registry.take(g.class, g.track)
	}
}

// absorb takes in the process's new events. A new guest begins at the newest.
func (g *guest) absorb(d *Detector) {
	prev, before := g.track.At(g.absorbed-1), g.label
	if g.absorbed == 0 {
		g.absorbed = max(g.track.Seek(0, math.MaxInt64), 1) - 1
	}
	// An interval is filed as late as possible, since its end spares most alerts.
	var unfiled stay
	for e := g.track.Ready(g.absorbed); e.OK(); prev, e = e, e.Next() {
		class := e.Class(&g.rule.matcher)
		if !prev.OK() || e.Odd() || prev.Odd() || class == wild || prev.Class(&g.rule.matcher) == wild {
			g.doubt(max(g.label, e.Label()))
		}
		if !prev.OK() || e.Clock() != prev.Clock() {
			g.noteClock(e, !prev.OK())
		}
		if !prev.OK() || e.Has(track.Opens|track.Break) {
			start, end := edgesOf(e)
			if g.close(d, &unfiled, end); class != never && class != wild {
				g.class, unfiled = class, stay{track: g.track, start: start}
			}
		}
		g.absorbed, g.label = e.Pos()+1, e.Label()
	}
	if unfiled.track != nil {
		g.file(d, &unfiled)
	}
	if before <= g.unsure && before != g.label {
		g.stir(d)
	}
}

func (g *guest) doubt(label int64) { g.unsure = max(g.unsure, label+g.rule.reach()) }

// stir wakes all the guest's pairs, as a frame does where there is no registry.
func (g *guest) stir(d *Detector) {
	if d.hands[0].stirred += int64(len(g.pairs)); !d.polling.on {
		for _, p := range g.pairs {
			d.schedule(&p.predicate)
		}
	}
}

func (g *guest) noteClock(e track.At, first bool) {
	if first || e.Label()-g.eras[1].since > eraLength {
		shift := e.Clock().Shift
		now := era{e.Label(), track.HullOf(e.Clock()), event.Range{Lo: shift, Hi: shift}}
		if g.eras = [2]era{g.eras[1], now}; first {
			g.eras[0] = now
		}
	}
	g.eras[0].include(e)
	g.eras[1].include(e)
}

// close ends the open interval, which is in the registry unless it is unfiled.
func (g *guest) close(d *Detector, unfiled *stay, end edge) {
	switch registry := g.rule.registry; {
	case unfiled.track != nil:
		unfiled.closed, unfiled.end = true, end
		g.file(d, unfiled)
	case g.class != never:
		s := registry.take(g.class, g.track)
		s.closed, s.end = true, end
		registry.add(g.class, &s)
	}
	g.class, unfiled.track = never, nil
}

// file adds an interval to the registry, and alerts the pairs that it concerns.
func (g *guest) file(d *Detector, s *stay) {
	dropped := g.rule.registry.meet(g.rule, g.class, s, func(other *stay) {
		if p := g.pairs[other.track]; p != nil {
			p.listing.alert(max(s.start.label, other.start.label))
			d.schedule(&p.predicate)
		}
	})
	if dropped >= s.start.label-g.rule.reach() {
		g.doubt(dropped)
	}
	g.rule.registry.add(g.class, s)
}

func (g *guest) visit(d *Detector, c *snap.Codec) {
	d.store.VisitTrack(c, &g.track)
	snap.Ints(c, &g.absorbed)
	snap.Ints(c, &g.class)
	snap.Ints(c, &g.label, &g.unsure)
	for i := range g.eras {
		e := &g.eras[i]
		snap.Ints(c, &e.since, &e.shift.Lo, &e.shift.Hi)
		e.hull.Visit(c)
	}
}
