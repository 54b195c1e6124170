package detect_test

import (
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/base/knownbug"
)

// a and b prove 60.2 ms by themselves.
func TestAMemberWithSlightlyWiderBoundsSpoilsNoProof(t *testing.T) {
	bug := knownbug.Open(t, "narrow-proof-spoiled")
	provenBeside := func(channel int64) bool {
		r := groupRig(t, anyTwoOfThree+", for: 60ms")
		r.send("c", 0, ch(channel), offsetWithin(2400))
		r.send("c", 572, ch(0))
		for i, at := range []int64{0, 510, 572} {
			r.send("a", at, ch(int64(i%2)), offsetWithin(900))
			r.send("b", at, ch(int64(i%2)), offsetWithin(900))
		}
		r.beat(1000, "a", "b", "c")
		return slices.Contains(r.certainties(), true)
	}
	if !provenBeside(0) {
		t.Fatal("they prove nothing")
	}
	if !provenBeside(1) {
		bug.Shows("the stretch is only possible if c counts too")
	}
}
