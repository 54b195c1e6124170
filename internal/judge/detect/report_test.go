package detect_test

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/detect"
)

// violating returns a rig whose a and b have clashed from 10 to 100.
func violating(t *testing.T, source string) *rig {
	t.Helper()
	r := started(t, source)
	r.send("b", 10, ch(1))
	r.beat(100, "a", "b")
	r.expectStanding(1, 0, 0)
	return r
}

func (r *rig) expectStanding(violated, lapsed, uncertain int) detect.Report {
	r.Helper()
	got := r.Report(10)
	if got.Violated != violated || got.Lapsed != lapsed || got.Uncertain != uncertain || len(got.Troubled) != violated+lapsed+uncertain {
		r.Fatalf("the report is %+v", got)
	}
	return got
}

func TestAViolationIsNotCurrentOnceAProcessIsSilent(t *testing.T) {
	r := violating(t, clash+"max_silence: 10s\n")
	r.pass(6 * time.Second)
	r.beat(6000, "b")
	if p := r.expectStanding(0, 1, 0).Troubled[0]; p.Until-p.Since != int64(90*time.Millisecond) || p.Silence < 5*time.Second {
		t.Errorf("it is listed as %+v", p)
	}
	r.beat(6000, "a")
	r.expectStanding(1, 0, 0)
	r.pass(15 * time.Second)
	if p := r.expectStanding(0, 0, 1).Troubled[0]; p.Silence < 10*time.Second {
		t.Errorf("it is listed as %+v", p)
	}
}

func TestAViolationEndsWithItsProcess(t *testing.T) {
	r := violating(t, clash)
	r.send("a", 110, ends)
	r.beat(200, "b")
	r.expectStanding(0, 0, 0)
}

func TestAViolationOfADroppedRuleIsNotListed(t *testing.T) {
	r := violating(t, clash)
	r.apply("epsilon: 5ms\nrules: [{name: other, over: pairs, processes: [x-*], when: a.ch == b.ch}]", 1000)
	r.pass(6 * time.Second)
	r.beat(6000, "b")
	r.expectStanding(0, 0, 0)
}

// No predicate is left to show that the time of the change has come.
func TestTheDoubtOfADroppedRuleIsNotListed(t *testing.T) {
	for _, changedFirst := range []bool{false, true} {
		r := violating(t, clash+"max_silence: 10s\n")
		r.send("a", 110, ends)
		r.pass(12 * time.Second)
		if changedFirst {
			r.apply(clash+"max_silence: 10s\nrefute: false\n", 13_000)
		}
		r.pass(2 * time.Second)
		r.expectStanding(0, 0, 1)
		r.apply("epsilon: 5ms\nrules: [{name: other, over: pairs, processes: [x-*], when: a.ch == b.ch}]", 16_000)
		r.pass(time.Second)
		r.expectStanding(0, 0, 1)
		r.pass(2 * time.Second)
		r.expectStanding(0, 0, 0)
	}
}

func TestAProcessThatNeverReportsIsWaitedForUntilItsRuleGoes(t *testing.T) {
	for _, rule := range []string{"over: pairs, when: a.ch == b.ch", "over: all, when: p.ch == 1"} {
		r := newRig(t, "epsilon: 5ms\nmax_silence: 10s\nrules: [{name: r, processes: [a, b], "+rule+"}]")
		r.send("a", 0, ch(1))
		for at := int64(1000); at <= 15_000; at += 1000 {
			r.pass(time.Second)
			r.beat(at, "a")
		}
		if got := r.Report(10); got.Stalled != 1 || len(got.Waits) != 1 || got.Waits[0].Process != "b" || !got.Waits[0].Unseen {
			t.Errorf("%s: the report is %+v", rule, got)
		}
		r.apply("epsilon: 5ms\nrules: [{name: other, over: pairs, processes: [x-*], when: a.ch == b.ch}]", 16_000)
		r.beat(17_000, "a")
		if got := r.Report(10); len(got.Waits) != 0 {
			t.Errorf("%s: without the rule, the report is %+v", rule, got)
		}
	}
}

func TestAnOutageStaysCurrentWhileAPatternsMemberLeaves(t *testing.T) {
	r := newRig(t, "epsilon: 5ms\nrules: [{name: r, over: all, processes: [w*], when: p.ch == 1}]")
	r.send("w1", 0, ch(1))
	r.send("w2", 0, ch(1))
	for second := int64(1); second <= 15; second++ {
		r.pass(time.Second)
		switch r.beat(second*1000, "w1"); {
		case second < 10:
			r.beat(second*1000, "w2")
		case second == 10:
			r.send("w2", second*1000, ends)
		default:
			// The search waits for unknown members, so it has yet to come to the end of w2.
			r.expectStanding(1, 0, 0)
		}
	}
}
