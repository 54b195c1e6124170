package detect_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/past"
)

func TestRelaysAreKeptWhileACountGoesOnWithoutAMember(t *testing.T) {
	r := groupRig(t, "processes: [a, b], at_least: 2")
	r.send("a", 0, ch(0))
	r.send("b", 0, ch(0))
	r.send("a", 9000)
	r.pass(7 * time.Second)
	if r.Horizon() > t0 {
		t.Error("the relays of the time that was passed may expire")
	}
}

func TestMembersThatReturnInTurnDelayNoCount(t *testing.T) {
	r := groupRig(t, "processes: ['*'], at_least: 2")
	for _, process := range []string{"a", "b", "c0", "c1", "c2", "c3"} {
		r.post(process, 0, ch(0))
	}
	for at := int64(500); at <= 19_000; at += 500 {
		for _, process := range []string{"a", "b"} {
			r.post(process, at, ch(min(at/8000, 1)))
		}
		for i := int64(0); i < 4 && at >= 9000+4000*i; i++ {
			r.post(fmt.Sprint("c", i), at-40-10*i)
		}
		r.pass(500 * time.Millisecond)
	}
	if !strings.Contains(r.transcript(), "r proven 8000") {
		t.Error("the violation of a and b is not reported after 11 s")
	}
}

func TestAStretchThatAPausedMemberKeptUpIsNotClear(t *testing.T) {
	r := groupRig(t, "processes: [a, b], at_least: 1, for: 10s")
	r.post("a", 0, ch(0))
	r.post("b", 0, ch(1))
	r.post("a", 6000, ch(1))
	r.post("a", 7000)
	r.pass(7 * time.Second)
	r.send("b", 12_000, ch(0))
	r.send("a", 8000, ch(0))
	r.beat(13_000, "a", "b")
	r.pass(7 * time.Second)
	if got := r.transcript(); strings.Contains(got, "r clear 6000") || !strings.Contains(got, "r/via/b proven 0 b/1") {
		t.Errorf("the condition held for 12 s:\n%s", got)
	}
}

func TestAViolationThatOutlastsASilenceIsReportedFromItsStart(t *testing.T) {
	r := groupRig(t, "processes: [a, b], at_least: 2")
	r.post("a", 0, ch(1))
	r.post("b", 0, ch(0))
	r.post("a", 8000)
	r.pass(7 * time.Second)
	r.post("b", 1000, ch(1))
	r.beat(9000, "a", "b")
	r.pass(7 * time.Second)
	r.expectAmong("r proven 8000 a/1 b/2")
	if got := past.Extent(r.verdicts[len(r.verdicts)-1]); got.From != t0+1000*ms || len(r.certainties()) != 1 {
		t.Errorf("readers have it from %d ms:\n%s", (got.From-t0)/ms, r.transcript())
	}
	if got := r.Report(1).Troubled[0].Since; got != t0+1000*ms {
		t.Errorf("the status has it from %d ms", (got-t0)/ms)
	}
}

func TestALateWitnessIsReportedForAGroupThatHasSinceChanged(t *testing.T) {
	r := groupRig(t, anyTwoOfThree)
	r.post("a", 0, ch(1))
	r.post("b", 0, ch(0))
	r.post("c", 0, ch(0))
	r.beat(7000, "a", "c")
	r.config.Rules = groupRig(t, "processes: [a, b], at_least: 2").config.Rules
	r.SetRules(r.config.Rules, t0+7500*ms)
	r.beat(8000, "a", "c")
	r.pass(7 * time.Second)
	r.post("b", 1000, ch(1))
	r.beat(9000, "a", "b", "c")
	r.pass(7 * time.Second)
	r.expectAmong("r/via/b proven 1000 a/1 b/2")
}

func TestALateWitnessIsReportedOnBothSidesOfAChangeThatKeepsTheMembers(t *testing.T) {
	forms := []string{"processes: ['?'], at_least: 2", "processes: [a, b], at_least: 2"}
	for i, form := range forms {
		r := groupRig(t, form)
		r.post("a", 0, ch(1))
		r.post("b", 0, ch(0))
		r.beat(7000, "a")
		r.config.Rules = groupRig(t, forms[1-i]).config.Rules
		r.SetRules(r.config.Rules, t0+7500*ms)
		r.beat(12_000, "a")
		r.pass(7 * time.Second)
		r.post("b", 1000, ch(1))
		r.post("b", 9000, ch(0))
		r.beat(13_000, "a", "b")
		r.pass(12 * time.Second)
		if got := r.transcript(); !strings.Contains(got, " proven 1000 a/1 b/2") || !strings.Contains(got, " proven 7500 a/1 b/2") {
			t.Errorf("from %s:\n%s", form, got)
		}
	}
}

func TestALateWitnessIsReportedAgainAfterASkewWindow(t *testing.T) {
	r := groupRig(t, "processes: [a, b], at_least: 2")
	r.send("a", 0, ch(1), offBy(0))
	r.send("b", 0, ch(0), offBy(0))
	r.send("a", 5000)
	r.send("a", 5120, offBy(20))
	r.send("a", 5500, offBy(0))
	r.send("a", 12_000)
	r.pass(7 * time.Second)
	r.send("b", 4000, ch(1))
	r.send("b", 9000, ch(0))
	r.beat(13_000, "a", "b")
	r.pass(7 * time.Second)
	r.expectAmong("r/via/b proven 4000 a/1 b/2")
	r.expectAmong("r/via/b proven 5500 a/1 b/2")
}

func TestAStandingWitnessIsNotRepeatedWhenAStrangerIsForgotten(t *testing.T) {
	r := groupRig(t, "processes: ['?'], size: 2, at_least: 2")
	r.send("stranger", 0, ch(0))
	r.send("stranger", 10, ends)
	r.send("a", 100, ch(1))
	r.send("b", 100, ch(1))
	r.beat(3000, "a", "b")
	r.pass(3 * time.Second)
	r.expectForgotten(time.Second, "stranger")
	r.beat(4000, "a", "b")
	r.expect("r proven 100 a/1 b/1")
}

func TestADeadMemberOfTheOldRuleHoldsUpNoViolationOfTheNew(t *testing.T) {
	r := groupRig(t, "processes: ['?'], at_least: 3")
	r.post("a", 0, ch(0))
	r.config.Rules = groupRig(t, "processes: ['?'], at_least: 2").config.Rules
	r.SetRules(r.config.Rules, t0+500*ms)
	r.post("b", 1000, ch(1))
	r.post("c", 1000, ch(1))
	for at := int64(1500); at <= 10_000; at += 500 {
		r.beat(at, "b", "c")
		r.pass(500 * time.Millisecond)
	}
	r.expectAmong("r proven 1000 b/1 c/1")
}
