package explain

import (
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/model/verdict"
)

func TestLostTimeIsBlamedOnNoProcess(t *testing.T) {
	m := newMonitor(t, []byte(sameState), script(`a 0 "state":{"x":1}`, `b 0 "state":{"x":2}`, "a 60", "b 60"))
	name := &verdict.Predicate{Rule: verdict.LostRule(1, 4), Processes: []string{verdict.Anything}}
	m.verdicts = append(m.verdicts, &verdict.Verdict{Predicate: name, Status: verdict.Uncertain, Reason: verdict.Gap, To: 1e6, Ended: true, Message: "of a restore"})
	if e := m.explain(t, len(m.verdicts)-1); len(e.Lanes) > 0 || len(e.Notes) != 1 || !strings.Contains(e.Why, "any rule or process") || !strings.Contains(e.Why, "of a restore") {
		t.Errorf("it has the lanes %v, and says %q and %q", e.Lanes, e.Why, e.Notes)
	}
}
