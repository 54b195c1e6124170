package detect_test

import (
	"slices"
	"strings"
	"testing"
)

// The rule changes at 160 ms, from one that channel 2 does not violate.
func TestAProofCountsTimeBeforeAChangeOnlyIfTheNewConditionHeldThen(t *testing.T) {
	for _, form := range []string{"over: pairs, when: a.ch == 2 && b.ch == 2", "over: all, when: p.ch == 2", "over: all, at_least: 2, when: p.ch == 2"} {
		for _, before := range []int64{1, 2} {
			r := newRig(t, lastingRule("processes: [a, b], "+strings.ReplaceAll(form, "== 2", "== 1"), "100ms"))
			r.send("a", 100, ch(before))
			r.send("b", 100, ch(before))
			r.config.Rules = parse(r, lastingRule("processes: [a, b], "+form, "100ms"))
			r.SetRules(r.config.Rules, t0+160*ms)
			if before == 1 {
				r.send("a", 160, ch(2))
				r.send("b", 160, ch(2))
			}
			r.send("a", 230, ch(0))
			r.beat(900, "a", "b")
			if r.finish(); slices.Contains(r.certainties(), true) != (before == 2) {
				t.Errorf("%s, from channel %d:\n%s", form, before, r.transcript())
			}
		}
	}
}
