package detect_test

import (
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/base/knownbug"
)

// Nobody is measured, and c's messages reach a 300 ms early. Whoever is wrong, the round trips
// between a and b show that those two agree to 1 ms, and that they held together.
func TestAnEarlyMessageHidesNoViolationThatRoundTripsProve(t *testing.T) {
	bug := knownbug.Open(t, "good-clock-blamed")
	proven := func(lead int64) bool {
		r := groupRig(t, anyTwoOfThree)
		for at := int64(0); at < 3000; at += 100 {
			state := ch(between(1400, 1800, 1)(at))
			asked := r.send("a", at, state, heard(r.send("c", at+lead, ch(0))))
			r.send("b", at+3, heard(r.send("a", at+2, heard(r.send("b", at+1, state, heard(asked))))))
		}
		r.finish()
		r.expectNotClearAt(1650)
		return slices.Contains(r.certainties(), true)
	}
	if !proven(0) {
		t.Fatal("beside a good clock, they prove nothing")
	}
	if !proven(300) {
		bug.Shows("their violation is only skew")
	}
}
