package detect

import (
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/model/verdict"
)

const (
	// longestSpan is the most progress that a span hides before it is published.
	longestSpan = int64(time.Second)
	longestFold = int64(100 * time.Millisecond)
)

// condition is what holds for a predicate over some time.
type condition struct {
	status verdict.Status
	reason verdict.Reason
	// proven belongs to violations, and message to errors and relays.
	proven  bool
	message string
}

func uncertain(reason verdict.Reason) condition {
	return condition{status: verdict.Uncertain, reason: reason}
}

// timeline publishes one predicate's verdicts, in order and with no holes.
type timeline struct {
	rule *rule
	name *verdict.Predicate
	// begun says that all the processes have. The time up to at is decided. The
	// part of it that starts at from is in condition span, and is unpublished.
	begun    bool
	from, at int64
	span     condition
	measured bool
	// advanced says that there was any progress, and stalled that there was none
	// since the last patrol.
	advanced, stalled bool
	// lastFrom is the from of the newest verdict.
	lastFrom int64
	// current is the condition of the intervals that are open at time at.
	current condition
	fold    *verdict.Verdict
	tally   tally
}

func (t *timeline) begin(at int64) { t.begun, t.from, t.at, t.lastFrom = true, at, at, at }

// cover decides the time up to label to.
func (t *timeline) cover(h *hand, c *condition, measured bool, to int64) {
	if to <= t.at {
		return
	}
	t.advanced, t.stalled = true, false
	if t.fold != nil {
		if c.status != verdict.Uncertain {
			t.at = min(to, t.fold.To)
			if t.from = t.at; to < t.fold.To {
				return
			}
		}
		t.publish(h)
	}
	if c.status != t.span.status || to-t.from > longestSpan || c.status != verdict.Clear && *c != t.span {
		t.publish(h)
		t.span = *c
	}
	t.measured = measured && (t.measured || t.from == t.at)
	if t.at = to; t.at-t.from >= longestSpan {
		t.publish(h)
	}
}

// publish emits the fold or span that has been growing.
func (t *timeline) publish(h *hand) {
	if fold := t.fold; fold != nil {
		fold.To, t.fold = t.at, nil
		h.emit(fold)
	}
	if t.from < t.at && t.span.status != verdict.Violated {
		v := t.draft(h, &t.span, t.from)
		v.To, v.Measured = t.at, t.measured && t.span.status == verdict.Clear
		h.emit(v)
	}
	t.from = t.at
}

func (t *timeline) draft(h *hand, c *condition, from int64) *verdict.Verdict {
	t.lastFrom = max(t.lastFrom, from)
	h.verdict = verdict.Verdict{
		Predicate: t.name, Status: c.status, Reason: c.reason, Proven: c.proven, Message: c.message,
		From: t.lastFrom,
	}
	return &h.verdict
}

// cite publishes a violation, or a pair that a relay leaves in doubt, at label
// from. The moment itself is then never part of a clear span.
func (t *timeline) cite(h *hand, c *condition, measured bool, from int64, cites []cite) {
	violated := c.status == verdict.Violated
	if t.fold != nil && violated && from < t.fold.To {
		if c.proven && !t.fold.Proven {
			t.fold.Proven, t.fold.Measured = true, measured
			t.fold.Intervals = detach(h.intervalsOf(cites))
		}
		t.at = max(t.at, from+1)
		t.from = t.at
		return
	}
	t.publish(h)
	h.chargeCite()
	v := t.draft(h, c, from)
	v.Measured, v.Intervals = measured && violated, h.intervalsOf(cites)
	t.at = max(t.at, v.From+1)
	t.from, t.advanced, t.stalled = t.at, true, false
	switch {
	case !violated:
		v.To = v.From + 1
	case t.rule.storms(v.From, &t.tally):
		fold := *v
		fold.Folded, fold.To, fold.Intervals = true, v.From+longestFold, detach(v.Intervals)
		t.fold = &fold
		return
	}
	h.emit(v)
}

// saturated reports whether more violations could add nothing to the open fold.
func (t *timeline) saturated() bool { return t.fold != nil && t.fold.Proven }

// intervalsOf describes cites in a buffer that lasts until the verdicts are out.
func (h *hand) intervalsOf(cites []cite) []verdict.Interval {
	from := len(h.intervals)
	for i := range cites {
		c := &cites[i]
		interval := verdict.Interval{Start: c.start.Point().Time, Open: !c.closed || c.cut, State: c.from.State()}
		interval.Stream, interval.Seq = c.from.Opening().Name()
		if !interval.Open {
			interval.End = c.peak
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
