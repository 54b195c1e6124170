package rules

import (
	"testing"

	"github.com/skewmon/skewmon/internal/base/knownbug"
)

func TestAVersionThatEndsInZeroIsRefusedInATableSeparatedBySpaces(t *testing.T) {
	bug := knownbug.Open(t, "edge-version-retyped")
	if _, err := withTable(t, "source target v\np q 2.0\nr s 2.1\n", "over: neighbours, when: a.v == string(edge.v) && b.v == a.v"); err == nil {
		bug.Shows("2.0 is taken, though string() gives 2")
	}
}
