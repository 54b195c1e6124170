package track

import (
	"slices"

	"github.com/skewmon/skewmon/internal/model/event"
)

// These steps of labelling pass an event's evidence to the belief, and make its Clock.

// weigh takes in what an event says of its clock, and reports whether that changed.
func (w *writer) weigh(e At, n *event.Note, arrived, epsilon int64, live bool) (changed bool) {
	if w.restart {
		w.belief.restart(epsilon)
	}
	p := e.Point()
	if n.Step != 0 {
		changed = w.reports || w.astray(epsilon)
		w.takeStep(p, n.Step, false, epsilon)
		w.arrivals.path.step(clampOffset(n.Step))
		w.arrivals.ahead.step(clampOffset(n.Step), false, epsilon)
		changed = changed || w.astray(epsilon) || p.Flags&Stepped != 0
	}
	changed = w.inferStep(e, n.Step, arrived, epsilon, live) || changed
	news := n.HasOffset && (!w.reports || w.offset != n.Offset || w.stale)
	if news && w.credits(n.Offset, p.Time, arrived, epsilon) {
		if ahead := &w.arrivals.ahead; w.reports && w.offset.Hi >= ahead.by-epsilon/2 && n.Offset.Hi < ahead.by {
			// Its offsets owned up to the lead, and now show less.
			ahead.lower(n.Offset.Hi, epsilon)
		}
		w.reports, w.offset, w.stale, w.unvouched, changed = true, n.Offset, false, 0, true
	}
	if news || !w.begun || w.restart {
		changed = w.inferLeap(p, 0, arrived, epsilon) || changed
	}
	return changed
}

// credits reports whether a reported offset counts. One that denies the steps since the last does not, until
// something else excuses them, since either it or the last is false. Nor can one acquit a clock if it
// has the event happen after its arrival.
func (w *writer) credits(offset event.Range, reading, arrived, epsilon int64) bool {
	expected := moved(w.offset, w.unvouched)
	allows := overlap(offset, expected) || abs(offset.Mid()-expected.Mid()) <= abs(offset.Mid()-w.offset.Mid())
	if w.stale && w.stepped != 0 && w.arrivals.supposed == 0 && !allows {
		if w.stepped > 0 {
			// Frames that become as prompt as ever bear it out, and are not put down to a longer delay.
			w.arrivals.shown = false
			w.arrivals.forgetPath()
		}
		return false
	}
	return !w.astray(epsilon) || reading-offset.Hi <= w.arrivals.ceiling(arrived, epsilon)
}

func (w *writer) takeStep(p *Point, by int64, guessed bool, epsilon int64) {
	if abs(by) > epsilon {
		// The jump is known, and a later measurement must not find it again.
		p.Flags, w.anchor = p.Flags|Stepped, Clock{}
	}
	w.arrivals.supposed, w.arrivals.brief, w.arrivals.lone, w.arrivals.resumed = 0, 0, false, false
	// Labels that are too early only wait. Those that are too late would hide what follows.
	if !guessed || by > 0 {
		w.shift = clampOffset(w.shift + by)
	}
	if w.stale = w.stale || w.reports; w.stale {
		w.unvouched = clampOffset(w.unvouched + by)
	}
	corrected := w.step(by, guessed, epsilon)
	if corrected && !out(w.where, epsilon) {
		w.shift = 0
	}
}

// inferStep looks for a step that was not reported, and for arrivals that show one to be
// undone. It says if the clock changed.
func (w *writer) inferStep(e At, reported, arrived, epsilon int64, live bool) bool {
	p := e.Point()
	if !w.begun {
		return false
	}
	gap := clampOffset(p.Time-w.high) - clampOffset(reported)
	if gap < -epsilon || reported < -epsilon {
		w.goBack(e, gap, arrived, epsilon, live)
		return true
	}
	if w.trough.Width() > epsilon && w.trough.Lo == w.high {
		// A reading that the very next one makes up for may only have been reported late.
		if p.Time > w.trough.Hi {
			w.arrivals.brief, w.arrivals.lone = arrived, arrived != 0
		}
		w.trough = event.Range{}
	}
	if w.dipped > epsilon {
		// The dips have added up, or epsilon has become narrower.
		w.takeStep(p, -w.dipped, true, epsilon)
		if w.dipped, w.arrivals.supposed = 0, arrived; w.arrivals.path.dips[0] > epsilon/2 {
			// The last is deep enough to show in arrivals, if it was no late report.
			w.arrivals.noteSlowing(w.arrivals.lead)
			w.arrivals.brief = arrived
		}
		return true
	}
	if gap < 0 && !w.astray(epsilon) && reported == 0 && !w.knows && !w.restart {
		w.noteDip(-gap, arrived, epsilon)
	}
	if arrived == 0 {
		return false
	}
	if w.inferLeap(p, gap, arrived, epsilon) {
		return true
	}
	if last := e.Index == len(e.Chunk.Points)-1; last && w.astray(epsilon) && w.arrivals.mended(p.Time, arrived, w.stepped, w.guessed, epsilon) {
		stepped := w.stepped
		w.arrivals.path.excuse(stepped)
		w.forgetSteps()
		w.arrivals.acquit(w.frameLead, stepped, epsilon)
		return true
	}
	return false
}

// goBack takes in a reading that went back by over epsilon. gap is the part of that which was not reported.
func (w *writer) goBack(e At, gap, arrived, epsilon int64, live bool) {
	p, back, ahead := e.Point(), gap < -epsilon, w.stepped > epsilon
	if back {
		w.arrivals.ahead.step(gap, true, epsilon)
	}
	unmeasured := !w.knows || w.reports && !w.anchor.Measured()
	switch ceiling := w.arrivals.ceiling(arrived, epsilon); {
	case ahead && (back || w.guessed) && arrived != 0 && p.Time <= ceiling,
		!ahead && unmeasured && !w.behind && e.Track().rewinds(e.Pos(), w.latestLabel-p.Time, p.Time, true, live):
		// It undoes a leap whose size was never known.
		w.arrivals.noteSlowing(w.arrivals.path.top)
		w.forgetSteps()
		if left := w.arrivals.left(p.Time, arrived, epsilon); left != 0 && arrived != 0 && (ahead || w.arrivals.lead >= -leastLeap(epsilon)) {
			w.takeStep(p, left, true, epsilon)
			w.arrivals.brief = arrived
		}
	case back && (ahead || !w.restart || arrived != 0 && w.arrivals.last != 0):
		// Incarnations may overlap, so a new one counts as going back only if arrivals can acquit it.
		overlaps := w.restart && (!w.astray(epsilon) || w.arrivals.supposed != 0)
		switch again := w.arrivals.lone && w.astray(epsilon); {
		case arrived == 0:
		case again:
			// Old readings that were each made up for do not add up.
			gap, w.trough = min(gap-w.stepped, 0), event.Range{Lo: p.Time, Hi: w.high}
		case !w.astray(epsilon):
			w.arrivals.noteSlowing(w.arrivals.lead)
			w.trough = event.Range{Lo: p.Time, Hi: w.high}
		}
		if w.takeStep(p, gap, true, epsilon); overlaps {
			w.arrivals.supposed = arrived
		}
	}
}

// noteDip takes in a reading that is a little below the greatest so far. Threads that race to
// report cause those too, so they add up only where arrivals can excuse them, which a backlog's cannot.
func (w *writer) noteDip(depth, arrived, epsilon int64) {
	if arrived == 0 || w.frameLead < -leastLeap(epsilon) {
		w.dipped = max(w.dipped, depth)
		return
	}
	if w.trough.Hi != w.high {
		w.trough = event.Range{Lo: w.high, Hi: w.high}
	}
	deeper := max(depth-w.trough.Width(), 0)
	w.trough.Lo, w.frameDips = w.trough.Lo-deeper, clampOffset(w.frameDips+deeper)
}

// noteLeads takes in a frame without bounds, before its events.
func (w *writer) noteLeads(records []event.Record, arrived int64) {
	w.frameLead = clampOffset(records[len(records)-1].Time - arrived)
	w.leadBeforeLeap = w.frameLead
	if ceiling := w.arrivals.ceiling(arrived, 0); w.frameLead > ceiling-arrived {
		leap := slices.IndexFunc(records, func(r event.Record) bool { return r.Time > ceiling })
		w.leadBeforeLeap = clampOffset(records[max(leap-1, 0)].Time - arrived)
	}
}

// weighArrival takes in when a frame without bounds arrived, after its events.
func (w *writer) weighArrival(arrived int64, clock *Clock, epsilon int64) {
	a, lead, first := &w.arrivals, w.frameLead, w.arrivals.last == 0
	if w.frameLeaps {
		a.path.restart(lead, arrived)
	}
	a.prove(lead, arrived, epsilon)
	a.ahead.note(lead, arrived, epsilon)
	dipped := w.dipped
	w.dipped = max(w.dipped-a.path.note(lead, arrived, epsilon), 0)
	a.path.dips[0] = clampOffset(a.path.dips[0] + w.frameDips)
	if a.path.habit >= habitual {
		w.dipped = max(w.dipped, min(w.frameDips, epsilon))
	} else {
		w.dipped = clampOffset(w.dipped + w.frameDips)
	}
	if w.dipped != 0 && !first && a.caughtUp(lead, w.dipped, w.dipped/2) {
		w.dipped, a.path.dips = 0, [2]int64{}
	}
	if w.dipped < dipped+w.frameDips && w.dipped <= w.frameDips {
		a.path.habit = min(a.path.habit+1, 4*habitual)
	}
	if w.trough.Hi != w.high && w.trough.Lo != w.high {
		w.trough = event.Range{}
	}
	reading := w.high - max(w.stepped, 0)
	if abs(clock.Shift) > epsilon {
		// Later leads are compared with this one as they are read, so only an error that matters is taken out.
		reading -= clock.Shift
	}
	a.note(reading, arrived, clock.Astray, epsilon)
	if first {
		if a.forgetPath(); clock.Astray {
			// Its best lead is taken to be nothing, and that was before the steps.
			a.path.step(w.stepped)
		}
	} else if !clock.Astray {
		a.path.level = min(a.path.level, a.lead)
	}
	w.frameDips, w.frameLeaps = 0, false
}

// inferLeap takes an event that would be dated after its arrival as a step, and reports whether it did.
func (w *writer) inferLeap(p *Point, gap, arrived, epsilon int64) bool {
	by := w.arrivals.leap(p.Time-w.unmeasuredShift(p.Time, epsilon), gap, arrived, epsilon)
	if by != 0 {
		w.arrivals.slowed = 0
		if !w.astray(epsilon) {
			w.arrivals.noteSlowing(w.arrivals.lead)
		}
		w.takeStep(p, by, true, epsilon)
		w.frameLeaps = arrived != 0
	}
	return by != 0
}

// forgetSteps takes the clock to be back where it was before it stepped.
func (w *writer) forgetSteps() {
	if w.knows {
		w.where = moved(w.where, -w.stepped)
	}
	if w.guessed || abs(w.stepped) > leastLeap(0) {
		w.arrivals.forgetPath()
	}
	w.acquit()
	w.shift, w.stale, w.unvouched = 0, false, 0
}

// reported returns the offset in force, widened by the steps that it does not allow for.
func (w *writer) reported() (event.Range, bool) {
	r, stepped := w.offset, moved(w.offset, w.unvouched)
	widen(&r, stepped.Lo, stepped.Hi)
	return r, w.reports
}

// unmeasuredShift is the correction of a reading that comes with no measurement.
func (w *writer) unmeasuredShift(reading, epsilon int64) int64 {
	r, reports := w.reported()
	gap := clampOffset(reading - w.high)
	switch {
	case !reports && w.knows:
		return w.shift
	case w.astray(epsilon) && (!reports || w.stale):
		return max(w.stepped, 0) + w.offset.Mid()
	case !reports:
		return 0
	case narrow(r, epsilon):
		return r.Mid()
	}
	// It may be where it was, have been set right, or have leapt. The earlier label is the safe one.
	shift := min(max(w.shift, 0, r.Lo), r.Hi)
	if leap := w.shift + gap; w.begun && useless(r, epsilon) && gap >= (r.Hi-w.shift)/2 {
		shift = min(max(shift, leap), r.Hi)
	}
	return shift
}

func clampOffset(offset int64) int64 { return min(max(offset, -event.MaxTime/2), event.MaxTime/2) }

// spreadOf returns a measured clock's reading minus label time.
func spreadOf(m *event.Measurement) event.Range { return moved(m.Bounds[0].Range, -m.Wall) }

// appendClock starts a run of events, from p on, that share a clock.
func (w *writer) appendClock(c *Chunk, p *Point, m *event.Measurement, epsilon int64) *Clock {
	c.clocks = append(c.clocks, Clock{Carried: m.Carried()})
	clock := &c.clocks[len(c.clocks)-1]
	clock.measured = uint8(copy(clock.bounds[:], m.Proper()))
	clock.n = clock.measured
	if offset, reports := w.reported(); reports {
		clock.bounds[clock.n] = event.Bound{Ref: trueTime, Range: offset}
		clock.n++
	}
	if m.N == 0 || clock.Carried {
		clock.arrived = m.Arrived
	}
	if m.N > 0 {
		w.takeMeasurement(clock, m, p.Time, epsilon)
	} else {
		if clock.Spread = clock.bounds[0].Range; w.reports && !w.stale && !w.refutes(clock.Spread, epsilon) {
			w.measure(clock.Spread, p.Time, epsilon)
		}
		if clock.Shift = w.unmeasuredShift(p.Time, epsilon); m.Arrived != 0 {
			clock.lead = w.arrivals.leadWith(w.leadBeforeLeap, m.Arrived, epsilon)
		}
	}
	w.shift = clock.Shift
	w.describe(clock, epsilon)
	clock.estimate(m, epsilon)

	ref := clock.bounds[0].Ref
	if clock.n == 0 || clock.Carried {
		// Such loose bounds must not hold back the horizon of later events.
		ref = ^ref
	}
	if ref != w.ref || w.restart {
		// Earlier events have no bounds on this reference, so nothing can be said
		// of them until they are more than epsilon away.
		w.ref, w.latest = ref, p.Time-clock.bounds[0].Lo+3*epsilon
	}
	clock.earlier = w.latest
	return clock
}

func (w *writer) takeMeasurement(clock *Clock, m *event.Measurement, reading, epsilon int64) {
	spread, faulty := spreadOf(m), w.faulty(epsilon)
	if jump := m.Wall - w.wall; w.knows && w.ref == m.Bounds[0].Ref && abs(jump) > epsilon/4 {
		w.relabel(jump, spread)
	}
	w.wall = m.Wall
	if !w.knows && w.guessed && w.stepped > 0 && out(spread, epsilon) {
		// Arrivals showed only that it is ahead of the cluster's time, which may be the wrong one.
		w.acquit()
	}
	if clock.Carried {
		w.suppose(spread, epsilon)
	} else {
		w.measure(spread, reading, epsilon)
		w.arrivals.ahead.lower(spread.Hi, epsilon)
		w.refuted = w.reports && beyond(difference(w.where, w.offset), epsilon/2)
	}
	if faulty && !w.faulty(epsilon) {
		w.shift = 0
	}
	if clock.Spread, clock.Shift = spread, spread.Mid(); clock.Coarse(epsilon) {
		// The middle of a lopsided range says more about the network than the
		// clock, so move no further than the range demands.
		clock.Shift = min(max(w.shift, spread.Lo), spread.Hi)
	}
}

// moveAnchor reports whether bounds show that the clock jumped.
func (w *writer) moveAnchor(clock *Clock, epsilon int64) (jumped bool) {
	if clock.Carried {
		return false
	}
	if clock.n > 0 && w.anchor.n > 0 && beyond(difference(clock.Spread, w.anchor.Spread), epsilon) {
		// If only the cluster's wall time moved, the references do not show it.
		r, _ := between(clock, &w.anchor, epsilon)
		jumped = beyond(r, epsilon)
	}
	if jumped || w.anchor.n == 0 || !clock.Coarse(epsilon) || !clock.recalls || clock.Spread.Width() < w.anchor.Spread.Width() {
		w.anchor = *clock
	}
	return jumped
}
