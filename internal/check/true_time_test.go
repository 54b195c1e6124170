package check

import (
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/truetime"
)

func TestABacktestShowsTheWitnessesThatTrulyHeldInItsPeriod(t *testing.T) {
	for play := range truetime.Plays(54) {
		play.Perform(t, nil)
		for range 20 {
			var found []*verdict.Verdict
			w := window{Period: play.AnyPeriod(), begun: map[string]*verdict.Verdict{}, emit: func(v *verdict.Verdict) {
				if v.Status == verdict.Violated {
					found = append(found, v)
				}
			}}
			for _, v := range play.Verdicts {
				w.take(v)
			}
			if len(found) > 0 && !slices.ContainsFunc(play.Violations(), w.Meets) {
				play.Fail("it shows a violation that was not in %v", w.Period)
			}
			for _, v := range play.Verdicts {
				same := func(o *verdict.Verdict) bool { return o.ID == v.ID && o.From == v.From && o.Until == v.Until }
				if v.Status == verdict.Violated && !slices.ContainsFunc(found, same) && play.Lasted(v).Meets(w.Period) && play.Steady(past.Between(v.From, w.From)) {
					play.Fail("it lacks the witness of %d in %v", v.From, w.Period)
				}
			}
		}
	}
}
