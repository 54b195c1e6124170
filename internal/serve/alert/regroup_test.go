package alert

import (
	"fmt"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/serve/api"
)

func waitingFor(w api.Wait) *api.Status {
	status := shown(nil)
	status.Waiting = []api.Wait{w}
	return status
}

func TestAViolationOutlastsItsGroupUntilTheRuleIsClearOrGone(t *testing.T) {
	between := func(from, to int64, v verdict.Verdict) verdict.Verdict {
		v.From, v.To = from, to
		return v
	}
	changes := map[string]func(*scene){
		"ends in doubt": func(s *scene) { s.see(ended(between(11, 20, group(verdict.Uncertain, "w1", "w2")))) },
		"ends violated": func(s *scene) { s.see(ended(between(20, 20, group(verdict.Clear, "w1", "w2")))) },
		"is replaced":   func(s *scene) { s.setRules(s.now, allOf("w1", "w2", "w3")) },
		"ends unread": func(s *scene) {
			s.resume(true)
			s.poll(shown(nil), false, s.now.Add(time.Millisecond))
		},
	}
	next := api.PredicateStatus{Rule: "all", Processes: []string{"w1", "w2", "w3"}}
	doubts := map[string]*api.Status{"uncertain": shown(nil, next), "waiting": waitingFor(api.Wait{Process: "w3"}), "stale": {Stale: []int{1}}}
	outcomes := map[string]func(*scene){
		"clear":   func(s *scene) { s.see(between(30, 40, group(verdict.Clear, next.Processes...))) },
		"dropped": func(s *scene) { s.setRules(s.now, twoEdges) },
		"empty": func(s *scene) {
			s.setRules(s.now, &rules.Set{Rules: []rules.Rule{allWebs.Rules[0], {Name: "other", Over: rules.All, Processes: []string{"w1"}}}})
			s.see(ended(between(20, 30, group(verdict.Uncertain, "w1", "w2"))))
			s.poll(waitingFor(api.Wait{Process: "w1", Ended: true}), false, s.now)
		},
	}
	for changed, change := range changes {
		for doubted, doubt := range doubts {
			for outcome, settle := range outcomes {
				t.Run(fmt.Sprint(changed, ", ", doubted, ", ", outcome), func(t *testing.T) {
					s := newScene(t)
					s.setRules(s.now, allWebs)
					s.see(between(10, 10, group(verdict.Violated, "w1", "w2")))
					s.after(0)
					change(s)
					// An earlier group's news is no news of the violation.
					s.see(ended(between(1, 10, group(verdict.Clear, "w1"))))
					for range 2 {
						s.poll(doubt, false, s.now)
						s.expect(10 * time.Minute)
						set := s.scope[0].set
						s.failover()
						s.setRules(s.now, set)
						s.expect(time.Minute)
					}
					s.poll(doubt, false, s.now)
					settle(s)
					s.expect(testConfig.Hold - time.Second)
					s.expect(time.Second, "resolved: all is violated by w1, w2: 0 proven, 1 possible")
				})
			}
		}
	}
}
