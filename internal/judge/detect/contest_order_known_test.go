package detect_test

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/knownbug"
)

// a's first run is sealed. Its second begins at 2 s, and gets through at 7 s. Only then is the first heard again.
func TestAContestAfterALateViolationKeepsItsNameInOrder(t *testing.T) {
	bug := knownbug.Open(t, "contest-out-of-order")
	r := newRig(t, "{epsilon: 5ms, max_silence: 3s, rules: [{name: r, over: pairs, processes: [a, b], when: a.ch == b.ch}]}")
	r.send("a", 0, ch(0))
	r.send("b", 0, ch(1))
	r.send("a", 1000)
	for at := int64(500); at <= 12_000; at += 500 {
		r.send("b", at)
		if at == 7000 {
			r.send("a", 2000, ch(0), restarted)
			r.send("a", 3000, ch(1))
			r.send("a", 3500, ch(0))
		}
		if at >= 7000 {
			r.send("a", at)
		}
		r.pass(500 * time.Millisecond)
	}
	r.Contest("a", time.Second)
	r.pass(time.Second)
	reached := map[string]int64{}
	for _, v := range r.verdicts {
		if v.From < reached[v.Rule] {
			bug.Shows("%s goes back to %d ms", v.Rule, (v.From-t0)/ms)
		}
		reached[v.Rule] = v.From
	}
}
