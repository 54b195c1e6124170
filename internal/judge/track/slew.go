package track

import (
	"slices"

	"github.com/skewmon/skewmon/internal/model/event"
)

// While the cluster's time slews, every clock moves against label time by about a twelfth. That is far quicker
// than drift, so a place that is a few frames old would pass for skew, or hide it.

const (
	// A slew is between one part in slowestSlew and one in fastestSlew. The rest is drift, or a jump.
	slowestSlew, fastestSlew = 16, 8
	// slewGrain is about how finely nodes date frames in a slew.
	slewGrain = 200_000
)

// followSlew follows what label time has slewed since the last measurement, before r.
func (w *writer) followSlew(m *event.Measurement, r event.Range, reading int64) {
	by, while := w.wall-m.Wall, reading-w.wallAt
	w.wallAt = reading
	// A new incarnation has forgotten its reference, and a carried bound names none.
	sameRef := w.ref == m.Bounds[0].Ref || w.restart || m.Slewing
	if !w.knows || !sameRef || abs(by) < max(while/slowestSlew, slewGrain/2) || abs(by) > while/fastestSlew+slewGrain {
		return
	}
	if abs(shortfall(moved(w.where, by), r)) > abs(shortfall(w.where, r)) {
		// It is the reference that has a wrong rate, which moves no clock.
		return
	}
	w.slew(by)
}

// slew moves all that is known of the clock's place by what label time has lost.
func (w *writer) slew(by int64) {
	w.wall, w.slewed, w.shift, w.anchor.Spread = w.wall-by, clampOffset(w.slewed+by), clampOffset(w.shift+by), moved(w.anchor.Spread, by)
	w.where, w.home, w.set, w.measurement = moved(w.where, by), moved(w.home, by), moved(w.set, by), moved(w.measurement, by)
	w.nearest, w.unshown.edge = clampOffset(w.nearest+by), clampOffset(w.unshown.edge+by)
	if w.slower.learned {
		w.slower.usual = moved(w.slower.usual, by)
	}
	if d := &w.drift; d.begun {
		d.from, d.wall, d.pending, d.late = moved(d.from, by), d.wall-by, d.pending+by, d.late+by
	}
}

// followArrival follows the slew since the last frame, if the cluster's time slewed as both arrived.
// What it lost as a slew began or ended passes for a change of delay.
func (w *writer) followArrival(m *event.Measurement) {
	a, last := &w.arrivals, w.arrivals.slewingAt
	if a.slewingAt = 0; m.Slewing {
		a.slewingAt = m.Arrived
	}
	if last == 0 || a.slewingAt == 0 {
		return
	}
	by := (m.Arrived - last) / (event.SlewParts - 1)
	if a.last != 0 {
		a.slew(by, w.stepped != 0)
	}
	if m.N == 0 && w.placed() && w.refRead != 0 {
		w.slew(by)
		w.wallAt += by * event.SlewParts
	}
}

// describeInSlew withholds what a clock's place against label time would vouch for, while that time is known to be wrong.
func (w *writer) describeInSlew(c *Clock, m *event.Measurement, epsilon int64) {
	c.Slewing = m.N > 0
	switch {
	case m.N == 0 && w.placed() && (w.refRead != 0 || !w.reports):
		// Arrivals carry an earlier place along too roughly to compare it with another.
		c.Astray, c.sharp = true, false
	case m.N == 0 || beyond(c.Spread, 2*epsilon):
	case w.placed() && beyond(moved(c.Spread, -w.home.Mid()), epsilon):
		// Label time passes every clock in turn, which does not show that one that has moved is right.
		c.Astray, c.sharp = true, false
	}
}

// slew raises the earlier leads by what the cluster's time has lost.
func (a *arrivals) slew(by int64, stepped bool) {
	a.path.move(by)
	a.path.level = clampOffset(a.path.level + by)
	if p := &a.punctual; p.frames != 0 {
		p.level, p.top = clampOffset(p.level+by), clampOffset(p.top+by)
	}
	// A greater lead would allow for labels in the future.
	most := leastLeap(0)
	if !stepped {
		// Its frames show the slew themselves, so no error in the rate adds up.
		most = min(most, slices.Max(a.path.best[:]))
		a.ahead.prove(most, a.lead)
	}
	a.lead = min(clampOffset(a.lead+by), max(a.lead, most))
}

// unslewed returns one of the clock's ranges against label time without the slews, to compare with those of its other frames.
func (c *Clock) unslewed(r event.Range) event.Range {
	return moved(r, -int64(c.slewed)*event.ArrivalGrain)
}

// labelsApart returns how much of the difference between two clocks' places is only label time's move from one's frame to the other's.
func labelsApart(a, b *Clock) int64 {
	if a.slewed|b.slewed == 0 || a.measured == 0 || b.measured == 0 || a.Carried || b.Carried || a.bounds[0].Ref != b.bounds[0].Ref {
		return 0
	}
	return a.Spread.Lo - a.bounds[0].Lo - (b.Spread.Lo - b.bounds[0].Lo)
}
