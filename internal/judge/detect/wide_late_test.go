package detect_test

import (
	"slices"
	"strings"
	"testing"
	"time"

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
		r := silenced(t, source, "a")
		r.beat(200, "b")
		r.pass(6 * time.Second)
		r.comeBack(50)
		r.GiveUp("a", 0)
		r.comeBack(100)
		r.send("a", 150, ch(2))
		r.beat(300, "a", "b")
		r.pass(6 * time.Second)
		// The last violation outlasts the gap.
		want := []string{"clash proven 200 a/3 b/1", "clash/via/a proven 100 a/1 b/1", "clash/via/a proven 50 a/1 b/1"}
		if got := citedByName(r); !slices.Equal(got, want) || r.Running() != 1 {
			t.Errorf("%d predicates are left, and the violations are %q", r.Running(), got)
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

func TestAnAllRulesGapIsJudgedAgainAfterTheRuleIsGone(t *testing.T) {
	forEachGroup(t, func(t *testing.T, source string) {
		r := silenced(t, source, "a")
		r.apply(unrelated, 150)
		r.beat(200, "b")
		r.pass(6 * time.Second)
		r.comeBack(50)
		r.send("a", 160, ch(2))
		r.beat(300, "a", "b")
		r.pass(6 * time.Second)
		if got := citedByName(r); !slices.Equal(got, []string{"clash/via/a proven 50 a/1 b/1"}) {
			t.Errorf("the violations are %q", got)
		}
	})
}

func TestAViolationThatNeedsTwoReturnsIsReportedOnce(t *testing.T) {
	for _, group := range []string{"[a, b, c]", "['?'], size: 3"} {
		for _, pause := range []time.Duration{0, 6 * time.Second} {
			r := silenced(t, everyOn2(group), "a", "b")
			r.send("c", 0, ch(2))
			r.beat(200, "c")
			r.pass(6 * time.Second)
			r.comeBack(50)
			r.pass(pause)
			r.send("b", 40, restarted, ch(2))
			r.beat(300, "a", "b", "c")
			r.pass(6 * time.Second)
			if got := citedByName(r); !slices.Equal(got, []string{"clash/via/b proven 50 a/1 b/1 c/1"}) {
				t.Errorf("over %s, %v apart: %q", group, pause, got)
			}
		}
	}
}

func TestAnAllRuleJudgesAllOfALateFirstRun(t *testing.T) {
	for _, group := range []string{"[a, b]", "[a, 'b*'], size: 2"} {
		r := newRig(t, everyOn2(group))
		r.send("b", 0, ch(2))
		r.GiveUp("a", 0)
		r.beat(20_000, "b")
		r.pass(6 * time.Second)
		r.send("a", 50, ch(2))
		r.send("a", 70, ch(1))
		r.beat(21_000, "a", "b")
		r.pass(6 * time.Second)
		if got := citedByName(r); len(got) != 1 || !strings.HasSuffix(got[0], "proven 50 a/1 b/1") {
			t.Errorf("over %s: %q", group, got)
		}
	}
}

// A further member can only rule a violation out, so the verdicts of the others lose none.
func TestAMemberThatIsTooLateLeavesThePossibleViolationOfTheRest(t *testing.T) {
	r := newRig(t, everyOn2("['?'], size: 2"))
	r.send("b", 0, ch(1))
	r.send("b", 50, ch(2))
	r.send("b", 70, ch(1))
	r.beat(200, "b")
	r.pass(6 * time.Second)
	r.send("a", 0, ch(2))
	r.beat(300, "a", "b")
	r.expectViolations("clash possible 50 b/2")
}
