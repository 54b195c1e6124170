package skew

import (
	"cmp"

	"github.com/skewmon/skewmon/internal/judge/bounds"
	"github.com/skewmon/skewmon/internal/model/event"
)

// Weigh takes in what an event says of its clock, and reports whether that changed.
// It sets r.Stepped if the clock jumped. If the reading went back, it may ask rewinds whether that undoes a leap of the labels.
func (e *Estimator) Weigh(r *Reading, n *event.Note, arrived, epsilon int64, rewinds func() bool) (changed bool) {
	e.ownStep = bounds.Clamp(n.Step)
	if e.Restart {
		e.restart(epsilon, e.reports)
		e.shift = e.restingShift(r.Time, arrived, epsilon)
	}
	if !e.measured && e.unshown.sum != 0 {
		// From here on it takes arrivals or offsets to excuse those steps.
		if kept := e.unshown.kept(epsilon); kept > bounds.Abs(e.stepped) {
			e.stepped = e.unshown.sign() * kept
		}
		e.unshown = unshown{}
	}
	if n.Step != 0 {
		changed = e.reports || e.Astray(epsilon)
		before := e.stepped
		e.takeStep(r, n.Step, false, epsilon)
		e.arrivals.path.step(bounds.Clamp(n.Step))
		e.lateness.step(e.ownStep)
		e.moveProof(bounds.Clamp(n.Step), before, arrived, epsilon)
		changed = changed || e.Astray(epsilon) || r.Stepped
	}
	if e.leftPlace = arrived != 0 && e.leavePlace(bounds.Clamp(r.Time-arrived), epsilon); e.leftPlace {
		r.Stepped, changed = true, true
	}
	changed = e.inferStep(r, n.Step, arrived, epsilon, rewinds) || changed
	news := n.HasOffset && (!e.reports || e.offset != n.Offset || e.stale)
	if news && e.credits(n.Offset, r.Time, arrived, epsilon) {
		if arrived != 0 && e.fell() && e.unvouched < -RewindStep && e.follows(n.Offset) {
			// The offset bears out the fall, even if a measurement rejects the rest of it.
			e.shift = min(e.shift, max(e.where.Hi, bounds.Clamp(r.Time-arrived)))
		}
		if e.takeOffset(n.Offset, epsilon); arrived != 0 {
			e.keepPlace(n.Offset, bounds.Clamp(r.Time-arrived))
		}
		changed = true
	}
	changed = e.disown(epsilon) || changed
	if news || !e.Begun || e.Restart {
		changed = e.inferLeap(r, 0, arrived, epsilon) || changed
	}
	return changed
}

// moveProof moves the proof that the clock is ahead by a reported step. before is the sum of the steps that stood until then.
func (e *Estimator) moveProof(by, before, arrived, epsilon int64) {
	a := &e.arrivals
	unstepped := a.ahead.unstepped
	if a.ahead.by != 0 || before >= -epsilon {
		unstepped = bounds.Clamp(a.ahead.by - before)
	}
	a.ahead.step(by, false)
	if a.ahead.unstepped = unstepped; by > 0 && arrived != 0 && !e.guessed && e.stepped < -epsilon {
		// The step back may have taken more of its proven lead than the steps together do.
		a.prove(min(unstepped, bounds.Clamp(a.lead))+e.stepped, arrived, epsilon)
	}
}

// credits reports whether a reported offset counts. One that denies the steps since the last does not, until
// something else excuses them, since either it or the last is false. Nor can one acquit a clock if it
// has the event happen after its arrival. One that a measurement rejects acquits none anyway.
func (e *Estimator) credits(offset event.Range, reading, arrived, epsilon int64) bool {
	allows := bounds.Overlap(offset, bounds.Moved(e.offset, e.unvouched)) || e.follows(offset)
	if e.stale && e.stepped != 0 && e.arrivals.supposed == 0 && !allows {
		if e.stepped > 0 {
			// Frames that become as prompt as ever bear it out, and are not put down to a longer delay.
			e.arrivals.shown = false
			e.arrivals.forgetPath()
		}
		return false
	}
	return !e.Astray(epsilon) || e.placed() && e.rejects(offset, epsilon) || reading-offset.Hi <= e.arrivals.ceiling(arrived, epsilon)
}

// knownError returns what was taken out of the clock's leads before its steps.
func (e *Estimator) knownError(epsilon int64) int64 {
	if !e.placed() {
		return 0
	}
	before := bounds.Moved(e.where, -e.stepped)
	return e.discounted(before.Mid(), before, epsilon)
}

// discounted returns how much of the shift of a clock at some place is taken out of its best lead.
// Later leads are mostly compared with that one as they are read, so it is only an error that matters.
func (e *Estimator) discounted(shift int64, place event.Range, epsilon int64) int64 {
	atHome := !e.reports && e.placed() && !e.awayAt(place, epsilon) && bounds.Abs(shift) <= LeastLeap(epsilon)
	if atHome || bounds.Abs(shift) <= epsilon {
		return 0
	}
	return shift
}

// restingShift corrects a clock that is not measured well by where it last was, which may be all the cluster's
// error. It does not if the reading shows that the clock has since been set to the cluster's time.
func (e *Estimator) restingShift(reading, arrived, epsilon int64) int64 {
	lead := bounds.Clamp(reading - cmp.Or(arrived, e.LatestLabel))
	if shift := e.where.Mid(); e.placed() && bounds.Abs(shift) > epsilon && bounds.Abs(lead-shift) <= bounds.Abs(lead)+RewindStep {
		return shift
	}
	return 0
}

// reported returns the offset in force, widened by the steps that it does not allow for.
func (e *Estimator) reported() (event.Range, bool) {
	r, stepped := e.offset, bounds.Moved(e.offset, e.unvouched)
	bounds.Widen(&r, stepped.Lo, stepped.Hi)
	return r, e.reports
}
