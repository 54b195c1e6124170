package detect_test

import (
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/base/knownbug"
)

func TestACoarseClockSpoilsNoProofThatOthersMadeACountLast(t *testing.T) {
	bug := knownbug.Open(t, "coarse-member-spoils-proof")
	// b and c make the count by themselves. At first a does not count at all, and then it does for a while.
	for _, coarse := range []int64{10, 1} {
		r := newRig(t, lastingRule("over: all, processes: [a, b, c], at_least: 2, when: p.ch < 10", "60ms"))
		r.send("a", 0, ch(coarse), carried(0))
		r.send("b", 0, ch(10), within(100))
		r.send("c", 0, ch(10), within(100))
		r.send("b", 50, ch(1))
		r.send("c", 60, ch(1))
		r.send("b", 200, ch(10))
		r.send("a", 290, carried(0))
		r.beat(290, "b", "c")
		r.finish()
		if got := r.transcript(); coarse == 1 && strings.Contains(got, "possible") {
			bug.Shows("verdicts:\n%s", got)
		} else if !strings.Contains(got, "proven") {
			t.Fatalf("verdicts:\n%s", got)
		}
	}
}
