package sdk

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/clock/refclock"
)

// The clock gains a part in twelve for 16 ms, and then loses as much. Its events are 100 µs apart.
func TestAFramesRangeHoldsASlewThatTurnsRound(t *testing.T) {
	const turn, every = int64(16 * time.Millisecond), int64(100 * time.Microsecond)
	var frame tally
	frame.begin(new(refclock.Floors), refclock.Glance{}, 0)
	var g refclock.Glance
	for now := every; now <= 2*turn; now += every {
		g = refclock.Glance{Before: now, Reading: now + min(now, 2*turn-now)/12, After: now}
		if frame.needsGlance(g.Reading) {
			frame.glance(g)
		}
		frame.add(g.Reading, g.Reading)
	}
	if got := frame.end(g).Epoch; got.Hi < turn/12 {
		t.Errorf("the clock gained %d ns, and its range is %+v", turn/12, got)
	}
}
