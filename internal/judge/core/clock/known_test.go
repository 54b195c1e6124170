package clock_test

import (
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

// closedAfter has b take a's channel at 1000. Only a's closing event, which is saved after a wait, shows whether a still held it.
// It returns the violations' certainties before that event, and in the end.
func closedAfter(t *testing.T, at int64, wait time.Duration) (before, after []bool) {
	s := story{coretest.NewStory(t, "epsilon: 100ms\nrules: [{name: r, over: pairs, processes: [a, b], when: a.ch == b.ch}]")}
	within := func(lo, hi int64) option {
		return func(ev *event.Event) { ev.HasOffset, ev.Offset = true, event.Range{Lo: lo * ms, Hi: hi * ms} }
	}
	proven := func() (list []bool) {
		for _, v := range s.Verdicts {
			if v.Status == verdict.Violated {
				list = append(list, v.Proven)
			}
		}
		return list
	}
	s.send("a", 0, 1, within(-60, 20))
	s.send("b", 0, 2, within(-1, 1))
	s.send("a", 988, 0)
	s.send("b", 1000, 1)
	s.send("b", 2000, 0)
	s.Pass(wait)
	before = proven()
	s.send("a", at, 3, within(-1, 1))
	s.both(3000)
	s.Finish()
	return before, proven()
}

func TestAClosingEventRefutesAPairUntilThatIsDue(t *testing.T) {
	if _, got := closedAfter(t, 992, 2*time.Second); len(got) > 0 {
		t.Errorf("violations with a prompt closing event: %v", got)
	}
	if due, _ := closedAfter(t, 1500, 10*time.Second); len(due) != 1 {
		t.Errorf("the true violation has %d verdicts after 10 s", len(due))
	}
	if _, got := closedAfter(t, 992, 10*time.Second); slices.Contains(got, true) {
		t.Error("the pair that looked the same until then is proven")
	}
}

// The closing event brings a later measurement of a's clock, and no violation waits longer than 5 s for that.
func TestAClosingEventThatIsSavedAfterTheWaitLeavesAPairPossible(t *testing.T) {
	if due, got := closedAfter(t, 992, 8*time.Second); !slices.Equal(due, []bool{false}) || !slices.Equal(got, due) {
		t.Errorf("the violations are proven as in %v before that event, and as in %v after it", due, got)
	}
}
