package skew

import (
	"github.com/skewmon/skewmon/internal/judge/bounds"
	"github.com/skewmon/skewmon/internal/model/event"
)

// Jump returns the step that a new event reports, or else the jump that it shows.
// It must come before the event is weighed. Arrivals size a jump, since time passed during it.
func (e *Estimator) Jump(reading, reported, arrived, epsilon int64) int64 {
	by, gap := bounds.Clamp(reported), bounds.Clamp(reading-e.High)
	if by == 0 && (gap < -epsilon || reading-e.shift > e.arrivals.ceiling(arrived, epsilon)) {
		if by = gap; arrived != 0 && e.arrivals.last != 0 {
			by = bounds.Clamp(e.frameLead - e.arrivals.path.recent)
		}
	}
	return by
}

func (e *Estimator) takeStep(r *Reading, by int64, guessed bool, epsilon int64) {
	if bounds.Abs(by) > epsilon {
		// The jump is known, and a later measurement must not find it again.
		r.Stepped, e.anchor = true, Clock{}
	}
	e.arrivals.supposed, e.arrivals.brief, e.arrivals.lone, e.arrivals.resumed = 0, 0, false, false
	e.shift = e.shiftAfter(by, guessed, epsilon)
	if e.stale = e.stale || e.reports; e.stale {
		e.unvouched = bounds.Clamp(e.unvouched + by)
	}
	if e.measured && e.placed() && !guessed && bounds.Abs(by) <= epsilon {
		if e.Revised {
			e.home = e.unshown.homeAfter(by, e.home, e.usual, epsilon)
		}
		e.unshown.add(by, e.home, e.usual, e.Revised, epsilon)
	}
	corrected := e.step(by, guessed, e.Revised, epsilon)
	if corrected && !bounds.Out(e.where, epsilon) {
		e.shift = 0
	}
}

// shiftAfter returns the correction of the readings that follow a step.
// Labels that are too early only wait. Those that are too late would hide what follows.
func (e *Estimator) shiftAfter(by int64, guessed bool, epsilon int64) int64 {
	shift := bounds.Clamp(e.shift + by)
	switch {
	case by > 0 && e.fell():
		// The correction left out the fall, so what only makes up for that must not count either.
		return min(shift, max(e.shift, bounds.Moved(e.where, by).Hi))
	case by > 0 && !guessed && e.stepped < 0 && e.shift == 0 && !e.measured && e.reports && bounds.Useless(e.offset, epsilon):
		// Wide offsets leave out even a fall that was reported.
		return max(by+e.stepped, 0)
	case !guessed || by > 0:
		return shift
	case e.shift > RewindStep && -by > RewindStep:
		// Labels would wait for as long as the clock was known to be ahead.
		return max(shift, 0)
	}
	return e.shift
}

// fell reports whether an unmeasured clock has gone far back from a known place, without reporting the step.
// Time passed during that, so the clock is no further ahead than where says.
func (e *Estimator) fell() bool {
	return !e.measured && e.placed() && e.guessed && e.stepped < -RewindStep
}

// inferStep looks for a step that was not reported, and for arrivals that show one to be
// undone. It says if the clock changed.
func (e *Estimator) inferStep(r *Reading, reported, arrived, epsilon int64, rewinds func() bool) bool {
	if !e.Begun {
		return false
	}
	gap := bounds.Clamp(r.Time-e.High) - bounds.Clamp(reported)
	if gap < -epsilon || reported < -epsilon {
		e.goBack(r, gap, arrived, epsilon, rewinds)
		return true
	}
	if e.trough.Width() > epsilon && e.trough.Lo == e.High {
		// A reading that the very next one makes up for may only have been reported late.
		if r.Time > e.trough.Hi {
			e.arrivals.brief, e.arrivals.lone = arrived, arrived != 0
		}
		e.trough = event.Range{}
	}
	if e.dipped > epsilon {
		// The dips have added up, or epsilon has become narrower.
		e.takeStep(r, -e.dipped, true, epsilon)
		if e.dipped, e.arrivals.supposed = 0, arrived; e.arrivals.path.dips[0] > epsilon/2 {
			// The last is deep enough to show in arrivals, if it was no late report.
			e.arrivals.noteSlowing(e.arrivals.lead)
			e.arrivals.brief = arrived
		}
		return true
	}
	if gap < 0 && !e.Astray(epsilon) && reported == 0 && !e.placed() && !e.Restart {
		e.noteDip(-gap, arrived, epsilon)
	}
	if arrived == 0 {
		return false
	}
	if e.inferLeap(r, gap, arrived, epsilon) {
		return true
	}
	if r.EndsFrame && e.Astray(epsilon) && e.arrivals.mended(r.Time, arrived, e.stepped, e.knownError(epsilon), e.guessed, e.Revised, epsilon) {
		stepped, besides := e.stepped, e.besides
		e.arrivals.path.excuse(stepped)
		e.lateness.excuse(stepped)
		e.forgetSteps(r.Time, arrived, epsilon)
		e.arrivals.acquit(e.frameLead, stepped, epsilon)
		if stepped > LeastLeap(epsilon) && besides != 0 && bounds.Abs(besides) <= LeastLeap(epsilon) {
			// Arrivals show that the leap is gone, and are too rough to say so of these.
			e.takeStep(r, besides, false, epsilon)
			e.arrivals.path.step(besides)
		}
		return true
	}
	return false
}

// goBack takes in a reading that went back by over epsilon. gap is the part of that which was not reported.
func (e *Estimator) goBack(r *Reading, gap, arrived, epsilon int64, rewinds func() bool) {
	back, ahead := gap < -epsilon, e.stepped > epsilon
	if back {
		e.arrivals.ahead.step(gap, true)
	}
	unmeasured := !e.placed() || e.reports && !e.anchor.Measured()
	switch ceiling := e.arrivals.ceiling(arrived, epsilon); {
	case ahead && (back || e.guessed) && arrived != 0 && r.Time <= ceiling,
		!ahead && unmeasured && !e.Behind && rewinds():
		// It undoes a leap whose size was never known.
		e.arrivals.noteSlowing(e.arrivals.path.top)
		e.forgetSteps(r.Time, arrived, epsilon)
		if left := e.arrivals.left(r.Time, arrived, epsilon); left != 0 && arrived != 0 && (ahead || e.arrivals.lead >= -LeastLeap(epsilon)) {
			e.takeStep(r, left, true, epsilon)
			e.arrivals.brief = arrived
		}
	case back && (ahead || !e.Restart || arrived != 0 && e.arrivals.last != 0):
		// Incarnations may overlap, so a new one counts as going back only if arrivals can acquit it.
		overlaps := e.Restart && (!e.Astray(epsilon) || e.arrivals.supposed != 0)
		switch again := e.arrivals.lone && e.Astray(epsilon); {
		case arrived == 0:
		case again:
			// Old readings that were each made up for do not add up.
			gap, e.trough = min(gap-e.stepped, 0), event.Range{Lo: r.Time, Hi: e.High}
		case !e.Astray(epsilon):
			e.arrivals.noteSlowing(e.arrivals.lead)
			e.trough = event.Range{Lo: r.Time, Hi: e.High}
		}
		if e.takeStep(r, gap, true, epsilon); overlaps {
			e.arrivals.supposed = arrived
		}
	}
}

// noteDip takes in a reading that is a little below the greatest so far. Threads that race to
// report cause those too, so they add up only where arrivals can excuse them, which a backlog's cannot.
func (e *Estimator) noteDip(depth, arrived, epsilon int64) {
	if arrived == 0 || e.frameLead < -LeastLeap(epsilon) {
		e.dipped = max(e.dipped, depth)
		return
	}
	if e.trough.Hi != e.High {
		e.trough = event.Range{Lo: e.High, Hi: e.High}
	}
	deeper := max(depth-e.trough.Width(), 0)
	e.trough.Lo, e.frameDips = e.trough.Lo-deeper, bounds.Clamp(e.frameDips+deeper)
}

// inferLeap takes an event that would be dated after its arrival as a step, and reports whether it did.
func (e *Estimator) inferLeap(r *Reading, gap, arrived, epsilon int64) bool {
	lead, fell := bounds.Clamp(r.Time-arrived), arrived != 0 && e.fell()
	if fell {
		// What the fall took from its correction comes back with the clock, and is no leap.
		e.shift = max(e.shift, min(lead, e.knownError(epsilon)))
	}
	label := r.Time - e.unmeasuredShift(r.Time, epsilon)
	if e.Behind && !e.Astray(epsilon) {
		// Its steps leave out the fall of its labels, so what only makes up for that must not count either.
		gap = min(gap, bounds.Clamp(label-e.LatestLabel))
	}
	by := e.arrivals.leap(label, gap, arrived, epsilon)
	if by != 0 {
		if fell {
			// It may have made up part of the fall unseen.
			by = max(by, lead-e.where.Hi)
		}
		e.arrivals.slowed = 0
		if !e.Astray(epsilon) {
			e.arrivals.noteSlowing(e.arrivals.lead)
		}
		e.takeStep(r, by, true, epsilon)
		e.frameLeaps = arrived != 0
	}
	return by != 0
}

// forgetSteps takes the clock to be back where it was before it stepped.
func (e *Estimator) forgetSteps(reading, arrived, epsilon int64) {
	if e.knows {
		e.where, e.measurement = bounds.Moved(e.where, -e.stepped), bounds.Moved(e.measurement, -e.stepped)
	}
	if e.guessed || bounds.Abs(e.stepped) > LeastLeap(0) {
		e.arrivals.forgetPath()
	}
	e.acquit()
	e.shift, e.stale, e.unvouched, e.unowned = e.restingShift(reading, arrived, epsilon), false, 0, 0
}
