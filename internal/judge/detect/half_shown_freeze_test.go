package detect_test

import (
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
)

// The newest reply left 7 ms into a freeze of 100 ms, and waited for the machine to wake.
func TestAFreezeThatAReplyShowsOnlyInPartIsStillWaitedFor(t *testing.T) {
	t.Parallel()
	forBoth(t, func(r *rig) {
		for range slowRounds + 1 {
			r.send("b", 0, ch(7), measured(-1500, 1500))
			r.send("a", 0, ch(1), measured(-1500, 1500))
		}
		r.send("b", 400, measured(-1500, 1500))
		r.send("a", 50, measured(-1500, 1500))
		saved := r.streams["a"].Seq
		for _, at := range []int64{55, 60} {
			r.send("a", at, measured(-101_500, -5500), func(ev *event.Event) { ev.Measured.Acked = saved })
		}
		r.send("a", 70, measured(-101_500, -98_500))
		r.send("a", 200, measured(-101_500, -98_500))
		r.finish()
		r.expect("clash clear 0-50", "clash uncertain skew 50-298")
	})
}
