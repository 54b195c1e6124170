package detect

import (
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/upgrade/first/track"
)

// guest is one process in a registry. It files the process's intervals as they
// arrive, and sums up all else that its pairs would read the events for.
type guest struct {
	rule  *rule
	track *track.Track
	// pairs holds its running predicates, by the other process's index.
	pairs map[int32]*pair
	// absorbed is the position of the first event not yet seen, and label that of the last.
	absorbed uint64
	label    int64
	// open is its open interval, unless the class is never. Between frames, it is on its
	// shelf, which it shares with nextOpen.
	open     stay
	nextOpen *guest
	// Up to label unsure, the registry may not show all that matters.
	unsure int64
	eras   eras
}

// guestOf returns a process's guest in a rule's registry, which it creates if need be.
func (d *Detector) guestOf(r *rule, t *track.Track) *guest {
	w := d.watchersOf(t)
	if i := slices.IndexFunc(w.guests, func(g *guest) bool { return g.rule == r }); i >= 0 {
		return w.guests[i]
	}
	g := &guest{rule: r, track: t, label: math.MinInt64, unsure: math.MinInt64, open: stay{class: never}}
	r.registry.guests = append(r.registry.guests, g)
	d.seat(g)
	return g
}

func (d *Detector) seat(g *guest) {
	w := d.watchersOf(g.track)
	w.guests, g.pairs = append(w.guests, g), map[int32]*pair{}
	g.shelveOpen()
}

func (g *guest) shelveOpen() {
	if g.open.class != never {
		on := g.rule.registry.shelf(g.open.class)
		g.nextOpen, on.open = on.open, g
	}
}

func (g *guest) unshelveOpen() {
	if g.open.class != never {
		at := &g.rule.registry.shelf(g.open.class).open
		for *at != g {
			at = &(*at).nextOpen
		}
		*at = g.nextOpen
	}
}

// part takes a retired pair from a guest, who leaves with its last.
func (d *Detector) part(g *guest, other *track.Track) {
	if delete(g.pairs, int32(other.Index)); len(g.pairs) > 0 {
		return
	}
	same := func(each *guest) bool { return each == g }
	w, registry := d.watchersOf(g.track), g.rule.registry
	w.guests, registry.guests = slices.DeleteFunc(w.guests, same), slices.DeleteFunc(registry.guests, same)
	g.unshelveOpen()
}

// absorb takes in the process's new events. A new guest begins at the newest.
func (g *guest) absorb(d *Detector) {
	prev, before := g.track.At(g.absorbed-1), g.label
	if g.absorbed == 0 {
		g.absorbed = max(g.track.Seek(0, math.MaxInt64), 1) - 1
	}
	// An interval is announced as late as possible, since its end spares most alerts.
	fresh := false
	for e := g.track.Ready(g.absorbed); e.OK(); prev, e = e, e.Next() {
		class := e.Class(&g.rule.matcher)
		if !prev.OK() || e.Odd() || prev.Odd() || class == wild || prev.Class(&g.rule.matcher) == wild {
			g.doubt(max(g.label, e.Label()))
		}
		if !prev.OK() || e.Clock() != prev.Clock() {
			g.eras.note(e, !prev.OK())
		}
		if !prev.OK() || e.Has(track.Opens|track.Break) {
			g.close(d, e, fresh)
			if fresh = class != never && class != wild; fresh {
				g.open = stayFrom(e, class)
			}
		}
		g.absorbed, g.label = e.Pos()+1, e.Label()
	}
	if fresh {
		g.announce(d)
		g.shelveOpen()
	}
	if before <= g.unsure && before != g.label {
		g.stir(d)
	}
}

func (g *guest) doubt(label int64) { g.unsure = max(g.unsure, label+g.rule.reach()) }

// stir wakes all the guest's pairs, as a frame does where there is no registry.
func (g *guest) stir(d *Detector) {
	if d.polling.stirred += int64(len(g.pairs)); !d.polling.on {
		for _, p := range g.pairs {
			d.schedule(&p.predicate)
		}
	}
}

// close ends the open interval at e. It is on its shelf unless it is fresh.
func (g *guest) close(d *Detector, e track.At, fresh bool) {
	if g.open.class == never {
		return
	}
	if g.open.closeAt(e); fresh {
		g.announce(d)
	} else {
		g.unshelveOpen()
	}
	if !g.rule.registry.add(g.rule, &g.open) {
		g.doubt(g.open.end)
	}
	g.open = stay{class: never}
}

// announce alerts the pairs that the guest's newest interval concerns.
func (g *guest) announce(d *Detector) {
	unseen := g.rule.registry.meet(g.rule, &g.open, func(other *stay) {
		if p := g.pairs[other.track]; p != nil {
			p.listing.alert(max(g.open.start, other.start))
			d.schedule(&p.predicate)
		}
	})
	if unseen >= g.open.start-g.rule.reach() {
		g.doubt(unseen)
	}
}

func (g *guest) visit(d *Detector, c *serial.Codec) {
	d.store.VisitTrack(c, &g.track)
	serial.Ints(c, &g.absorbed)
	g.open.visit(d, c, &stay{})
	serial.Ints(c, &g.label, &g.unsure)
	g.eras.visit(c)
}
