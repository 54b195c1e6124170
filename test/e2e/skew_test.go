package e2e

import (
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// isSkewOfSlowTrips reports whether a verdict doubts clocks whose saved bounds were then too wide to confirm an epsilon of 5 ms.
// A busy machine makes them so, though all its processes share one clock.
func isSkewOfSlowTrips(t *testing.T, c *client.Client, v *verdict.Verdict) bool {
	t.Helper()
	const epsilon = int64(5 * time.Millisecond)
	return v.Reason == verdict.Skew && slices.ContainsFunc(v.Processes, func(process string) bool {
		events := savedEvents(t, c, process)
		for i, ev := range events {
			// An event's clock bears on the time from the event before it to the one after.
			from, to := events[max(i-1, 0)].Time, events[min(i+1, len(events)-1)].Time
			width, widest := ev.Measured.Bounds[0].Width(), epsilon/2
			if ev.Measured.N == 0 {
				width, widest = ev.Measured.Arrived-ev.Time, epsilon
			}
			if width > widest && from-width <= v.To && v.From <= to+width {
				return true
			}
		}
		return false
	})
}

func savedEvents(t *testing.T, c *client.Client, process string) (events []event.Event) {
	t.Helper()
	body, err := c.Events(patiently(t), process)
	must(t, err)
	defer body.Close()
	text, err := io.ReadAll(body)
	must(t, err)
	for line := range strings.Lines(string(text)) {
		var ev event.Event
		must(t, jsonl.ParseEvent([]byte(line), &ev))
		events = append(events, ev)
	}
	return events
}
