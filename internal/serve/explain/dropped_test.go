package explain

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

// changed is a monitor whose rules are others from a time on.
type changed struct {
	*monitor
	from  int64
	later *rules.Set
}

func (c changed) RulesAt(_ context.Context, _ string, at int64) (*rules.Set, error) {
	if at >= c.from {
		return c.later, nil
	}
	return c.set, nil
}

// a and b match from 2 to 14 s, and their edge goes at 8 s.
func TestALateViolationIsExplainedOnlyUpToTheRemovalOfItsEdge(t *testing.T) {
	const dropped = int64(8 * time.Second)
	m := newMonitor(t, []byte(sameState), script(`a 0 "state":{"x":1}`, `b 0 "state":{"x":2}`, `b 2000 "state":{"x":1}`, `b 14000 "state":{"x":2}`, "a 20000", "b 20000"))
	late := m.verdicts[m.first(verdict.Violated)]
	own := &verdict.Verdict{Predicate: late.Predicate, Status: verdict.Uncertain, Reason: verdict.Relay, From: late.From, To: dropped, Ended: true}
	late.Predicate = &verdict.Predicate{Rule: "r/via/c", Processes: slices.Clone(late.Processes), Epsilon: late.Epsilon}
	m.verdicts = []*verdict.Verdict{own, late}
	e, err := Explain(t.Context(), changed{m, dropped, coretest.Parse(t, strings.Replace(sameState, "[a, b]", "[a, c]", 1))}, "1")
	if err != nil || !e.Course.Dropped || e.Course.Lasted != api.Duration(6*time.Second) {
		t.Errorf("its course is %+v: %v", e.Course, err)
	}
}
