package fence

import (
	"testing"

	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

func TestAGroupsLateWitnessCountsOnlyInPublishedTime(t *testing.T) {
	for name, c := range map[string]struct {
		saved          verdict.Verdict
		tookOver, want int64
	}{
		"its group ends first":      {ending(0, 30), 0, 30},
		"it is reported again":      {span(0, 30), 0, 30},
		"its intervals end first":   {span(0, 90), 0, 70},
		"it took over from another": {span(0, 90), 15, 70},
	} {
		f, found := New(isWide), violation("all", 10, 1)
		c.saved.Predicate, found.Estimated, found.Overlap, found.Until = found.Predicate, true, 60, c.tookOver
		f.Saved(&c.saved)
		var got past.Period
		f.Pass(&found, "late", func(v *verdict.Verdict) { got = past.Extent(v) })
		if got != past.Between(10, c.want) {
			t.Errorf("%s: it counts for %v", name, got)
		}
	}
}
