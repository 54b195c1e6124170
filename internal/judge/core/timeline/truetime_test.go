package timeline_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core/coretest"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/oracle"
)

// withFor draws a `for`, from nothing to well over epsilon.
func withFor(d coretest.Delivery) coretest.Delivery {
	d.Lasting = &oracle.Lasting{For: []int64{0, 1, 3, 6, 9, 14, 25}[d.Seed%7] * coretest.Ms, Count: d.Count}
	return d
}

// agrees asks for no proof or exact length where clocks may be in doubt. Their offsets then prove nothing, and epsilon limits nothing.
func agrees(t *testing.T, x *oracle.Execution, d coretest.Delivery) ([]oracle.Finding, []verdict.Verdict) {
	findings, verdicts := coretest.Agrees(t, x, d)
	return slices.DeleteFunc(findings, func(f oracle.Finding) bool {
		// The length of a proven stretch is checked by true time, and the oracle's chains do not skip states that are alike.
		inexact := x.BadClock || x.Slow || strings.Contains(f.Detail, "proven=true")
		return f.Kind == "proof missed" && x.BadClock || f.Kind == "too short" && inexact
	}), verdicts
}

var allWorlds = slices.Concat(coretest.GoodWorlds, coretest.BadWorlds)

func TestStretchesAgreeWithTrueTime(t *testing.T) {
	coretest.ForAll(t, allWorlds, func(t *testing.T, x *oracle.Execution, d coretest.Delivery) ([]oracle.Finding, []verdict.Verdict) {
		return agrees(t, x, withFor(d))
	})
}

// Two stretches begin apart, and a witness of the same label then continues both.
func TestStretchesThatMeetHaveOneVerdict(t *testing.T) {
	script, d := coretest.Draw(2032, oracle.Features{Lost: true})
	if findings, _ := agrees(t, script.Run(), withFor(d)); len(findings) > 0 {
		t.Error(findings)
	}
}

func TestStretchesOfCountsAgreeWithTrueTime(t *testing.T) {
	coretest.ForAll(t, coretest.CountWorlds, func(t *testing.T, x *oracle.Execution, d coretest.Delivery) ([]oracle.Finding, []verdict.Verdict) {
		return agrees(t, x, withFor(coretest.Counting(x, d)))
	})
}

func TestLateEventsClearNoStretch(t *testing.T) {
	coretest.ForAll(t, coretest.CountWorlds, func(t *testing.T, x *oracle.Execution, d coretest.Delivery) ([]oracle.Finding, []verdict.Verdict) {
		if d.Seed%2 == 0 {
			d = coretest.Counting(x, d)
		}
		d.Tick, d.Burst = time.Second, 20
		return agrees(t, x, withFor(d))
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
