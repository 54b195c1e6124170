package detect

import (
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/snap"
	"github.com/skewmon/skewmon/internal/track"
)

// hullLife is how much label time one hull sums up. A pair is visited more often.
const hullLife = 3 * longestSpan / 2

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
	// hulls sum up the clocks since two labels. The first is the earlier.
	hulls [2]track.Hull
	since [2]int64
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
	clock := e.Chunk.Clocks(e.Index, e.Index)
	hull := track.HullOf(clock, g.rule.epsilon)
	switch {
	case first:
		g.hulls, g.since = [2]track.Hull{hull, hull}, [2]int64{e.Label(), e.Label()}
	case e.Label()-g.since[1] > hullLife:
		g.hulls, g.since = [2]track.Hull{g.hulls[1], hull}, [2]int64{g.since[1], e.Label()}
	}
	g.hulls[0].Include(clock, g.rule.epsilon)
	g.hulls[1].Include(clock, g.rule.epsilon)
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
	snap.Ints(c, &g.label, &g.unsure, &g.since[0], &g.since[1])
	g.hulls[0].Visit(c)
	g.hulls[1].Visit(c)
}
