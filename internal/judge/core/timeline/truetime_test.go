package timeline_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
	"github.com/skewmon/skewmon/internal/testbed/oracle"
)

// withFor draws a `for`, from nothing to well over epsilon.
func withFor(d coretest.Delivery) coretest.Delivery {
	d.Lasting = &oracle.Lasting{For: []int64{0, 1, 3, 6, 9, 14, 25}[d.Seed%7] * coretest.Ms, Count: d.Count}
	return d
}

var allWorlds = slices.Concat(coretest.GoodWorlds, coretest.BadWorlds)

func TestStretchesAgreeWithTrueTime(t *testing.T) {
	coretest.ForAll(t, allWorlds, func(t *testing.T, x *oracle.Execution, d coretest.Delivery) ([]oracle.Finding, []verdict.Verdict) {
		return coretest.Agrees(t, x, withFor(d))
	})
}

// Two stretches begin apart, and a witness of the same label then continues both.
func TestStretchesThatMeetHaveOneVerdict(t *testing.T) {
	script, d := coretest.Draw(2032, oracle.Features{Lost: true})
	if findings, _ := coretest.Agrees(t, script.Run(), withFor(d)); len(findings) > 0 {
		t.Error(findings)
	}
}

// The first is long enough only across states that are alike, and the second through a relay that was never saved.
func TestStretchesThatOnceSeemedTooShort(t *testing.T) {
	for seed, name := range map[uint64]string{1523: "unsteady", 1405: "everything"} {
		script, d := coretest.Draw(seed, allWorlds[slices.IndexFunc(allWorlds, func(w coretest.World) bool { return w.Name == name })].Features)
		if findings, _ := coretest.Agrees(t, script.Run(), withFor(d)); len(findings) > 0 {
			t.Error(findings)
		}
	}
}

// A near miss that lacks a relay is a stretch of its own, and lies within a proven one.
func TestADoubtWithinAStretchDoesNotEndIt(t *testing.T) {
	script, d := coretest.Draw(91, allWorlds[slices.IndexFunc(allWorlds, func(w coretest.World) bool { return w.Name == "lost-relay" })].Features)
	if findings, _ := coretest.Agrees(t, script.Run(), withFor(d)); len(findings) > 0 {
		t.Error(findings)
	}
}

func TestStretchesOfCountsAgreeWithTrueTime(t *testing.T) {
	coretest.ForAll(t, coretest.CountWorlds, func(t *testing.T, x *oracle.Execution, d coretest.Delivery) ([]oracle.Finding, []verdict.Verdict) {
		return coretest.Agrees(t, x, withFor(coretest.Counting(x, d)))
	})
}

func TestLateEventsClearNoStretch(t *testing.T) {
	coretest.ForAll(t, coretest.CountWorlds, func(t *testing.T, x *oracle.Execution, d coretest.Delivery) ([]oracle.Finding, []verdict.Verdict) {
		if d.Seed%2 == 0 {
			d = coretest.Counting(x, d)
		}
		d.Tick, d.Burst = time.Second, 20
		return coretest.Agrees(t, x, withFor(d))
	})
}

func TestBatchingChangesNoStretch(t *testing.T) {
	coretest.ForAll(t, allWorlds, func(t *testing.T, x *oracle.Execution, d coretest.Delivery) ([]oracle.Finding, []verdict.Verdict) {
		d = withFor(d)
		verdicts := d.Judge(t, x)
		return sameList(coretest.PairViolations(coretest.Delivery{Batch: 1, Lasting: d.Lasting}.Judge(t, x)), coretest.PairViolations(verdicts)), verdicts
	})
}

func TestBatchingChangesNoStretchOfACount(t *testing.T) {
	stretches := func(verdicts []verdict.Verdict) (list []string) {
		for _, v := range verdicts {
			if v.Status == verdict.Violated {
				list = append(list, fmt.Sprintf("%d proven=%t", v.From, v.Proven))
			}
		}
		return list
	}
	coretest.ForAll(t, coretest.CountWorlds, func(t *testing.T, x *oracle.Execution, d coretest.Delivery) ([]oracle.Finding, []verdict.Verdict) {
		d = withFor(coretest.Counting(x, d))
		verdicts := d.Judge(t, x)
		return sameList(stretches(coretest.Delivery{Batch: 1, Count: d.Count, Lasting: d.Lasting}.Judge(t, x)), stretches(verdicts)), verdicts
	})
}

func sameList(oneByOne, otherwise []string) []oracle.Finding {
	if slices.Equal(oneByOne, otherwise) {
		return nil
	}
	detail := fmt.Sprintf("only one by one: %q; only otherwise: %q", coretest.Without(oneByOne, otherwise), coretest.Without(otherwise, oneByOne))
	return []oracle.Finding{{Kind: "delivery matters", Detail: detail}}
}

func TestMain(m *testing.M) { coretest.Main(m, 40, 7) }
