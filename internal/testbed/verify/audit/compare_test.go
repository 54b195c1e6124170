package audit

import (
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
)

func TestEpsilonProvesOnlyHistories(t *testing.T) {
	const ms = int64(time.Millisecond)
	// held is a state from 0 to 100 ms.
	held := func(evidence point) interval {
		t := &tower{points: []point{evidence, evidence}}
		t.points[1].time = 100 * ms
		return interval{open: name{t, 0}, close: name{t, 1}, end: 100 * ms}
	}
	bounded := func(ref uint64) point {
		m := &event.Measurement{N: 1}
		m.Bounds[0] = event.Bound{Ref: ref, Range: event.Range{Lo: -ms, Hi: ms}}
		return point{measured: m}
	}
	live := point{measured: &event.Measurement{Arrived: ms}}
	old := point{measured: &event.Measurement{Arrived: 9e6 * ms}}
	history := point{measured: &event.Measurement{Arrived: 9e6 * ms, History: true}}
	vouched := point{measured: live.measured, offset: &event.Range{Lo: -ms, Hi: ms}}
	for name, c := range map[string]struct {
		x, y point
		want string
	}{
		"both are prompt":      {live, live, "WRONG"},
		"both are hours late":  {old, old, "WRONG"},
		"one is a history":     {history, live, "WRONG"},
		"both are histories":   {history, history, "right"},
		"one gives an offset":  {vouched, live, "WRONG"},
		"both give offsets":    {vouched, vouched, "right"},
		"one is measured":      {bounded(7), live, "WRONG"},
		"no shared reference":  {bounded(7), bounded(8), "WRONG"},
		"one shared reference": {bounded(7), bounded(7), "right"},
	} {
		if got := judge(held(c.x), held(c.y), 5*ms, true, true, true, false); !strings.HasPrefix(got, c.want) {
			t.Errorf("%s: %s", name, got)
		}
	}
	x, y := held(live), held(live)
	x.close.point().received = []name{y.open}
	if got := judge(x, y, 5*ms, true, true, true, false); !strings.HasPrefix(got, "WRONG") {
		t.Errorf("with a message one way: %s", got)
	}
	y.close.point().received = []name{x.open}
	if got := judge(x, y, 5*ms, true, true, true, false); !strings.HasPrefix(got, "right") {
		t.Errorf("with messages both ways: %s", got)
	}
}
