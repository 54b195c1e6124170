package alert

import (
	"testing"

	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/serve/api"
)

func TestLostTimeAlertsAtOnceAndPassesAnyFilter(t *testing.T) {
	name := &verdict.Predicate{Rule: verdict.LostRule(1, 7), Processes: []string{verdict.Anything}}
	lost := verdict.Verdict{Predicate: name, Status: verdict.Uncertain, Reason: verdict.Gap, To: 1, Ended: true}
	if !(api.Filter{Rules: []string{"r"}, Processes: []string{"t1"}}).Accepts(&lost) {
		t.Error("a filter hides it")
	}
	const summary = "some time could not be judged, and it is not known for which rules or processes"
	s := newScene(t)
	s.see(lost)
	s.expect(0, "firing: "+summary)
	s.failover()
	s.expect(testConfig.Hold, "resolved: "+summary)
}
