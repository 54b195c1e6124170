package detect_test

import (
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/verdict"
)

// The storm's last violation begins inside a fold, and lasts for 95 ms.
func TestABriefViolationThatOutlastsItsFoldLeavesNoHole(t *testing.T) {
	t.Parallel()
	const apart, length = 25_000, 60 * ms
	r := newRig(t, "epsilon: 1ms\nrules:\n  - {name: clash, processes: [a, b], over: pairs, when: a.ch == b.ch}\n")
	r.stormThenStick(apart, length)
	r.send("a", 158, ch(2))
	r.beat(1000, "a", "b")
	r.pass(2 * time.Second)
	const moment = t0 + 157*ms
	if !slices.ContainsFunc(r.verdicts, func(v *verdict.Verdict) bool { return v.Folded }) {
		t.Fatal("there was no storm")
	}
	if !slices.ContainsFunc(r.verdicts, func(v *verdict.Verdict) bool {
		cites := len(v.Intervals) > 0 && v.Intervals[0].Seq == uint64(length/apart) && v.Intervals[1].Seq == uint64(length/apart)
		return cites || v.From <= moment && moment < v.To
	}) {
		t.Error("no verdict covers its end")
	}
}
