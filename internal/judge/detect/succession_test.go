package detect_test

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func groupRule(group string) string {
	size := ""
	if strings.Contains(group, "*") {
		size = "size: 2, "
	}
	return fmt.Sprintf("{epsilon: 5ms, rules: [{name: r, over: all, processes: [%s], %swhen: p.ch == 1}]}", group, size)
}

// The first search waits for w2, which leaves at 150. The others then have the same name as in the last search.
func TestASearchThatIsBehindLosesNoTimeToALaterOne(t *testing.T) {
	for name, date := range map[string]int64{"withdrawn": 300, "applied": 400} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, groupRule("'w*'"))
			for _, process := range []string{"w0", "w1", "w2"} {
				r.send(process, 0, ch(0))
			}
			r.apply(groupRule("w0"), 300)
			r.apply(groupRule("'w[01]*'"), date)
			r.beat(600, "w0", "w1")
			r.pass(3 * time.Second)
			r.send("w2", 150, ends)
			r.pass(3 * time.Second)
			if got := r.transcript(); !strings.Contains(got, "r clear 0-150\nr clear 150-300") {
				t.Errorf("the verdicts are\n%s", got)
			}
		})
	}
}

func TestAVersionThatListsAStrangerHoldsUpNoLaterOne(t *testing.T) {
	for name, joins := range map[string]bool{"it follows one that is behind": false, "a late member revives it": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, groupRule("'w*'"))
			r.send("w0", 0, ch(0))
			r.send("w1", 0, ch(0))
			if r.apply(groupRule("typo, 'w*'"), 100); joins {
				r.beat(150, "w0", "w1")
			}
			if r.apply(groupRule("'w*'"), 200); joins {
				r.send("w2", 150, ch(0))
				r.send("w2", 160, ends)
			}
			r.send("w0", 300, ch(1))
			r.send("w1", 300, ch(1))
			r.beat(600, "w0", "w1")
			r.expectViolations("r proven 300 w0/" + map[bool]string{false: "2 w1/2", true: "3 w1/3"}[joins])
		})
	}
}
