package detect_test

import (
	"testing"
	"time"
)

func TestATakeoverWaitsForAnOlderHolderThatPostsRarely(t *testing.T) {
	const quick, slow = 100 * time.Millisecond, 2 * time.Second
	for _, pauses := range [][]time.Duration{{slow}, {slow, quick}, {quick, quick}} {
		rare := pauses[0] == slow
		forBoth(t, func(r *rig) {
			r.send("a", 0, ch(1))
			r.send("b", 0, ch(2))
			if r.pass(pauses[0]); len(pauses) > 1 {
				r.beat(50, "a")
				r.pass(pauses[1])
			}
			r.beat(100, "a", "b")
			r.send("a", 110, restarted, ch(1))
			r.beat(400, "a", "b")
			r.pass(2 * time.Second)
			r.Contest("a", time.Second)
			r.pass(3 * time.Second)
			r.beat(2000, "a", "b")
			if r.pass(3 * time.Second); rare {
				r.expect("clash clear 0-100", "clash uncertain gap 100-1400", "clash clear 1400-2000")
			} else {
				r.expect("clash clear 0-100", "clash uncertain gap 100-110", "clash clear 110-400", "clash uncertain gap 400-1400", "clash clear 1400-2000")
			}
		})
	}
}
