package column

import (
	"slices"

	"github.com/skewmon/skewmon/internal/judge/core/clock"
	"github.com/skewmon/skewmon/internal/model/event"
)

// Clock returns that of its newest event, or nil. It reads no page but the one that is always in memory.
func (t *Track) Clock() *clock.Clock {
	switch {
	case t.page == nil:
		return nil
	case len(t.page.Runs) == 0:
		return t.page.head.Last.Clock
	}
	return &t.page.Runs[len(t.page.Runs)-1].Clock
}

// Delay is the least by which its recent events have arrived after their readings, if no measurement dates them. Otherwise it is 0.
func (t *Track) Delay() int64 {
	lead := max(t.follower.Lead, t.follower.EarlierLead)
	if t.follower.Period == 0 || lead == -event.MaxTime {
		return 0
	}
	return max(-lead, 0)
}

// Newest returns its newest incarnation, or nil.
func (t *Track) Newest() *Stream { return t.stream }

// EventsAfter is about how many it has saved with later labels. It reads no page.
func (t *Track) EventsAfter(label int64) (events uint64) {
	for i, s := range slices.Backward(t.slots) {
		count, begin, end := s.count, max(t.labels[i], t.Begin), s.end
		if i == len(t.slots)-1 {
			count, end = len(t.page.Records), t.page.End()
		}
		switch {
		case end <= label:
			return events
		case begin < label:
			return events + 1 + uint64(float64(max(count-1, 0))*float64(end-label)/float64(end-begin))
		}
		events += uint64(count)
	}
	return events
}
