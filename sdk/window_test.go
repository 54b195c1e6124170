package sdk

import (
	"testing"
	"time"
)

func TestWindowFitsTheDelay(t *testing.T) {
	for name, c := range map[string]struct {
		delay      time.Duration
		acks       int
		open, shut time.Duration
	}{
		"after one stall":        {5 * time.Second, 1, 250 * time.Millisecond, 400 * time.Millisecond},
		"a busy cluster":         {150 * time.Millisecond, 100, 200 * time.Millisecond, 300 * time.Millisecond},
		"a slow disk":            {time.Second, 20, 1100 * time.Millisecond, 2 * time.Second},
		"catching up on its own": {10 * time.Millisecond, 8, time.Minute, 2 * time.Minute},
	} {
		w := window{frames: 2}
		for range c.acks {
			w.adapt(int64(c.delay), true)
		}
		if !w.admits(int64(c.open)) || w.admits(int64(c.shut)) {
			t.Errorf("%s: the window reaches %v", name, time.Duration(leastReach+w.extra))
		}
	}
}
