package fence

import (
	"testing"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

func TestAFoldAcrossTheSeamCitesNoSavedViolation(t *testing.T) {
	bug, f := knownbug.Open(t, "fold-cites-again"), New(isWide)
	f.Saved(new(fold(10, 20, 7)))
	f.Pass(new(fold(10, 30, 7)), "late", func(v *verdict.Verdict) {
		if v.Intervals[0].Seq == 7 {
			bug.Shows("a fold from %d cites the saved one's violation", v.From)
		}
	})
}
