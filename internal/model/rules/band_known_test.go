package rules

import (
	"testing"

	"github.com/skewmon/skewmon/internal/base/knownbug"
)

func TestABoundOfAnotherTypeLeavesTheEqualitysIndex(t *testing.T) {
	bug := knownbug.Open(t, "distance-beside-equality")
	m := (&Rule{Over: Pairs, When: "math.abs(a.f - b.f) <= 3 && a.site == b.site"}).Compiled().NewMatcher()
	if Meet(m.Class(state(t, `{"f":1.5,"site":1}`)), m.Class(state(t, `{"f":1.5,"site":200}`)), m.Reach()) {
		bug.Shows("states of different sites are compared")
	}
}
