package detect_test

import (
	"testing"
	"time"
)

// b falls silent, and the rule then leaves it out. Later it returns, and shows a violation from before the change.
func TestASilentMemberHoldsUpNoVersionThatLeavesItOut(t *testing.T) {
	for _, form := range []string{"processes: ['a*']", "processes: [a1, a2]", "processes: ['a*'], at_least: 2"} {
		r := groupRig(t, "processes: ['*']")
		for _, process := range []string{"a1", "a2", "b"} {
			r.send(process, 0, ch(0))
		}
		r.SetRules(parse(t, "epsilon: 5ms\nrules: [{name: r, over: all, "+form+", when: p.ch == 1}]"), t0+2000*ms)
		for i, at := range []int64{1000, 1500, 3000, 3500} {
			r.send("a1", at, ch(int64(1-i%2)))
			r.send("a2", at, ch(int64(1-i%2)))
		}
		r.pass(9 * time.Second)
		r.expectAmong(" 3000 a1/4 a2/4")
		r.send("b", 900, ch(1))
		r.beat(10_000, "a1", "a2", "b")
		r.pass(12 * time.Second)
		if r.expectAmong(" 1000 a1/2 a2/2 b/2"); len(r.certainties()) != 2 {
			t.Errorf("%s:\n%s", form, r.transcript())
		}
	}
}
