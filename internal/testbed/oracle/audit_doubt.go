package oracle

import (
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// These rules apply only to an execution that is Doubting.

// bystander reports whether a message came over epsilon early to one of the predicate's processes, and they are
// not all finely measured. Their own evidence then cannot tell a fast third clock from a slow one of theirs.
func (a *audit) bystander() bool {
	dragged, unmeasured := false, false
	for _, e := range a.Events {
		if slices.Contains(a.processes, e.Process) {
			dragged = dragged || e.HLC.L-e.Time > a.epsilon
			unmeasured = unmeasured || e.Measured.N == 0 || e.Measured.Carried() || e.bounds.Width() > a.epsilon/2
		}
	}
	// A frame that may be late casts the same doubt on an offset.
	return a.Doubting && (dragged && unmeasured || a.Slow && a.Fault == Denies)
}

// checkBystanders requires of good clocks in doubt that what happened is not clear, and that nothing else is proven.
func (a *audit) checkBystanders(candidates []*candidate) {
	for _, v := range a.verdicts {
		if v.Status == verdict.Violated {
			a.checkSafe(v)
		}
	}
	a.checkClearSpans(candidates)
}

// namesNobody reports whether no stamp that was received at a reading says itself that one of the predicate's processes is ahead.
// A receiver cannot tell whose clock a chain began with, so that is one sign, and violations are still reported.
func (a *audit) namesNobody(reading int64) bool {
	named := false
	a.eachChain(func(sent, received *Event, relayed bool, stamp event.Stamp) {
		named = named || !relayed && stamp.Full && received.Time == reading && sent.Time-received.Time > a.epsilon
	})
	return a.Doubting && !named
}

// lateness is the most by which one of the predicate's events is misdated because its frame was late.
// A freeze looks the same, and no verdict waits for the measurement that would tell them apart.
func (a *audit) lateness() (most int64) {
	for _, e := range a.Events {
		if a.Doubting && e.heldUp && slices.Contains(a.processes, e.Process) {
			most = max(most, e.bounds.Width())
		}
	}
	return most
}

// spansNearMiss reports whether a span lies where matching states fail test 2, yet bounds allow that they overlapped.
func (a *audit) spansNearMiss(v verdict.Verdict) bool {
	if !a.Doubting {
		return false
	}
	// Test 2 is what leaves such states out of the candidates.
	lenient := *a.Execution
	for _, e := range a.Events {
		if e.Measured.N > 0 {
			lenient.epsilon = max(lenient.epsilon, a.epsilon+2*min(e.bounds.Width(), math.MaxInt32))
		}
	}
	return slices.ContainsFunc(lenient.candidates(a.predicate), func(c *candidate) bool {
		near := event.Range{Lo: c.earliestEnd - a.slack, Hi: c.latestStart + a.slack}
		return c.latestStart-c.earliestEnd > a.epsilon && c.violation != no && near.Lo <= v.From && v.To <= near.Hi
	})
}

// spansOutage reports whether a span lies next to an event of an outage, on slow paths. A frame that looks late
// is a sign of skew, and that event has no bounds that could clear it.
func (a *audit) spansOutage(v verdict.Verdict) bool {
	return a.Slow && slices.ContainsFunc(a.processes, func(process string) bool {
		events := a.saved(process)
		for i, e := range events {
			before, after := events[max(i-1, 0)], events[min(i+1, len(events)-1)]
			if e.Measured.Carried() && before.True-a.slack <= v.From && v.To <= after.True+a.slack {
				return true
			}
		}
		return false
	})
}
