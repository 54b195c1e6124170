package detect_test

import (
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
)

// The clock is 3 ms slow and then freezes for 4 ms, which only the measurement after the next acknowledgement shows.
func TestAFreezeOfUnderEpsilonIsCaughtOnASlowNetwork(t *testing.T) {
	t.Parallel()
	forBoth(t, func(r *rig) {
		r.send("b", 0, ch(7), sharpBounds)
		r.send("b", 400, sharpBounds)
		r.send("a", -2, ch(1), measured(-4300, -1700))
		for range slowRounds {
			r.send("a", 48, measured(-4300, -1700))
		}
		saved := r.streams["a"].Seq
		r.send("a", 98, measured(-8300, -1700), func(ev *event.Event) { ev.Measured.Acked = saved })
		r.send("a", 108, measured(-8300, -1700), func(ev *event.Event) { ev.Measured.Acked = saved })
		r.send("a", 193, measured(-8300, -5700))
		r.send("a", 293, measured(-8300, -5700))
		r.finish()
		r.expect("clash clear 0-49", "clash uncertain skew 49-298")
	})
}
