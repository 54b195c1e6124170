package alert

import (
	"testing"

	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/truetime"
)

func TestAGroupsAlertStandsForAsLongAsItsViolationTrulyDoes(t *testing.T) {
	for play := range truetime.Plays(54) {
		play.Core = new(truetime.Core)
		play.Perform(t, nil)
		s, newest := newScene(t), play.RulesAt(past.Latest)
		s.setRules(s.now, play.RulesAt(past.Earliest), newest)
		var held past.Period
		cleared := true
		for _, v := range play.Verdicts {
			s.see(*v)
			s.after(testConfig.Hold)
			s.after(testConfig.Hold)
			// Two versions of the rule run side by side, and late verdicts say nothing of the present.
			if past.Late(v) || play.RulesAt(past.Earliest) != newest {
				continue
			}
			if v.Status == verdict.Violated {
				held, cleared = play.ViolationAt(v.From), cleared && v.Likelihood() == verdict.Unlikely
			}
			// An empty span only ends its group, and so does one of a leaver's last instant.
			cleared = cleared || v.Status == verdict.Clear && v.To > v.From && (!v.Ended || v.To > v.From+1)
			switch fires := len(s.violated.episodes) > 0; {
			case !fires && !cleared, !fires && v.From < held.To && play.Steady(past.Between(held.From, v.From+1)) && !v.Ended:
				play.Fail("no alert stands at %d", v.From)
			case fires && v.Status == verdict.Clear && cleared:
				play.Fail("an alert stands at %d", v.From)
			}
		}
	}
}
