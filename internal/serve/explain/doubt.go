package explain

import (
	"cmp"
	"fmt"
	"iter"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core/clock"
	"github.com/skewmon/skewmon/internal/model/event"
)

// sighting is an event of one of the predicate's processes.
type sighting struct {
	*event.Event
	at *labelled
	// previous and before are the event ahead of it, or nil for the first of an excerpt. final says that it is the last.
	previous *event.Event
	before   *labelled
	final    bool
}

func (t *trace) sighting(lane, i int) sighting {
	events := t.excerpts[lane].events
	s := sighting{Event: &events[i], at: t.at(lane, i), final: i+1 == len(events)}
	if i > 0 {
		s.previous, s.before = &events[i-1], t.at(lane, i-1)
	}
	return s
}

func (t *trace) sightings() iter.Seq[sighting] {
	return func(yield func(sighting) bool) {
		for lane, x := range t.excerpts[:len(t.verdict.Processes)] {
			for i := range x.events {
				if !yield(t.sighting(lane, i)) {
					return
				}
			}
		}
	}
}

// jumps reports whether a clock's correction has moved by over epsilon since the event before.
func (t *trace) jumps(s sighting) bool {
	if s.previous == nil || s.previous.Incarnation != s.Incarnation {
		return false
	}
	moved := s.at.Clock.Shift - s.before.Clock.Shift
	return max(moved, -moved, s.previous.Time-s.Time) > int64(t.verdict.Epsilon)
}

// nearest returns the clause that describe gives for the event closest to the
// verdict's span, among those for which it gives one.
func (t *trace) nearest(describe func(sighting) string) (clause string) {
	best := int64(math.MaxInt64)
	for s := range t.sightings() {
		if distance := max(t.verdict.From-s.at.label, s.at.label-t.verdict.To, 0); distance < best {
			if c := describe(s); c != "" {
				clause, best = c, distance
			}
		}
	}
	return clause
}

func (t *trace) whyGap() string {
	clause := t.nearest(func(s sighting) string {
		switch {
		case s.Gap:
			return fmt.Sprintf("%s reported a gap at seq %d, as the SDK does after a change that it could not buffer", s.Process, s.Seq)
		case s.previous != nil && s.previous.Incarnation != s.Incarnation:
			return fmt.Sprintf("%s saved nothing between seq %d and its restart as incarnation %d", s.Process, s.previous.Seq, s.Incarnation)
		case s.Seq == 1 && !s.HasState:
			return s.Process + " had not yet sent one"
		case s.final && s.at.label <= t.verdict.From:
			return fmt.Sprintf("%s saved nothing after seq %d, and was sealed", s.Process, s.Seq)
		}
		return ""
	})
	return cmp.Or(clause, "a process has sent none since a gap or a restart, or was sealed for silence")
}

// whyError adds, to CEL's message about a missing field, whose state lacks it.
func (t *trace) whyError() string {
	name, missing := strings.CutPrefix(t.verdict.Message, "no such key: ")
	return t.verdict.Message + t.nearest(func(s sighting) string {
		columns, _ := event.Columns(s.State.Shape) // A saved state is well formed.
		if !missing || !s.HasState || slices.ContainsFunc(columns, func(c event.Column) bool { return c.Name == name }) {
			return ""
		}
		return fmt.Sprintf(", which %s's state at seq %d lacks", s.Process, s.Seq)
	})
}

func (t *trace) whySkew() string {
	return cmp.Or(t.verdict.Message, t.nearest(t.describeStep), t.nearest(t.describeEarly), t.nearest(describeUnbounded), t.describeSpread(), t.describeLead(), t.nearest(t.describeSign),
		"of evidence that is not shown here, or because matching states lie further apart than epsilon while their clock bounds allow an overlap")
}

func (t *trace) describeStep(s sighting) string {
	if s.previous == nil || s.Step == 0 && !t.jumps(s) {
		return ""
	}
	step := cmp.Or(s.Step, min(s.Time-s.previous.Time, 0))
	now, then := s.at.Clock, s.before.Clock
	if step == 0 && now.Sure() && then.Sure() {
		step = now.Shift - then.Shift
	}
	switch lead := s.Time - s.Measured.Arrived; {
	case step == 0 && s.Measured.Arrived != 0 && lead > 0:
		// Nothing else shows how much of the time since its previous event was the leap.
		return fmt.Sprintf("%s's clock had leapt: at seq %d it was at least %v ahead of the cluster's time", s.Process, s.Seq, rounded(lead))
	case step == 0:
		return ""
	case s.Step == 0 && skips(s.previous, s.Event):
		return fmt.Sprintf("%s's clock moved by %v between seq %d and seq %d", s.Process, Offset(step), s.previous.Seq, s.Seq)
	case step > 0:
		return fmt.Sprintf("%s's clock stepped forward by %v before seq %d", s.Process, rounded(step), s.Seq)
	default:
		return fmt.Sprintf("%s's clock stepped back by %v before seq %d", s.Process, rounded(-step), s.Seq)
	}
}

// skips reports whether an excerpt leaves out events between two of its own. A step may then lie at any of those.
func skips(previous, next *event.Event) bool {
	return previous.Incarnation == next.Incarnation && previous.Seq+1 < next.Seq
}

func (t *trace) describeEarly(s sighting) string {
	for _, stamp := range s.Received {
		if early := time.Duration(stamp.Time - s.Time); stamp.Full && early > t.verdict.Epsilon && slices.Contains(t.verdict.Processes, stamp.Process) {
			return fmt.Sprintf("a message from %s reached %s (seq %d) %v before it was sent", stamp.Process, s.Process, s.Seq, early)
		}
	}
	return ""
}

// unbounded reports whether a range says nothing. Clients give decades for a clock that has no source.
func unbounded(r event.Range) bool { return r.Width() > int64(365*24*time.Hour) }

func describeUnbounded(s sighting) string {
	if c := s.at.Clock; c.Is(clock.Claims) && unbounded(c.Offset) {
		return fmt.Sprintf("%s reported at seq %d that it has no bounds on its clock, as when chrony is not synchronised or does not answer", s.Process, s.Seq)
	}
	return ""
}

// boundsOf returns the range in which a measurement, or else the process itself, puts a clock.
func boundsOf(c *clock.Clock) (_ event.Range, bounded bool) {
	if c.Is(clock.Measured) {
		return c.Span, true
	}
	return c.Offset, c.Is(clock.Claims)
}

// describeSpread looks for the two clocks whose bounds put them furthest apart.
func (t *trace) describeSpread() string {
	type extent struct {
		high, low int64
		bounded   bool
	}
	extents := map[string]extent{}
	for s := range t.sightings() {
		bounds, bounded := boundsOf(s.at.Clock)
		high, low := bounds.Hi, bounds.Lo
		e, ok := extents[s.Process]
		if ok {
			high, low = max(high, e.high), min(low, e.low)
		}
		extents[s.Process] = extent{high, low, e.bounded || bounded}
	}
	clause, widest := "", int64(t.verdict.Epsilon)
	for _, ahead := range t.verdict.Processes {
		for _, behind := range t.verdict.Processes {
			if a, b := extents[ahead], extents[behind]; ahead != behind && a.high-b.low > widest {
				widest = a.high - b.low
				clause = fmt.Sprintf("%s's clock may be %v ahead of %s's", ahead, rounded(widest), behind)
				if a.bounded || b.bounded {
					clause = fmt.Sprintf("by their bounds %s (%s is off by %s, and %s by %s)",
						clause, ahead, describeOffset(a.high, a.bounded), behind, describeOffset(b.low, b.bounded))
				}
			}
		}
	}
	return clause
}

// describeLead names the clock whose readings lie furthest after their own arrival.
func (t *trace) describeLead() (clause string) {
	furthest := int64(t.verdict.Epsilon)
	for s := range t.sightings() {
		if lead := s.Time - s.Measured.Arrived; s.Measured.Arrived != 0 && lead > furthest {
			furthest, clause = lead, fmt.Sprintf("%s's clock was at least %v ahead of the cluster's time when its seq %d arrived", s.Process, rounded(lead), s.Seq)
		}
	}
	return clause
}

// describeSign names what the judge holds against a clock, whose cause may lie long before the trace.
func (t *trace) describeSign(s sighting) string {
	switch c, epsilon := s.at.Clock, int64(t.verdict.Epsilon); {
	case c.Is(clock.Adrift):
		return fmt.Sprintf("%s's seq %d is dated before events that it sent earlier", s.Process, s.Seq)
	case max(c.Place, -c.Place) > epsilon:
		return fmt.Sprintf("earlier steps or measurements put %s's clock off by %v, and nothing has shown it to be right since", s.Process, Offset(c.Place))
	case c.Drag > epsilon:
		return fmt.Sprintf("a message, or a chain of them, reached %s before it was sent, and no bounds have shown its clock to be right since", s.Process)
	case c.Late > epsilon:
		return fmt.Sprintf("%s's seq %d arrived %v late, as it would after a freeze", s.Process, s.Seq, rounded(c.Late))
	}
	return ""
}

func describeOffset(offset int64, known bool) string {
	if !known {
		return "an unknown amount"
	}
	return Offset(offset).String()
}
