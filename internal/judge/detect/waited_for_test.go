package detect_test

import (
	"slices"
	"testing"
	"time"
)

const allOfFour = "epsilon: 5ms\nrules:\n  - {name: down, over: all, processes: [a, b, c, d], when: p.ch == 0}\n"

func (r *rig) waitedFor() (names []string) {
	for _, w := range r.Report(10).Waits {
		names = append(names, w.Process)
	}
	slices.Sort(names)
	return names
}

func fourBegun(t *testing.T) *rig {
	r := newRig(t, allOfFour)
	for _, name := range []string{"a", "b", "c", "d"} {
		r.send(name, 0, ch(1))
		r.send(name, 100)
	}
	return r
}

func TestEachSilentMemberOfAnAllRuleIsWaitedFor(t *testing.T) {
	r := fourBegun(t)
	r.pass(3 * time.Second)
	r.beat(3100, "d")
	if got := r.waitedFor(); !slices.Equal(got, []string{"a", "b", "c"}) || r.Report(0).Stalled != 1 {
		t.Errorf("%v are waited for, by %d predicates", got, r.Report(0).Stalled)
	}
}

func TestADroppedRuleWaitsForNoMemberThatHasEnded(t *testing.T) {
	for _, lastCloses := range []bool{true, false} {
		r := fourBegun(t)
		r.Retire("a")
		r.send("b", 200, ends)
		r.send("c", 200, ends)
		want, predicates := []string{"b", "c", "d"}, 1
		if lastCloses {
			r.send("d", 200, ends)
			want, predicates = nil, 0
		}
		r.config.Rules = parse(t, "epsilon: 5ms\nrules:\n  - {name: other, over: pairs, processes: ['z-*'], when: a.ch == b.ch}\n")
		r.SetRules(r.config.Rules, t0+1000*ms)
		r.pass(10 * time.Second)
		if got := r.waitedFor(); !slices.Equal(got, want) || r.Report(0).Predicates != predicates {
			t.Errorf("%v are waited for, and %d predicates counted", got, r.Report(0).Predicates)
		}
	}
}
