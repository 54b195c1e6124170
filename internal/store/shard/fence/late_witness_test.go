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
		f, found := New(formOf), violation("all", 10, 1)
		c.saved.Predicate, found.Estimated, found.Overlap, found.Until = found.Predicate, true, 60, c.tookOver
		f.Saved(&c.saved)
		var got past.Period
		f.Pass(&found, "late", func(v *verdict.Verdict) { got = past.Extent(v) })
		if got != past.Between(10, c.want) {
			t.Errorf("%s: it counts for %v", name, got)
		}
	}
}

func TestAWitnessWaitsUntilTheSavedOneHasEnded(t *testing.T) {
	for end, want := range map[int64]int{11: 1, 22: 0} {
		f, first, next := New(formOf), violation("all", 10, 1), wideSpan(end, 30)
		var found Queue
		found.Add(new(witness(10, 2, 12)))
		for _, saved := range []*verdict.Verdict{&first, &next} {
			f.Saved(saved)
			found.sift(f)
		}
		if len(found.waiting) != want {
			t.Errorf("the saved one ends at %d, and %d are news", end, len(found.waiting))
		}
	}
}
