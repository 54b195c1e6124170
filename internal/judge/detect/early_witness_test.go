package detect_test

import (
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/model/verdict"
)

// History takes a violation to last until its predicate's next verdict.
func TestASpanEndsACountsWitnessBeforeAllMembersHaveBegun(t *testing.T) {
	r := newRig(t, "epsilon: 5ms\nrules: [{name: r, over: all, processes: [a, b, c], at_least: 2, when: p.ch < 10}]")
	r.send("a", 0, ch(10))
	r.send("b", 0, ch(1))
	r.send("a", 80, ch(1))
	r.send("a", 100, ch(10))
	r.send("a", 400, ch(1))
	r.send("a", 420, ch(10))
	r.send("c", 600, ch(10))
	r.beat(700, "a", "b", "c")
	r.finish()
	first := slices.IndexFunc(r.verdicts, func(v *verdict.Verdict) bool { return v.Status == verdict.Violated })
	if first < 0 || first+1 == len(r.verdicts) {
		t.Fatal("the two witnesses were not reported")
	}
	if r.verdicts[first+1].Status == verdict.Violated {
		t.Error("no span covers the 300 ms between two witnesses")
	}
}
