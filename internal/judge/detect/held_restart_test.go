package detect_test

import (
	"testing"
	"time"
)

// w0 dies during an outage. The search passes its gap only after its restart, whose first frame is held if it is coarse.
func TestADeadMembersLastStateDoesNotOutlastItWhileItsRestartIsHeld(t *testing.T) {
	t.Parallel()
	for _, delay := range []int64{20, 20_000} {
		r, sure := newRig(t, groupRule("'w*'")), measured(-10, 10)
		r.send("w0", 0, ch(1), sure)
		r.send("w1", 0, ch(1), sure)
		r.send("w1", 90, sure)
		r.send("w0", 100, sure)
		r.pass(time.Second)
		r.GiveUp("w0", 0)
		r.send("w0", 1200, restarted, ch(0), measured(-delay, 0))
		for at := int64(200); at <= 1500; at += 100 {
			r.send("w1", at, measured(-at/10, at/10))
		}
		r.pass(6 * time.Second)
		r.send("w0", 1500, sure)
		r.expectViolations("r proven 0 w0/1 w1/1", "r possible 1100 w1/1")
	}
}
