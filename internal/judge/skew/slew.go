package skew

import (
	"slices"

	"github.com/skewmon/skewmon/internal/judge/bounds"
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
func (e *Estimator) followSlew(m *event.Measurement, r event.Range, reading int64) {
	by, while := e.wall-m.Wall, reading-e.wallAt
	e.wallAt = reading
	// A new incarnation has forgotten its reference, and a carried bound names none.
	sameRef := e.ref == m.Bounds[0].Ref || e.Restart || m.Slewing
	if !e.knows || !sameRef || bounds.Abs(by) < max(while/slowestSlew, slewGrain/2) || bounds.Abs(by) > while/fastestSlew+slewGrain {
		return
	}
	if bounds.Abs(bounds.Shortfall(bounds.Moved(e.where, by), r)) > bounds.Abs(bounds.Shortfall(e.where, r)) {
		// It is the reference that has a wrong rate, which moves no clock.
		return
	}
	e.slew(by)
}

// slew moves all that is known of the clock's place by what label time has lost.
func (e *Estimator) slew(by int64) {
	e.wall, e.slewed, e.shift, e.anchor.Spread = e.wall-by, bounds.Clamp(e.slewed+by), bounds.Clamp(e.shift+by), bounds.Moved(e.anchor.Spread, by)
	e.where, e.home, e.set, e.measurement = bounds.Moved(e.where, by), bounds.Moved(e.home, by), bounds.Moved(e.set, by), bounds.Moved(e.measurement, by)
	e.nearest = bounds.Clamp(e.nearest + by)
	e.unshown.move(by)
	if e.slower.learned {
		e.slower.usual = bounds.Moved(e.slower.usual, by)
	}
	if d := &e.drift; d.begun {
		d.from, d.wall, d.pending, d.late = bounds.Moved(d.from, by), d.wall-by, d.pending+by, d.late+by
	}
}

// followArrival follows the slew since the last frame, if the cluster's time slewed as both arrived.
// What it lost as a slew began or ended passes for a change of delay.
func (e *Estimator) followArrival(m *event.Measurement) {
	a, last := &e.arrivals, e.arrivals.slewingAt
	if a.slewingAt = 0; m.Slewing {
		a.slewingAt = m.Arrived
	}
	if last == 0 || a.slewingAt == 0 {
		return
	}
	by := (m.Arrived - last) / (event.SlewParts - 1)
	if a.last != 0 {
		a.slew(by, e.stepped != 0)
	}
	if m.N == 0 && e.placed() && e.refRead != 0 {
		e.slew(by)
		e.wallAt += by * event.SlewParts
	}
}

// describeInSlew withholds what a clock's place against label time would vouch for, while that time is known to be wrong.
func (e *Estimator) describeInSlew(c *Clock, m *event.Measurement, epsilon int64) {
	c.Slewing = m.N > 0
	switch {
	case m.N == 0 && e.placed() && (e.refRead != 0 || !e.reports):
		// Arrivals carry an earlier place along too roughly to compare it with another.
		c.Astray, c.sharp = true, false
	case m.N == 0 || bounds.Beyond(c.Spread, 2*epsilon):
	case e.placed() && bounds.Beyond(bounds.Moved(c.Spread, -e.home.Mid()), epsilon):
		// Label time passes every clock in turn, which does not show that one that has moved is right.
		c.Astray, c.sharp = true, false
	}
}

// slew raises the earlier leads by what the cluster's time has lost.
func (a *arrivals) slew(by int64, stepped bool) {
	a.path.move(by)
	a.path.level = bounds.Clamp(a.path.level + by)
	if p := &a.punctual; p.frames != 0 {
		p.level, p.top = bounds.Clamp(p.level+by), bounds.Clamp(p.top+by)
	}
	// A greater lead would allow for labels in the future.
	most := LeastLeap(0)
	if !stepped {
		// Its frames show the slew themselves, so no error in the rate adds up.
		most = min(most, slices.Max(a.path.best[:]))
		a.ahead.prove(most, a.lead)
	}
	a.lead = min(bounds.Clamp(a.lead+by), max(a.lead, most))
}

// Unslewed returns one of the clock's ranges against label time without the slews, to compare with those of its other frames.
func (c *Clock) Unslewed(r event.Range) event.Range {
	return bounds.Moved(r, -int64(c.slewed)*event.ArrivalGrain)
}

// labelsApart returns how much of the difference between two clocks' places is only label time's move from one's frame to the other's.
func labelsApart(a, b *Clock) int64 {
	if a.slewed|b.slewed == 0 || !a.MeasuredThen() || !b.MeasuredThen() || a.bounds[0].Ref != b.bounds[0].Ref {
		return 0
	}
	return b.Wall() - a.Wall()
}
