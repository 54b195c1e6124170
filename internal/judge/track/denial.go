package track

import (
	"slices"

	"github.com/skewmon/skewmon/internal/base/serial"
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
	if !d.refuted || !overlap(r, d.measurement) || r.Width() <= d.measurement.Width() {
		d.refuted, d.measurement, d.kept = !overlap(r, offset), r, false
	}
}

// denies reports whether the evidence contradicts an offset. One that agrees with the measurement ends that.
// One that a fall has widened agrees with nearly anything.
func (w *writer) denies(offset event.Range) bool {
	w.refuted = w.refuted && (!overlap(w.measurement, offset) || w.stale && w.fell())
	return w.refuted || abs(w.unowned) > offset.Width()
}

// rejects reports whether an offset is so far from what was measured that it cannot take its place.
func (d *denial) rejects(offset event.Range, epsilon int64) bool {
	return d.refuted && beyond(difference(d.measurement, offset), epsilon/2)
}

func (d *denial) visitDenial(c *serial.Codec, like event.Range) {
	visitRange(c, &d.measurement, like)
	serial.Ints(c, &d.unowned)
}

// takeOffset puts in force an offset that counts.
func (w *writer) takeOffset(offset event.Range, epsilon int64) {
	if ahead := &w.arrivals.ahead; w.reports && w.offset.Hi >= ahead.by-min(epsilon/2, ahead.by/3) && offset.Hi < ahead.by {
		// Its offsets owned up to the lead, and now show less.
		ahead.lower(offset.Hi)
	}
	// A large step counts if only the offsets' width excuses it, and they do not own up to skew.
	covered := w.stepped != 0 && w.arrivals.supposed == 0 && !useless(w.offset, epsilon) && !useless(offset, epsilon)
	if w.stale && (abs(w.unvouched) <= epsilon || covered) && !w.follows(offset) {
		w.unowned = clampOffset(w.unowned + w.unvouched)
	}
	w.reports, w.offset, w.stale, w.unvouched = true, offset, false, 0
}

// keepPlace sets an offset against the last measurement of a clock that is no longer measured, if its lead shows that it
// is still there. Where the cluster's time is far off, the offset would otherwise move its labels away from all others.
func (w *writer) keepPlace(offset event.Range, lead int64) {
	far := beyond(difference(w.where, offset), rewindStep)
	if far && w.refRead != 0 && !w.refuted && abs(lead-w.where.Mid()) < abs(lead-offset.Mid()) {
		w.refuted, w.measurement, w.kept = true, w.where, true
	}
}

// leavePlace forgets a measurement that was far from the offset, once a lead shows that the clock has left that
// place, as it does when the nodes' clocks are set right. It reports whether it did.
func (w *writer) leavePlace(lead, epsilon int64) bool {
	place, offset, held := w.measurement, w.offset, w.refuted
	if !w.reports {
		// A clock that gives no offset is declared to be right.
		place, offset, held = w.where, event.Range{}, w.placed() && w.refRead != 0
	}
	if w.guessed && !w.reports {
		// While the cluster's time slews back, labels from that place pass their arrival, which is taken for a leap.
		place = moved(place, -w.stepped)
	} else if w.astray(epsilon) {
		return false
	}
	if !held || !beyond(difference(place, offset), rewindStep) {
		return false
	}
	most, rises := lead, offset.Lo > place.Hi
	if !rises {
		// A delay lowers any lead, so a fall counts only once frames have kept pace.
		most = max(lead, w.arrivals.ahead.by)
	}
	left := lead >= offset.Lo-epsilon && most <= offset.Hi+epsilon
	if w.kept && w.reports {
		// It must also go before the labels that it gives pass their arrival by so much as to count as a leap.
		left = abs(most-offset.Mid()) < abs(most-place.Mid()) || rises && lead-place.Lo > rewindStep
	}
	if left {
		w.refuted, w.kept, w.knows, w.shift = false, false, false, 0
		w.arrivals.lead = min(w.arrivals.lead, 0)
		w.acquit()
	}
	return left
}

// follows reports whether an offset has moved by at least half of the steps since the last.
func (w *writer) follows(offset event.Range) bool {
	return abs(offset.Mid()-moved(w.offset, w.unvouched).Mid()) <= abs(offset.Mid()-w.offset.Mid())
}

// excuseUnowned keeps no more of those steps than arrivals bear out, by how far they have moved.
// The rest only undid drift, which the offsets allowed for.
func (w *writer) excuseUnowned(moved int64) {
	jitter := w.offset.Width() / 4
	w.unowned = min(max(w.unowned, min(moved, 0)-jitter), max(moved, 0)+jitter)
}

// disown counts the steps that offsets have not followed as one, once they pass both epsilon and the
// offset's width. It reports whether they have.
func (w *writer) disown(epsilon int64) bool {
	if abs(w.unowned) <= max(epsilon, w.offset.Width()) || w.measured || w.astray(epsilon) {
		return false
	}
	w.stale, w.unvouched, w.unowned = true, clampOffset(w.unvouched+w.unowned), 0
	w.stepped = w.unvouched
	return true
}

// checkOffset sets the offset against a measurement that the belief has taken in.
func (w *writer) checkOffset(r event.Range, epsilon int64) {
	offset, reports := w.reported()
	if !reports {
		w.refuted = w.refuted && overlap(r, w.measurement)
		return
	}
	if w.confront(r, offset); !w.refuted && beyond(difference(w.where, offset), epsilon/2) {
		// The offsets began after the last measurement that could tell.
		w.refuted, w.measurement, w.kept = true, w.where, false
	}
	if r.Width() <= abs(w.unowned) {
		// It would have shown those steps.
		w.unowned = 0
	}
}

// moved returns how far the clock seems to be from where it was when last right.
func (p *path) moved() int64 { return clampOffset(slices.Max(p.best[:]) - (p.level - p.fall)) }
