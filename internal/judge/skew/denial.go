package skew

import (
	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/bounds"
	"github.com/skewmon/skewmon/internal/model/event"
)

// denial is the evidence that a process's own clock has given against its reported offsets.
type denial struct {
	// refuted says that a measurement, which has moved with the steps since, contradicted them.
	refuted     bool
	measurement event.Range
	// kept says that it was made before they began, so that only arrivals tie it to them.
	kept bool
	// unowned sums the steps that they have not followed, though each was within their width.
	unowned int64
}

// confront takes in a measurement and the offset that came with it. Only one that could have
// shown the contradiction again takes the place of the last.
func (d *denial) confront(r, offset event.Range) {
	if !d.refuted || !bounds.Overlap(r, d.measurement) || r.Width() <= d.measurement.Width() {
		d.refuted, d.measurement, d.kept = !bounds.Overlap(r, offset), r, false
	}
}

// denies reports whether the evidence contradicts an offset. One that agrees with the measurement ends that.
// One that a fall has widened agrees with nearly anything.
func (e *Estimator) denies(offset event.Range) bool {
	e.refuted = e.refuted && (!bounds.Overlap(e.measurement, offset) || e.stale && e.fell())
	return e.refuted || bounds.Abs(e.unowned) > offset.Width()
}

// rejects reports whether an offset is so far from what was measured that it cannot take its place.
func (d *denial) rejects(offset event.Range, epsilon int64) bool {
	return d.refuted && bounds.Beyond(bounds.Difference(d.measurement, offset), epsilon/2)
}

func (d *denial) visitDenial(c *serial.Codec, like event.Range) {
	bounds.Visit(c, &d.measurement, like)
	serial.Ints(c, &d.unowned)
}

// takeOffset puts in force an offset that counts.
func (e *Estimator) takeOffset(offset event.Range, epsilon int64) {
	if ahead := &e.arrivals.ahead; e.reports && e.offset.Hi >= ahead.by-min(epsilon/2, ahead.by/3) && offset.Hi < ahead.by {
		// Its offsets owned up to the lead, and now show less.
		ahead.lower(offset.Hi)
	}
	// A large step counts if only the offsets' width excuses it, and they do not own up to skew.
	covered := e.stepped != 0 && e.arrivals.supposed == 0 && !bounds.Useless(e.offset, epsilon) && !bounds.Useless(offset, epsilon)
	if e.stale && (bounds.Abs(e.unvouched) <= epsilon || covered) && !e.follows(offset) {
		e.unowned = bounds.Clamp(e.unowned + e.unvouched)
	}
	e.reports, e.offset, e.stale, e.unvouched = true, offset, false, 0
}

// keepPlace sets an offset against the last measurement of a clock that is no longer measured, if its lead shows that it
// is still there. Where the cluster's time is far off, the offset would otherwise move its labels away from all others.
func (e *Estimator) keepPlace(offset event.Range, lead int64) {
	far := bounds.Beyond(bounds.Difference(e.where, offset), RewindStep)
	if far && e.refRead != 0 && !e.refuted && bounds.Abs(lead-e.where.Mid()) < bounds.Abs(lead-offset.Mid()) {
		e.refuted, e.measurement, e.kept = true, e.where, true
	}
}

// leavePlace forgets a measurement that was far from the offset, once a lead shows that the clock has left that
// place, as it does when the nodes' clocks are set right. It reports whether it did.
func (e *Estimator) leavePlace(lead, epsilon int64) bool {
	place, offset, held := e.measurement, e.offset, e.refuted
	if !e.reports {
		// A clock that gives no offset is declared to be right.
		place, offset, held = e.where, event.Range{}, e.placed() && e.refRead != 0
	}
	if e.guessed && !e.reports {
		// While the cluster's time slews back, labels from that place pass their arrival, which is taken for a leap.
		place = bounds.Moved(place, -e.stepped)
	} else if e.Astray(epsilon) {
		return false
	}
	if !held || !bounds.Beyond(bounds.Difference(place, offset), RewindStep) {
		return false
	}
	most, rises := lead, offset.Lo > place.Hi
	if !rises {
		// A delay lowers any lead, so a fall counts only once frames have kept pace.
		most = max(lead, e.arrivals.ahead.by)
	}
	left := lead >= offset.Lo-epsilon && most <= offset.Hi+epsilon
	if e.kept && e.reports {
		// It must also go before the labels that it gives pass their arrival by so much as to count as a leap.
		left = bounds.Abs(most-offset.Mid()) < bounds.Abs(most-place.Mid()) || rises && lead-place.Lo > RewindStep
	}
	if left {
		e.refuted, e.kept, e.knows, e.shift = false, false, false, 0
		e.arrivals.lead = min(e.arrivals.lead, 0)
		e.acquit()
	}
	return left
}

// follows reports whether an offset has moved by at least half of the steps since the last.
func (e *Estimator) follows(offset event.Range) bool {
	return bounds.Abs(offset.Mid()-bounds.Moved(e.offset, e.unvouched).Mid()) <= bounds.Abs(offset.Mid()-e.offset.Mid())
}

// excuseUnowned keeps no more of those steps than arrivals bear out, by how far they have moved.
// The rest only undid drift, which the offsets allowed for.
func (e *Estimator) excuseUnowned(moved int64) {
	jitter := e.offset.Width() / 4
	e.unowned = min(max(e.unowned, min(moved, 0)-jitter), max(moved, 0)+jitter)
}

// disown counts the steps that offsets have not followed as one, once they pass both epsilon and the
// offset's width. It reports whether they have.
func (e *Estimator) disown(epsilon int64) bool {
	if bounds.Abs(e.unowned) <= max(epsilon, e.offset.Width()) || e.measured || e.Astray(epsilon) {
		return false
	}
	e.stale, e.unvouched, e.unowned = true, bounds.Clamp(e.unvouched+e.unowned), 0
	e.stepped = e.unvouched
	return true
}

// checkOffset sets the offset against a measurement that the belief has taken in.
func (e *Estimator) checkOffset(r event.Range, epsilon int64) {
	offset, reports := e.reported()
	if !reports {
		e.refuted = e.refuted && bounds.Overlap(r, e.measurement)
		return
	}
	if e.confront(r, offset); !e.refuted && bounds.Beyond(bounds.Difference(e.where, offset), epsilon/2) {
		// The offsets began after the last measurement that could tell.
		e.refuted, e.measurement, e.kept = true, e.where, false
	}
	if r.Width() <= bounds.Abs(e.unowned) {
		// It would have shown those steps.
		e.unowned = 0
	}
}
