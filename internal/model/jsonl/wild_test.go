package jsonl_test

import (
	"math"
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/jsonl"
)

func TestOnlyAnExportMayHaveTheExtremesThatAFrameCanHold(t *testing.T) {
	const now = 1790000000000000000
	for _, ev := range []event.Event{
		{Step: math.MinInt64},
		{Step: math.MaxInt64},
		{HLC: event.HLC{L: now}, Received: []event.Stamp{{Stream: event.Stream{Process: "b"}, Seq: 1, Full: true}}},
		{HLC: event.HLC{L: math.MaxInt64}},
		{HLC: event.HLC{L: now}, Received: []event.Stamp{{Stream: event.Stream{Process: "b", Incarnation: 1}, Seq: 1, Full: true, HLC: event.HLC{L: math.MinInt64}}}},
	} {
		ev.Stream, ev.Seq, ev.Time = event.Stream{Process: "a", Incarnation: 1}, 1, now
		for _, ev.Measured.Arrived = range []int64{0, now} {
			var read event.Event
			line := jsonl.AppendEvent(nil, &ev)
			err := jsonl.ParseEvent(line, &read)
			if (err == nil) != (ev.Measured.Arrived != 0) || err == nil && string(jsonl.AppendEvent(nil, &read)) != string(line) {
				t.Errorf("%v: %s", err, line)
			}
		}
	}
}
