package detect_test

import (
	"testing"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// Both stay on one channel. b's clock is 2 ms behind, so it seems to hear of a's second interval before that begins.
func TestNoTimeIsClearWhileAPairMatchesThroughChangesThatSeemToCross(t *testing.T) {
	bug := knownbug.Open(t, "clear-between-crossed-changes")
	r := newRig(t, clash)
	r.send("a", 100, ch(5))
	r.send("b", 100, ch(5))
	r.send("b", 198, ch(5), heard(r.send("a", 200, ch(5))))
	r.beat(300, "a", "b")
	r.finish()
	for _, v := range r.verdicts {
		if v.Status == verdict.Clear {
			bug.Shows("a part of the violation is clear:\n%s", r.transcript())
		}
	}
}
