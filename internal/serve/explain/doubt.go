package explain

import (
	"cmp"
	"fmt"
	"iter"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
)

// sighting is an event of one of the predicate's processes.
type sighting struct {
	*event.Event
	at track.At
	// previous is nil for the first of an excerpt.
	previous *event.Event
}

func (t *trace) sightings() iter.Seq[sighting] {
	return func(yield func(sighting) bool) {
		for lane, x := range t.excerpts[:len(t.verdict.Processes)] {
			var previous *event.Event
			for i := range x.events {
				if !yield(sighting{&x.events[i], t.at(lane, i), previous}) {
					return
				}
				previous = &x.events[i]
			}
		}
	}
}

// nearest returns the clause that describe gives for the event closest to the
// verdict's span, among those for which it gives one.
func (t *trace) nearest(describe func(sighting) string) (clause string) {
	best := int64(math.MaxInt64)
	for s := range t.sightings() {
		if distance := max(t.verdict.From-s.at.Label(), s.at.Label()-t.verdict.To, 0); distance < best {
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
		case !s.at.Next().OK() && s.at.Label() <= t.verdict.From:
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
	return cmp.Or(t.verdict.Message, t.nearest(describeStep), t.nearest(t.describeEarly), t.nearest(describeUnbounded), t.describeSpread(), t.describeLead(),
		"of evidence that is not shown here: an earlier step, or an early message to or through any process, whose doubt nothing has ended. "+
			"Or matching states lie further apart than epsilon while their clock bounds allow an overlap")
}

func describeStep(s sighting) string {
	if !s.at.Has(track.Stepped) || s.previous == nil {
		return ""
	}
	step := cmp.Or(s.Step, min(s.Time-s.previous.Time, 0))
	now, then := s.at.Clock(), s.at.Prev().Clock()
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
	if r, ok := s.at.Clock().Reported(); ok && unbounded(r) {
		return fmt.Sprintf("%s reported at seq %d that it has no bounds on its clock, as when chrony is not synchronised or does not answer", s.Process, s.Seq)
	}
	return ""
}

// describeSpread looks for the two clocks whose bounds put them furthest apart.
func (t *trace) describeSpread() string {
	type extent struct {
		high, low int64
		bounded   bool
	}
	extents := map[string]extent{}
	for s := range t.sightings() {
		high, low := s.at.Clock().Extent(int64(t.verdict.Epsilon))
		e, ok := extents[s.Process]
		if ok {
			high, low = max(high, e.high), min(low, e.low)
		}
		extents[s.Process] = extent{high, low, e.bounded || s.at.Clock().Bounded()}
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

func describeOffset(offset int64, known bool) string {
	if !known {
		return "an unknown amount"
	}
	return Offset(offset).String()
}
