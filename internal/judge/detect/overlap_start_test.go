package detect_test

import (
	"testing"
	"time"
)

func TestARestartOnASlowClockDoubtsNoTimeBeforeTheNameBegan(t *testing.T) {
	t.Parallel()
	r := newRig(t, "{epsilon: 5ms, rules: [{name: clash, processes: [a, b], over: pairs, when: a.ch == b.ch}]}")
	r.send("a", 0, ch(1))
	r.send("b", 0, ch(7))
	r.beat(3000, "a", "b")
	r.pass(3 * time.Second)
	r.send("a", -86_400_000, restarted, ch(1))
	r.finish()
	for _, v := range r.verdicts {
		if v.From < t0 {
			t.Fatal(r.transcript())
		}
	}
}
