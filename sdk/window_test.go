package sdk

import (
	"testing"
	"time"
)

func TestWindowFitsTheDelay(t *testing.T) {
	for name, c := range map[string]struct {
		trip       trip
		acks       int
		open, shut time.Duration
	}{
		"after one stall":        {trip{delay: int64(5 * time.Second)}, 1, 250 * time.Millisecond, 400 * time.Millisecond},
		"a busy cluster":         {trip{delay: int64(150 * time.Millisecond), queued: true}, 100, 200 * time.Millisecond, 300 * time.Millisecond},
		"a far cluster":          {trip{delay: int64(150 * time.Millisecond)}, 100, 1100 * time.Millisecond, 1400 * time.Millisecond},
		"a full network":         {trip{delay: int64(time.Second), jammed: true}, 20, 1100 * time.Millisecond, 2 * time.Second},
		"a slow disk":            {trip{delay: int64(time.Second)}, 20, 7 * time.Second, 9 * time.Second},
		"catching up on its own": {trip{delay: int64(10 * time.Millisecond)}, 8, time.Minute, 2 * time.Minute},
	} {
		w := window{frames: 2}
		for range c.acks {
			w.adapt(c.trip, true)
		}
		if !w.admits(int64(c.open)) || w.admits(int64(c.shut)) {
			t.Errorf("%s: the window reaches %v", name, time.Duration(leastReach+w.extra))
		}
	}
}
