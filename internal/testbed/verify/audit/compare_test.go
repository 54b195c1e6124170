package audit

import (
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
)

func TestAProofMustAllowForASlowClock(t *testing.T) {
	const ms = int64(time.Millisecond)
	// held is a state from 0 to 100 ms, whose two events arrive at the given times.
	held := func(arrivals ...int64) interval {
		t, measured := new(tower), new(event.Measurement)
		for i, arrived := range arrivals {
			if arrived*ms != measured.Arrived {
				measured = &event.Measurement{Arrived: arrived * ms}
			}
			t.add(point{time: int64(i) * 100 * ms, measured: measured})
		}
		return interval{open: name{t, 0}, close: name{t, 1}, end: 100 * ms}
	}
	for name, c := range map[string]struct {
		x, y interval
		want string
	}{
		"it may be 94 ms slow":        {held(1, 101), held(94, 194), "right"},
		"it may be 95 ms slow":        {held(1, 101), held(95, 195), "WRONG"},
		"it came with a prompt event": {held(1, 101), held(101, 101), "right"},
		"both are seconds late":       {held(5000, 5000), held(9000, 9000), "WRONG"},
		"both are histories":          {held(5e6, 5e6), held(9e6, 9e6), "right"},
	} {
		if got := judge(c.x, c.y, 5*ms, true, true, true, false); !strings.HasPrefix(got, c.want) {
			t.Errorf("%s: %s", name, got)
		}
	}
	// A message proves one order, and epsilon the other.
	x, y := held(1, 101), held(1, 101)
	x.end, x.close.point().received = 2*ms, []name{y.open}
	if got := judge(x, y, 5*ms, true, true, true, false); !strings.HasPrefix(got, "right") {
		t.Errorf("with a message: %s", got)
	}
}
