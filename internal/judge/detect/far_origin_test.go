package detect_test

import (
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/base/knownbug"
)

// Arrivals do not show that a is 3 s fast, since each of its frames takes as long.
func TestAChainCountsFromAnOriginThatIsSecondsAheadUnderAFarDrag(t *testing.T) {
	t.Parallel()
	bug := knownbug.Open(t, "far-origin")
	r := newRig(t, clash)
	r.send("a", 0, ch(1), arrived(1))
	r.send("b", 0, ch(2), arrived(1))
	r.send("c", 0, heard(r.send("d", day, arrived(1))), arrived(1))
	r.send("b", 102, heard(r.send("c", 101, heard(r.send("a", 3100, arrived(3101))), arrived(102))), untimed, arrived(103))
	r.send("a", 5000, arrived(5001))
	r.send("b", 5000, arrived(5001))
	if r.finish(); strings.HasSuffix(r.transcript(), "clear 0-5000") {
		bug.Shows("a chain that was 3 s early lies in clear time")
	}
	r.expect("clash uncertain skew 0-5000")
}

func TestALaterRuleDoubtsAChainWhoseRelayAloneHasExpired(t *testing.T) {
	t.Parallel()
	bug := knownbug.Open(t, "expired-relay")
	r := newRig(t, ruleOver("pairs", "first", []string{"x", "y"}))
	r.beginOn(coarseBounds, "a", "b")
	r.quietChain(coarseBounds, coarseBounds, 300, 292)
	r.beatsOn(coarseBounds, 1000, 3000, "a", "b", "c")
	relay, _ := r.Process("c")
	r.Expire(relay.ID, relay.Events-1)
	r.apply(ruleOver("pairs", "later", pairAnd(0)), 3500)
	r.beatsOn(coarseBounds, 4000, 5000, "a", "b")
	if r.finish(); r.transcript() == "later clear 3500-5000" {
		bug.Shows("the chain's two ends are called clear")
	}
	r.expect("later uncertain skew 3500-5000")
}
