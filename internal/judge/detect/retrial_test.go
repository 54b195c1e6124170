package detect_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
)

func TestAMemberWhoseBacklogEndsInLastCountsOnce(t *testing.T) {
	t.Parallel()
	r := silenced(t, everyOn2("['?'], size: 3"), "a")
	r.beat(2000, "b")
	r.pass(6 * time.Second)
	r.send("a", 50, restarted, ch(2), ends)
	r.beat(3000, "b")
	r.pass(12 * time.Second)
	if got := citedByName(r); !slices.Contains(got, "clash/via/a possible 50 a/1 b/1") || r.Running() != 1 {
		t.Errorf("%d predicates are left, and the violations are %q", r.Running(), got)
	}
}

func TestAGapIsJudgedAgainPastATimeWithNoMembers(t *testing.T) {
	t.Parallel()
	r := silenced(t, everyOn2("['?'], size: 2"), "a")
	r.send("b", 2000, ends)
	r.send("b", 2100, restarted, ch(2))
	r.beat(3000, "b")
	r.pass(6 * time.Second)
	r.send("a", 50, restarted, ch(1))
	r.send("a", 2500, ch(2))
	r.send("a", 2600, ch(1))
	r.beat(4000, "a", "b")
	r.pass(12 * time.Second)
	if got := citedByName(r); !slices.Contains(got, "clash/via/a proven 2500 a/2 b/1") {
		t.Errorf("the violations are %q", got)
	}
}

func TestMembersThatReturnTogetherShareOneSearch(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	const n = 80
	r := newRig(t, everyOn2(fmt.Sprintf("['w*'], size: %d", n)))
	var all []string
	for i := range n {
		all = append(all, fmt.Sprint("w", i))
		r.send(all[i], 0, ch(1))
	}
	r.pass(time.Second)
	for _, process := range all[1:] {
		r.GiveUp(process, 0)
	}
	r.send("w0", 20, ch(2))
	r.beat(2000, "w0")
	r.pass(6 * time.Second)
	for _, process := range all[1:] {
		r.send(process, 50, restarted, ch(2))
		r.send(process, 70, ch(1))
	}
	r.restore()
	// The search is left waiting for their later events.
	if r.pass(6 * time.Second); r.Running() != 2 {
		t.Fatalf("%d predicates are running", r.Running())
	}
	r.restore()
	r.beat(3000, all...)
	r.pass(time.Second)
	proven := 0
	for _, v := range r.verdicts {
		if v.Proven && len(v.Intervals) == n && v.From == t0+50*ms {
			proven++
		}
	}
	if proven != 1 || r.Running() != 1 {
		t.Errorf("the outage is reported %d times, and %d predicates are left", proven, r.Running())
	}
}

// c comes while the second search waits for a's backlog, and rules out what that holds.
func TestASecondSearchDoesNotGoOnWithoutAMemberThatHasCome(t *testing.T) {
	t.Parallel()
	r := silenced(t, everyOn2("['?'], size: 2"), "a")
	r.beat(500, "b")
	r.pass(6 * time.Second)
	r.send("a", 50, restarted, ch(1))
	r.pass(6 * time.Second)
	r.send("c", 60, ch(1))
	r.send("c", 200, ch(2))
	r.send("a", 100, ch(2))
	r.send("a", 250, ch(1))
	r.beat(1000, "a", "b", "c")
	r.pass(12 * time.Second)
	if got := citedByName(r); !slices.Equal(got, []string{"clash/via/a proven 200 a/2 b/1 c/2"}) {
		t.Errorf("the violations are %q", got)
	}
}

func TestALongGapIsReadBackOutOfTheRulesAccount(t *testing.T) {
	t.Parallel()
	r := silenced(t, everyOn2("[a, b]"), "a")
	const events = 100_000
	var frames event.Encoder
	for at := range int64(events) {
		if frames.Add(r.draft("b", 20+at)); at%500 == 499 {
			r.offer(frames.Cut(nil))
		}
	}
	r.settle()
	r.comeBack(50)
	r.beat(2*events, "a", "b")
	r.Tick(5 * time.Second)
	if more, err := r.Step(); !more || err != nil {
		t.Errorf("one step did it all: %v", err)
	}
	r.expectViolations("clash/via/a proven 50 a/1 b/1")
}
