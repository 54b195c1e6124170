package detect_test

import (
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/verdict"
)

func TestAFoldThatIsJudgedAgainLeavesOutTheViolationThatOutlastsIt(t *testing.T) {
	t.Parallel()
	for over, storm := range map[string][2]int64{"pairs, when: a.ch == b.ch": {25_000, 60 * ms}, "all, when: p.ch == 1": {5000, 280 * ms}} {
		r := newRig(t, "epsilon: 1ms\nrules:\n  - {name: clash, processes: [a, b], over: "+over+"}\n")
		stuck := r.stormThenStick(storm[0], storm[1])
		for at := int64(300); at < 1000; at += 50 {
			r.beat(at, "a", "b")
		}
		r.pass(2 * time.Second)
		before := len(r.verdicts)
		fold, lasting := r.verdicts[before-2], r.verdicts[before-1]
		if !fold.Folded || lasting.From >= fold.To {
			t.Fatalf("over %s: no violation outlasts a fold", over)
		}
		r.JudgeAgain([]verdict.Verdict{{Predicate: fold.Predicate, From: lasting.From - 2*storm[0], To: fold.To}})
		for at := int64(1000); at < 8000; at += 1000 {
			r.beat(at, "a", "b")
			r.pass(time.Second)
		}
		late := r.verdicts[before:]
		again := slices.ContainsFunc(late, func(v *verdict.Verdict) bool {
			return v.Status == verdict.Violated && v.Intervals[0].Seq == stuck[0] && v.Intervals[1].Seq == stuck[1]
		})
		if len(late) == 0 || again {
			t.Errorf("over %s: the gap gives %d verdicts, with the lasting violation among them (%v)", over, len(late), again)
		}
	}
}
