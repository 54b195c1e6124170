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
