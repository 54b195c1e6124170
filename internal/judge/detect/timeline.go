package detect

import (
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/judge/storm"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

const (
	// longestSpan is the most progress that a span of the present hides before it is published.
	longestSpan = int64(time.Second)
	// A fold spans up to longestFold, or longestUnlikelyFold if it has only unlikely violations.
	longestFold, longestUnlikelyFold = int64(100 * time.Millisecond), int64(time.Second)
)

// condition is what holds for a predicate over some time.
type condition struct {
	status verdict.Status
	reason verdict.Reason
	// proven and estimate belong to violations, and message to errors and relays.
	proven bool
	estimate
	message string
}

func uncertain(reason verdict.Reason) condition {
	return condition{status: verdict.Uncertain, reason: reason}
}

// timeline publishes one predicate's verdicts, in order and with no holes.
type timeline struct {
	rule *rule
	name *verdict.Predicate
	// begun says that all the processes have. The time that is unpublished is in condition span.
	begun bool
	progress
	// held is set while calls are put off. It then has the progress that readers see.
	held     *held
	span     condition
	measured bool
	// advanced says that there was any progress, and stalled that there was none
	// since the last patrol.
	advanced, stalled bool
	// unended says that time has been decided under its name since the last verdict that marks an end.
	unended bool
	// lastFrom is the from of the newest verdict under its name, or its to if it marks an end.
	lastFrom int64
	// current is the condition of the intervals that are open at time at.
	current   condition
	contested *contest
	gauge     storm.Gauge
	// stretches is set while a rule's `for` holds time back. surelyHeld is the next verdict's Held.
	stretches  *stretches
	surelyHeld event.Range
	bulky      *bulky
}

func (t *timeline) begin(at int64) {
	t.begun, t.from, t.at = true, at, at
}

// pause passes over the time up to a label, in which the predicate does not exist.
func (p *predicate) pause(h *worker, to int64) {
	if to <= p.at {
		return
	}
	p.settleStretches(h, false)
	if p.unended {
		p.end(h)
	}
	p.from, p.at = to, to
}

// cover decides the time up to label to.
func (p *predicate) cover(h *worker, c *condition, measured bool, to int64) {
	if p.held != nil {
		p.putOff(act{kind: covering, condition: *c, measured: measured, label: to}, to)
		return
	}
	for k := p.contested; k != nil && c.status == verdict.Clear; k = k.next {
		p.extend(h, c, measured, min(to, k.from))
		p.extend(h, &condition{status: verdict.Uncertain, reason: verdict.Gap, message: twoNamed(k.process)}, false, min(to, k.to))
		if to < k.to {
			break
		}
		p.contested = k.next
	}
	p.extend(h, c, measured, to)
}

func (p *predicate) extend(h *worker, c *condition, measured bool, to int64) {
	if to <= p.at {
		return
	}
	p.notePast(h, to)
	p.advanced, p.stalled, p.unended = true, false, true
	if p.tracked(c) {
		p.trackSpan(h, c, measured, to)
		return
	}
	if c.status == verdict.Violated && p.bulky != nil && p.bulky.sparing {
		c = &spared
	}
	if h.shortage == NoRoom && p.span == noRoom && c.status == verdict.Clear && p.backlog(h, NoRoom, to) > 0 {
		c = &noRoom
	}
	if p.fold != nil {
		// A fold stands for the violations around a crossing, and so covers it.
		if c.status != verdict.Uncertain || *c == crossed {
			p.at = min(to, p.fold.To)
			if p.from = p.at; to < p.fold.To {
				return
			}
		}
		p.publish(h)
	}
	rebased := p.overdue() && c.status == verdict.Clear && measured != p.measured
	if c.status != p.span.status || c.status != verdict.Clear && *c != p.span {
		p.publish(h)
		p.span = *c
	} else if rebased || to-p.from > longestSpan && p.inPresent(h, to) {
		p.publishSure(h)
		p.span = *c
	}
	p.measured = measured && (p.measured || p.from == p.at)
	full := to-p.from >= longestSpan && p.inPresent(h, to)
	if p.at = to; full {
		p.publishSure(h)
	}
}

// publish emits the fold or span that has been growing.
func (p *predicate) publish(h *worker) { p.flush(h, false) }

// publishSure is publish, where no verdict follows yet. It leaves the clear time that awaits a measurement.
func (p *predicate) publishSure(h *worker) { p.flush(h, true) }

func (p *predicate) flush(h *worker, patient bool) {
	if p.held != nil {
		p.asPublished(func() { p.flush(h, patient) })
		return
	}
	if s := p.stretches; s != nil && !s.showing {
		s.swap(&p.timeline)
		p.flush(h, patient)
		s.swap(&p.timeline)
		return
	}
	if fold := p.fold; fold != nil {
		fold.To, p.fold = p.at, nil
		h.verdicts = append(h.verdicts, *fold)
	}
	exceptions, to := p.exceptions(h)
	if !patient {
		to = p.at
	}
	for i := range exceptions {
		e := &exceptions[i]
		p.emitSpan(h, &p.span, min(e.Lo, to))
		p.emitSpan(h, &e.condition, min(e.Hi, to))
	}
	p.emitSpan(h, &p.span, to)
	p.from = to
}

// emitSpan publishes the time up to a label as in one condition.
func (t *timeline) emitSpan(h *worker, c *condition, to int64) {
	if t.from < to && (t.lastFrom < to || t.overtaken(to)) && c.status != verdict.Violated {
		v := t.emit(h, c, t.from)
		v.To, v.Measured = max(to, v.From+1), t.measured && c.status == verdict.Clear
		if t.overtaken(to) {
			t.lastFrom++
		}
	}
	t.from = max(t.from, to)
}

// end publishes what is left, in a span that says that no more follows. If more does, it begins after that span.
func (p *predicate) end(h *worker) {
	before := len(h.verdicts)
	p.publish(h)
	if last := len(h.verdicts) - 1; last < before || h.verdicts[last].Status == verdict.Violated {
		// An empty span says nothing new, so doubt stays doubt.
		stays := condition{}
		if p.span.status == verdict.Uncertain {
			stays = p.span
		}
		v := p.emit(h, &stays, p.at)
		v.To = v.From
	}
	last := &h.verdicts[len(h.verdicts)-1]
	last.Ended, p.unended, p.lastFrom = true, false, max(p.lastFrom, last.To)
}

// emit adds a verdict to the worker's, and returns it to be completed in place.
func (t *timeline) emit(h *worker, c *condition, from int64) *verdict.Verdict {
	t.lastFrom = max(t.lastFrom, from)
	h.verdicts = append(h.verdicts, verdict.Verdict{})
	v := &h.verdicts[len(h.verdicts)-1]
	v.Predicate, v.Status, v.Reason, v.Proven, v.Message = t.name, c.status, c.reason, c.proven, c.message
	v.From, v.Overlap, v.Estimated = t.lastFrom, c.overlap, c.estimated
	v.Held, t.surelyHeld = t.surelyHeld, event.Range{}
	v.SetTiming(&c.timing)
	return v
}

// cite publishes a violation, or a pair that a relay leaves in doubt, at label
// from. The moment itself is then never part of a clear span.
func (p *predicate) cite(h *worker, c *condition, measured bool, from int64, cited evidence) {
	if p.held != nil {
		p.putOff(act{kind: citing, condition: *c, measured: measured, label: from, cited: cited.keep(h)}, from+1)
		return
	}
	if p.bulky != nil && p.bulky.spares(c, from) {
		if p.span != spared {
			p.publish(h)
		}
		p.span, p.at, p.advanced, p.unended = spared, max(p.at, from+1), true, true
		return
	}
	violated, unlikely := c.status == verdict.Violated, c.likelihood() == verdict.Unlikely
	// A fold of unlikely violations must hide no other from those who leave them out.
	if p.fold != nil && violated && from < p.fold.To && (unlikely || p.fold.Likelihood() != verdict.Unlikely) {
		if c.proven && !p.fold.Proven {
			p.fold.Proven, p.fold.Measured, p.fold.Overlap, p.fold.Estimated = true, measured, c.overlap, c.estimated
			p.fold.Intervals, p.lastFrom = detach(cited.intervals(h)), max(p.lastFrom, from)
		}
		p.gauge.Busy(storm.Violation{From: from, Unlikely: unlikely}, p.rule.predicates)
		h.noteFolded(storm.Violation{From: from, Unlikely: unlikely})
		p.foldUpTo(from)
		p.hasten(c, from, cited)
		return
	}
	p.publish(h)
	v := p.emit(h, c, from)
	v.Measured, v.Intervals = measured && violated, cited.intervals(h)
	squeezed := p.foldsBacklog(h, v.From)
	if squeezed > 0 && !violated {
		// A doubt cannot fold, so it shrinks by citing nothing.
		v.Intervals = nil
	}
	h.work += citeWork + h.citingWork(v.Intervals)
	overtaken := p.overtaken(max(p.at, from))
	if overtaken {
		p.at, p.lastFrom = max(p.at, from+1), p.lastFrom+1
	} else {
		p.at = max(p.at, v.From+1)
	}
	p.from, p.advanced, p.stalled, p.unended = p.at, true, false, true
	switch {
	case !violated:
		v.To = v.From + 1
	case p.leavesToPair(v):
	case !overtaken && p.at < v.From+longestFold && (cited.teems || p.storms(storm.Violation{From: v.From, Unlikely: unlikely}, cited.size()) || squeezed > 0):
		h.noteFolded(storm.Violation{From: v.From, Unlikely: unlikely})
		fold := *v
		h.verdicts = h.verdicts[:len(h.verdicts)-1]
		fold.Folded, fold.To, fold.Intervals, fold.Margins = true, v.From+longestFold, detach(v.Intervals), verdict.Margins{}
		switch {
		case cited.teems:
			// Its near misses are not looked for, so it must end soon anyway.
		case unlikely && cited.size() > crowd:
			// A crowd's other witnesses are not looked at, so nothing can be said of them.
			fold.Overlap, fold.Estimated = 0, false
		case unlikely:
			fold.To = v.From + longestUnlikelyFold
		}
		fold.To, p.fold = max(fold.To, v.From+squeezed), &fold
		p.hasten(c, from, cited)
	}
}

// foldUpTo makes the open fold span the moment from, however soon it is published.
func (t *timeline) foldUpTo(from int64) {
	t.at = max(t.at, from+1)
	t.from = t.at
}

// Values of up to shortValues bytes are copied beside each other, so that the core which logs them need not fetch each from its chunk.
const shortValues = 32

// intervalsOf describes cites in a buffer that lasts until the verdicts are out.
func (h *worker) intervalsOf(cites []cite) []verdict.Interval {
	from := len(h.intervals)
	for i := range cites {
		c := &cites[i]
		interval := verdict.Interval{Start: c.start.Point().Time, Open: !c.closed || c.cut, State: c.from.State()}
		interval.Stream, interval.Seq = c.from.Opening().Name()
		if !interval.Open {
			interval.End = c.peak
		}
		if values := interval.State.Values; len(values) > 0 && len(values) <= shortValues {
			h.values = append(h.values, values...)
			interval.State.Values = slices.Clip(h.values[len(h.values)-len(values):])
		}
		h.intervals = append(h.intervals, interval)
	}
	return h.intervals[from:]
}

// detach copies intervals, to outlive the chunks that they were read from.
func detach(intervals []verdict.Interval) []verdict.Interval {
	intervals = slices.Clone(intervals)
	for i := range intervals {
		intervals[i].State = intervals[i].State.Clone()
	}
	return intervals
}
