package fence

import (
	"testing"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

func TestAViolationThatJustOutlastsTheSavedVerdictsLeavesNoHole(t *testing.T) {
	bug := knownbug.Open(t, "handover-leaves-hole")
	f := New(isWide)
	for _, v := range []verdict.Verdict{violation("r", 10, 1), span(20, 30)} {
		f.Saved(&v)
	}
	var froms []int64
	for _, v := range []verdict.Verdict{violation("r", 10, 1), span(31, 50)} {
		f.Pass(&v, "late", func(v *verdict.Verdict) { froms = append(froms, v.From) })
	}
	if len(froms) == 0 {
		t.Fatal("nothing passed the fence")
	}
	if froms[0] != 30 {
		bug.Shows("nothing is said from 30 to %d", froms[0])
	}
}
