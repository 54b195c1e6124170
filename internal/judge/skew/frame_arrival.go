package skew

import (
	"github.com/skewmon/skewmon/internal/judge/bounds"
	"github.com/skewmon/skewmon/internal/model/event"
)

// NextStretch is noteStretch for a frame's records from an index on, once any before it have proved their lead.
func (e *Estimator) NextStretch(records []event.Record, from int, arrived, epsilon int64) int {
	if from > 0 {
		e.arrivals.prove(e.topLead, arrived, epsilon)
	}
	return e.noteStretch(records[from:], arrived, epsilon)
}

// noteStretch takes in the first records of a frame without bounds, up to where its clock goes back
// by over epsilon, and returns how many those are. Each stretch proves its own lead before the next begins.
func (e *Estimator) noteStretch(records []event.Record, arrived, epsilon int64) (n int) {
	top, ceiling := records[0].Time, e.arrivals.ceiling(arrived, 0)
	beforeLeap, known := top, max(e.knownError(epsilon), 0)
	for n = 1; n < len(records) && top-records[n].Time <= epsilon; n++ {
		if top = max(top, records[n].Time); top-known <= ceiling {
			beforeLeap = top
		}
	}
	e.topLead, e.leadBeforeLeap = bounds.Clamp(top-arrived), bounds.Clamp(beforeLeap-arrived)
	return n
}

// WeighArrival takes in when a frame without bounds arrived, after its events.
func (e *Estimator) WeighArrival(arrived int64, clock *Clock, epsilon int64) {
	a, lead, first := &e.arrivals, e.frameLead, e.arrivals.last == 0
	if e.frameLeaps {
		a.path.restart(lead, arrived)
	}
	a.prove(lead, arrived, epsilon)
	a.ahead.note(lead, arrived, epsilon)
	dipped := e.dipped
	e.dipped = max(e.dipped-a.path.note(lead, arrived, epsilon), 0)
	a.path.dips[0] = bounds.Clamp(a.path.dips[0] + e.frameDips)
	if a.path.habit >= habitual {
		e.dipped = max(e.dipped, min(e.frameDips, epsilon))
	} else {
		e.dipped = bounds.Clamp(e.dipped + e.frameDips)
	}
	if e.dipped != 0 && !first && a.caughtUp(lead, e.dipped, e.dipped/2) {
		e.dipped, a.path.dips = 0, [2]int64{}
	}
	if e.dipped < dipped+e.frameDips && e.dipped <= e.frameDips {
		a.path.habit = min(a.path.habit+1, 4*habitual)
	}
	if e.trough.Hi != e.High && e.trough.Lo != e.High {
		e.trough = event.Range{}
	}
	reading := e.High - max(e.stepped, e.unowned, 0) - e.discounted(clock.Shift, e.where, epsilon)
	astray := e.Astray(epsilon) || e.unshown.counts(epsilon)
	a.note(reading, arrived, astray, epsilon)
	if first {
		if a.forgetPath(); astray {
			// Its best lead is taken to be nothing, and that was before the steps.
			a.path.step(e.stepped)
		}
	} else if !astray {
		a.path.level = min(a.path.level, a.lead)
	}
	if !first {
		e.excuseUnowned(a.path.moved())
	}
	e.frameDips, e.frameLeaps = 0, false
}
