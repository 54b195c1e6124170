package detect_test

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/knownbug"
)

func TestABacklogThatOverlapsAForgottenPartnerGetsAVerdict(t *testing.T) {
	t.Parallel()
	bug := knownbug.Open(t, "forgotten-partner")
	r := newRig(t, anyTwo)
	r.send("a", 0, ch(1))
	r.send("a", 1000, ends)
	r.pass(5 * time.Second)
	r.expectForgotten(time.Second, "a")
	r.send("b", 200, ch(1))
	r.send("b", 900, ends)
	if r.pass(6 * time.Second); len(r.verdicts) == 0 {
		bug.Shows("the two clashed for 700 ms, and nothing is published")
	}
}
