package alert

import (
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/standing"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/testbed/truetime"
)

// statusOf has the parts of a judge's report that an `all` rule's alert depends on.
func statusOf(report *standing.Report) *api.Status {
	var violated, uncertain []api.PredicateStatus
	for _, p := range report.Troubled {
		if listed := (api.PredicateStatus{Rule: p.Rule, Processes: p.Processes}); p.Status == verdict.Violated {
			violated = append(violated, listed)
		} else {
			uncertain = append(uncertain, listed)
		}
	}
	status := shown(violated, uncertain...)
	status.Grouped = report.Grouped
	for _, w := range report.Waits {
		status.Waiting = append(status.Waiting, api.Wait{Process: w.Process, NeverSeen: w.Unseen, Ended: w.Closed})
	}
	return status
}

// The hold is shorter than the rule's `for`, and than a new group's wait for its members.
func TestAShortHoldResolvesNoViolationThatTrulyGoesOn(t *testing.T) {
	config := testConfig
	config.Hold = time.Second
	for play := range truetime.Plays(108) {
		s, seen := newScene(t), 0
		s.tracker = newTracker(&config)
		play.Core = new(truetime.Core)
		var held past.Period
		play.Watch = func(now time.Time) {
			s.now = now
			s.setRules(now, play.RulesAt(now.UnixNano()))
			for ; seen < len(play.Verdicts); seen++ {
				v := play.Verdicts[seen]
				if s.see(*v); v.Status == verdict.Violated && !past.Late(v) && v.Likelihood() != verdict.Unlikely {
					held = play.ViolationAt(v.From)
				}
			}
			s.poll(statusOf(new(play.Report(listed))), false, now)
			for _, line := range s.after(0) {
				if strings.HasPrefix(line, "resolved: r is violated") && now.UnixNano() < held.To {
					play.Fail("%q was sent at %d", line, now.UnixNano())
				}
			}
		}
		if play.Perform(t, nil); len(s.violated.episodes) > 0 && len(play.RulesAt(past.Latest).Rules[0].Processes) == 0 {
			play.Fail("an alert stands, though the group has no member left")
		}
	}
}
