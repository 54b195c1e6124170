package alert

import (
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/serve/api"
)

func TestAViolationThatPagesNobodyDoesNotEndADoubt(t *testing.T) {
	for _, provenOnly := range []bool{true, false} {
		s, config := newScene(t), testConfig
		config.ProvenOnly = provenOnly
		s.tracker = newTracker(&config)
		for second := range int64(60) {
			gap, glimpse := pair("r", verdict.Uncertain, 1), pair("r", verdict.Violated, 1)
			gap.Reason, gap.From, gap.To = verdict.Gap, second*1e9, (second+1)*1e9
			glimpse.From, glimpse.Estimated = gap.To, !provenOnly
			s.see(gap, glimpse)
		}
		if sent := s.after(0); !slices.Contains(sent, "firing: r is uncertain (gap) for t1, t2") {
			t.Errorf("with ProvenOnly %v it sent %q", provenOnly, sent)
		}
	}
}

func TestALateViolationFiresUntilItsPredicateIsClear(t *testing.T) {
	listed := api.PredicateStatus{Rule: "all", Processes: []string{"w1", "w2"}}
	for _, status := range []*api.Status{shown(nil, listed), shown([]api.PredicateStatus{listed})} {
		for failoverAt := range 3 {
			s, late := newScene(t), group(verdict.Violated, "w1", "w2")
			late.Rule = "all/via/w2"
			s.setRules(s.now, allWebs)
			s.see(late)
			s.after(0)
			for step := range 2 {
				if step == failoverAt {
					s.failover()
					s.resume(false)
					s.expect(time.Second)
				}
				s.poll(status, false, s.now)
				s.expect(10 * time.Minute)
			}
			s.see(group(verdict.Clear, "w1", "w2"))
			s.expect(testConfig.Hold, "resolved: all is violated by w1, w2: 0 proven, 1 possible")
		}
	}
}
