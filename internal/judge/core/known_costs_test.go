package core_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

// These go by the work that the judge counts, and so not by the speed of the machine.

func TestAViolatedAllRuleKeepsUpWithItsMembers(t *testing.T) {
	t.Parallel()
	const members, every, lasts = 50, 667, 40 * time.Millisecond
	bug := knownbug.Open(t, "violated-all-rule-falls-behind")
	r := coretest.NewRig(t, ruleOf("", fmt.Sprintf("over: all, processes: ['t-*'], size: %d, when: p.ch > 0", members)), core.Config{})
	r.Alone()
	for i := range int64(members) {
		r.Put(burst(fmt.Sprint("t-", i), new(uint64), i*every/members, every, lasts.Microseconds()/every, func(n int64) int64 { return 1 + n%2 }))
	}
	if len(r.Finish()) == 0 {
		t.Fatal("there is no verdict")
	}
	if r.Spent() > lasts {
		bug.Shows("%v of events take %v, and make %d verdicts", lasts, r.Spent(), len(r.Verdicts))
	}
}

// Each step follows a tick, so none is spare time. The log waits for them.
func TestAllRulesTogetherLeaveTheLogSomeTime(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes seconds of work")
	}
	t.Parallel()
	const rules, round = 40, 10 * time.Millisecond
	bug := knownbug.Open(t, "costly-rules-stop-saving")
	items := strings.TrimSuffix(strings.Repeat("0, ", 50), ", ")
	source := "epsilon: 5ms\nrules:\n"
	for i := range rules {
		source += fmt.Sprintf("  - {name: r%d, processes: [a, b], over: pairs, when: '[%s].exists(x, [%[2]s].exists(y, x + y + a.ch + b.ch == %d))'}\n", i, items, 6+i)
	}
	r := coretest.NewRig(t, source, core.Config{})
	r.Alone()
	var a, b uint64
	play := func(from, to time.Duration) (work time.Duration) {
		before, channel := r.Spent(), func(n int64) int64 { return 1 + n%2 }
		for at := from; at < to; at += round {
			r.Put(burst("a", &a, at.Microseconds(), 1000, 10, channel), burst("b", &b, at.Microseconds(), 1000, 10, channel))
			r.Tick(round)
			r.Steps(1)
		}
		return r.Spent() - before
	}
	// That uses up the credit with which the rules begin.
	play(0, 300*time.Millisecond)
	if work := play(300*time.Millisecond, 1300*time.Millisecond); work > time.Second {
		bug.Shows("a second of the log takes %v", work)
	}
}
