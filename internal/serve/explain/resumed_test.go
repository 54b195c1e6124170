package explain

import (
	"fmt"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/model/verdict"
)

// A message reaches a early in the middle of a long state, which the trace leaves out.
func TestATraceHasTheDoubtOfTheEventsThatItLeavesOut(t *testing.T) {
	lines := []string{`a 0 "state":{"x":1}`, `b 0 "state":{"x":2}`, `c 1050 "hlc":[1050000000,0]`}
	for ms := 100; ms < 30_000; ms += 100 {
		a, b := fmt.Sprint("a ", ms), fmt.Sprint("b ", ms)
		switch ms {
		case 1000:
			a += ` "hlc":[1050000000,1],"received":[{"process":"c","seq":1,"time":1050000000,"hlc":[1050000000,0]}]`
		case 25_000:
			b += ` "state":{"x":1}`
		}
		lines = append(lines, a, b)
	}
	m := newMonitor(t, []byte(sameState), script(lines...))
	i := m.first(verdict.Violated)
	e := m.explain(t, i)
	if m.verdicts[i].Proven || !e.Reproduced || !strings.Contains(e.Why, "sign of skew") || strings.Count(e.Trace, "\n") > 12 {
		t.Errorf("%s is explained by %q, %q and\n%s", e.Verdict, e.Why, e.Notes, e.Trace)
	}
}
