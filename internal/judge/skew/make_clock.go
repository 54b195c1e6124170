package skew

import (
	"cmp"

	"github.com/skewmon/skewmon/internal/judge/bounds"
	"github.com/skewmon/skewmon/internal/model/event"
)

// MakeClock fills in a zero Clock for the run of events that begins at r. With longWay it takes no short cut, for tests.
func (e *Estimator) MakeClock(clock *Clock, r Reading, m *event.Measurement, epsilon int64, longWay bool) {
	if spread := SpreadOf(m); m.N > 0 && e.asUsual(m, spread, epsilon) && !longWay {
		e.makeUsualClock(clock, r, m, spread, epsilon)
		return
	}
	clock.Carried = m.Carried()
	clock.measured = uint8(copy(clock.bounds[:], m.Proper()))
	clock.n = clock.measured
	offset, reports := e.reported()
	if reports {
		clock.bounds[clock.n] = event.Bound{Ref: TrueTime, Range: offset}
		clock.n++
	}
	if m.N == 0 || clock.Carried {
		clock.arrived = m.Arrived
	}
	if m.N > 0 {
		e.takeMeasurement(clock, m, r.Time, epsilon)
	} else {
		if clock.Spread = clock.bounds[0].Range; e.reports && !e.stale && !e.rejects(offset, epsilon) {
			e.measure(clock.Spread, r.Time, e.Revised, epsilon)
			e.refRead = 0
		}
		if clock.Shift = e.unmeasuredShift(r.Time, epsilon); m.Arrived != 0 {
			e.arrivals.describe(clock, e.leadBeforeLeap, m.Arrived, epsilon)
			if clock.promptest = grains(e.topLead); !e.guessed && e.arrivals.last != 0 {
				clock.promptest = grains(max(e.topLead, e.arrivals.path.best[0], e.arrivals.path.best[1]))
			}
			e.catchUp(clock, min(e.leadBeforeLeap, 0), epsilon)
		}
	}
	e.shift, clock.denied = clock.Shift, reports && e.denies(offset)
	e.describe(clock, epsilon)
	if m.Slewing {
		e.describeInSlew(clock, m, epsilon)
	}
	e.noteLateness(r, m, epsilon)
	e.lateness.describe(clock, m.History)
	clock.laterFile = m.History && e.lateness.fileEnd == 0
	clock.estimate(m, epsilon)

	ref := clock.bounds[0].Ref
	if clock.n == 0 || clock.Carried {
		// Such loose bounds must not hold back the horizon of later events.
		ref = ^ref
	}
	if ref != e.ref || e.Restart {
		// Earlier events have no bounds on this reference, so nothing can be said
		// of them until they are more than epsilon away.
		e.ref, e.latest = ref, r.Time-clock.bounds[0].Lo+3*epsilon
	}
	clock.earlier = e.latest
}

// SpreadOf returns a measured clock's reading minus label time.
func SpreadOf(m *event.Measurement) event.Range { return bounds.Moved(m.Bounds[0].Range, -m.Wall) }

// asUsual reports whether nothing speaks against the clock, and its measurement r is like the earlier ones.
func (e *Estimator) asUsual(m *event.Measurement, r event.Range, epsilon int64) bool {
	return e.knows && !e.inherited && !e.Restart && !e.reports && !e.guessed && !e.refuted && !m.Slewing && !m.Carried() &&
		e.stepped|e.shows|e.besides|e.dipped == 0 && e.unshown == unshown{} && e.ref == m.Bounds[0].Ref &&
		bounds.Abs(m.Wall-e.wall) < min(slewGrain/2, epsilon/4) && !bounds.Out(e.where, epsilon) && !bounds.Out(r, epsilon) &&
		bounds.AsGood(r.Width(), e.usual, epsilon) && e.shift >= r.Lo-epsilon && r.Width() <= max(epsilon/2, e.where.Width())
}

// makeUsualClock is MakeClock for a measurement that is asUsual, without the steps that then do nothing.
// A change to either must keep TestShortPathsChangeNothing true.
func (e *Estimator) makeUsualClock(clock *Clock, first Reading, m *event.Measurement, r event.Range, epsilon int64) {
	clock.measured = uint8(copy(clock.bounds[:], m.Bounds[:m.N]))
	clock.n, clock.Spread, clock.Shift = clock.measured, r, min(max(e.shift, r.Lo), r.Hi)
	e.wallAt, e.wall, e.refRead, e.drift = first.Time, m.Wall, cmp.Or(m.Arrived, first.Time)-m.Wall, drift{}
	e.slower, e.worse, e.usual = slower{}, 0, min(e.usual, r.Width())
	if r.Width() <= epsilon/2 {
		e.noteFinest(r, epsilon)
		e.noteFine(r.Mid(), first.Time)
		e.excursion.note(r, e.fineAt, e.slewed, epsilon)
		e.usual, clock.Shift = r.Width(), r.Mid()
	}
	e.settle(r, first.Time-r.Mid(), true, epsilon)
	e.arrivals.ahead.lower(r.Hi)
	e.where, e.shift, clock.earlier = r, clock.Shift, e.latest
	e.describe(clock, epsilon)
	e.noteLateness(first, m, epsilon)
	clock.estimate(m, epsilon)
}

// unmeasuredShift is the correction of a reading that comes with no measurement.
func (e *Estimator) unmeasuredShift(reading, epsilon int64) int64 {
	r, reports := e.reported()
	gap := bounds.Clamp(reading-e.High) - e.ownStep
	switch {
	case (!reports || e.rejects(bounds.Moved(e.offset, e.unvouched), epsilon)) && e.placed():
		return e.shift
	case e.Astray(epsilon) && (!reports || e.stale):
		return max(e.stepped, 0) + e.offset.Mid()
	case !reports:
		return 0
	case bounds.Narrow(r, epsilon):
		return r.Mid()
	}
	// It may be where it was, have been set right, or have leapt. The earlier label is the safe one.
	shift := min(max(e.shift, 0, r.Lo), r.Hi)
	if leap := e.shift + gap; e.Begun && bounds.Useless(r, epsilon) && gap >= (r.Hi-e.shift)/2 {
		shift = min(max(shift, leap), r.Hi)
	}
	return shift
}

// catchUp raises the place where a slow clock was last measured, if an arrival proves that it is no longer so far behind.
func (e *Estimator) catchUp(clock *Clock, lead, epsilon int64) {
	if e.knows && !e.reports && !e.Astray(epsilon) && lead-epsilon > e.where.Hi {
		e.where = bounds.Moved(e.where, lead-e.where.Hi)
		// Labels that fell further would wait as long. Those are left to leavePlace.
		if clock.Shift >= -RewindStep {
			clock.Shift = max(clock.Shift, lead)
		}
	}
}

func (e *Estimator) takeMeasurement(clock *Clock, m *event.Measurement, reading, epsilon int64) {
	spread := SpreadOf(m)
	e.followSlew(m, spread, reading)
	faulty := e.faulty(epsilon)
	refRead := cmp.Or(m.Arrived, reading) - m.Wall
	if jump := m.Wall - e.wall; e.knows && e.ref == m.Bounds[0].Ref && bounds.Abs(jump) > epsilon/4 {
		// Label time also gains, a little at a time, on a reference that stands still. That moves no clock.
		still := m.Arrived != 0 && bounds.Abs(refRead-e.refRead) < max(bounds.Clamp(reading-e.High)/4, epsilon/8)
		if !still || jump < 0 || jump > RewindStep {
			e.relabel(jump, spread)
		}
	}
	e.followDrift(m, spread, epsilon)
	e.wall, e.refRead = m.Wall, refRead
	if !e.placed() && e.guessed && e.stepped > 0 && bounds.Out(spread, epsilon) {
		// Arrivals showed only that it is ahead of the cluster's time, which may be the wrong one.
		e.acquit()
	}
	if clock.Carried {
		e.suppose(spread, epsilon)
	} else {
		e.measure(spread, reading, e.Revised, epsilon)
		e.arrivals.ahead.lower(spread.Hi)
		e.checkOffset(spread, epsilon)
	}
	// Its last correction would put a clock that has caught up at the late end of a wide range, and so any gap that follows.
	if caughtUp := e.shift < spread.Lo-epsilon && !bounds.Out(spread, epsilon); caughtUp || faulty && !e.faulty(epsilon) {
		e.shift = 0
	}
	if clock.Spread, clock.Shift = spread, spread.Mid(); clock.Coarse(epsilon) {
		// The middle of a lopsided range says more about the network than the
		// clock, so move no further than the range demands.
		clock.Shift = min(max(e.shift, spread.Lo), spread.Hi)
	}
}

// MoveAnchor reports whether bounds show that the clock jumped.
func (e *Estimator) MoveAnchor(clock *Clock, epsilon int64) (jumped bool) {
	if clock.Carried {
		return false
	}
	if clock.n > 0 && e.anchor.n > 0 && bounds.Beyond(bounds.Difference(clock.Spread, e.anchor.Spread), epsilon) {
		// If only the cluster's wall time moved, the references do not show it.
		r, _ := Between(clock, &e.anchor, epsilon)
		// A long jump of that time is no time that passed, so no state may be taken to last across it.
		jumped = bounds.Beyond(r, epsilon) || e.Revised && clock.Spread.Hi < e.anchor.Spread.Lo-LeastLeap(epsilon)
	}
	if jumped || e.anchor.n == 0 || !clock.Coarse(epsilon) || !clock.recalls || clock.Spread.Width() < e.anchor.Spread.Width() {
		e.anchor = *clock
	}
	return jumped
}
