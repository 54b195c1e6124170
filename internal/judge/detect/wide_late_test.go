package detect_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

func everyOn2(group string) string {
	return "epsilon: 5ms\nrules:\n  - {name: clash, over: all, processes: " + group + ", when: p.ch == 2}\n"
}

// forEachGroup names a and b in each way that an `all` rule can.
func forEachGroup(t *testing.T, test func(t *testing.T, source string)) {
	for _, group := range []string{"[a, b]", "['?'], size: 2", "[a, 'b*'], size: 2", "['a*', b], size: 2"} {
		t.Run(group, func(t *testing.T) {
			t.Parallel()
			test(t, everyOn2(group))
		})
	}
}

// silenced gives up on processes, a second after their events at 10 ms.
func silenced(t *testing.T, source string, processes ...string) *rig {
	r := started(t, source)
	r.beat(10, "a", "b")
	r.pass(time.Second)
	for _, process := range processes {
		r.GiveUp(process, 0)
	}
	return r
}

func TestAnAllRulesViolationInTheGapOfAMemberThatReturnsIsReported(t *testing.T) {
	forEachGroup(t, func(t *testing.T, source string) {
		bug, r := knownbug.Open(t, "all-rule-gap"), silenced(t, source, "a")
		r.beat(200, "b")
		r.pass(6 * time.Second)
		r.comeBack(50)
		r.beat(300, "a", "b")
		r.pass(6 * time.Second)
		got := citedByName(r)
		if strings.Join(got, "") == "" {
			bug.Shows("the violation at 50 is never reported")
		}
		if !slices.Equal(got, []string{"clash/via/a proven 50 a/1 b/1"}) {
			t.Errorf("the violations are %q", got)
		}
	})
}

// citedByName is violationsOf, with each violation's intervals in the order of their names.
func citedByName(r *rig) []string {
	for _, v := range r.verdicts {
		slices.SortFunc(v.Intervals, func(a, b verdict.Interval) int { return strings.Compare(a.Process, b.Process) })
	}
	return violationsOf(r)
}
