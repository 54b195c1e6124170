package detect_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/model/verdict"
)

func TestAChangeThatIsWithdrawnAtTheLastMomentRepeatsNoViolation(t *testing.T) {
	forEachGroup(t, func(t *testing.T, source string) {
		for _, from := range []int64{295, 300} {
			r := started(t, source)
			r.apply(strings.Replace(source, "== 2", "== 3", 1), 300)
			r.send("a", 100, ch(2))
			r.beat(290, "a", "b")
			r.apply(source, from)
			r.beat(500, "a", "b")
			r.send("a", 600, ch(1))
			r.beat(700, "a", "b")
			r.finish()
			if slices.ContainsFunc(r.verdicts, func(v *verdict.Verdict) bool { return v.Ended && v.To < t0+700*ms }) {
				t.Errorf("withdrawn from %d, it ends the predicate", from)
			}
			slices.SortFunc(r.verdicts[1].Intervals, func(a, b verdict.Interval) int { return strings.Compare(a.Process, b.Process) })
			r.expect("clash clear 0-100", "clash proven 100 a/2 b/1", "clash clear 600-700")
		}
	})
}

func TestARestartChangesNothingOfAWithdrawnChange(t *testing.T) {
	var checkpoints [2]string
	for i := range checkpoints {
		r := started(t, everyOn2("[a, b]"))
		r.config.Rules = parse(t, unrelated)
		if r.SetRules(r.config.Rules, t0+1000*ms); i == 1 {
			r.restore()
		}
		r.apply(everyOn2("[a, b]"), 500)
		checkpoints[i] = string(r.Checkpoint(nil))
	}
	if checkpoints[0] != checkpoints[1] {
		t.Error("the replicas differ")
	}
}
