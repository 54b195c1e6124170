package shard

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/released"
)

// lastAfterChange returns the last verdict, if the sixth release changes a violated rule after its last checkpoint.
func lastAfterChange(t *testing.T, before, after string) (last verdict.Verdict) {
	s := newBacklogStory(t, "1h", before)
	s.set("a", 1)
	s.set("b", 1)
	s.pass(2 * time.Second)
	checkpoint := len(s.acts)
	s.rules(t, 2, "{epsilon: 1ms, max_silence: 1h, rules: ["+after+"]}", s.now)
	s.pass(3 * time.Second)
	killed := len(s.acts)
	s.pass(8 * time.Second)
	violations := 0
	note := func(v *verdict.Verdict) {
		if last = *v.Clone(); violated(v) {
			violations++
		}
	}
	if s.lead(s.onRelease(t, released.Sixth, checkpoint, killed, note), killed, note); violations > 2 {
		t.Errorf("one violation under two versions is reported %d times", violations)
	}
	return last
}

func TestAViolationStandsThroughAChangeOfItsRuleJustBeforeAnUpgrade(t *testing.T) {
	t.Parallel()
	for _, form := range []string{"{name: r, over: pairs, processes: [a, b], ", "{name: r, over: pairs, processes: [a, b], for: 300ms, "} {
		if last := lastAfterChange(t, form+"when: a.channel == b.channel}", form+"when: a.channel > 0 && b.channel > 0}"); !violated(&last) {
			t.Errorf("%s: the last verdict is %v, and ended is %t", form, last.Status, last.Ended)
		}
	}
}

func TestAViolationStandsThroughAReorderingOfItsGroupJustBeforeAnUpgrade(t *testing.T) {
	t.Parallel()
	bug := knownbug.Open(t, "upgrade-ends-reordered-group")
	const rule = "{name: r, over: all, when: p.channel > 0, processes: "
	if last := lastAfterChange(t, rule+"[a, b]}", rule+"[b, a]}"); !violated(&last) {
		bug.Shows("the last verdict is %v of %v, and ended is %t", last.Status, last.Processes, last.Ended)
	}
}
