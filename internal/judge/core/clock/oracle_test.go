package clock_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
	"github.com/skewmon/skewmon/internal/testbed/oracle"
)

// faultyWorlds have the faults that a clock's own bounds do not show at once.
var faultyWorlds = []coretest.World{
	{Name: "unshown", Features: oracle.Features{BadClock: true}},
	{Name: "delays", Features: oracle.Features{Processes: 3, Actions: 240, BadClock: true, Delays: true, Bounds: oracle.Measured, Restarts: true, Wide: true}},
	{Name: "outage", Features: oracle.Features{BadClock: true, Bounds: oracle.Measured, Outage: true, Wide: true}},
	{Name: "slow", Features: oracle.Features{BadClock: true, Slow: true, Bounds: oracle.Measured, Wide: true}},
	{Name: "boasts", Features: oracle.Features{Fault: oracle.Boasts, Bounds: oracle.Offsets, Wide: true}},
	{Name: "denies", Features: oracle.Features{BadClock: true, Fault: oracle.Denies, Slow: true, Bounds: oracle.Measured, Wide: true}},
	{Name: "feigns", Features: oracle.Features{BadClock: true, Fault: oracle.Feigns, Bounds: oracle.Offsets, Wide: true}},
	{Name: "frozen", Features: oracle.Features{BadClock: true, Frozen: true, Bounds: oracle.Measured, Wide: true}},
	{Name: "hedges", Features: oracle.Features{BadClock: true, Fault: oracle.Hedges, Bounds: oracle.Offsets, Wide: true}},
	{Name: "leaps", Features: oracle.Features{BadClock: true, Fault: oracle.Leaps, Wide: true}},
	{Name: "offside", Features: oracle.Features{BadClock: true, Fault: oracle.Offside, Wide: true}},
	{Name: "reports", Features: oracle.Features{BadClock: true, Fault: oracle.Reports, Wide: true}},
	{Name: "slews", Features: oracle.Features{Processes: 3, Actions: 300, BadClock: true, Fault: oracle.Slews, Bounds: oracle.Measured, Wide: true}},
}

func TestFaultyClocksAgreeWithTheOracle(t *testing.T) {
	coretest.ForAll(t, faultyWorlds, coretest.Agrees)
}

func TestBatchingChangesNoViolationOnFaultyClocks(t *testing.T) {
	violations := func(verdicts []verdict.Verdict) (list []string) {
		for _, v := range verdicts {
			if v.Status == verdict.Violated && v.Rule != "busy" {
				list = append(list, fmt.Sprintf("%s [%s] proven=%t", v.Rule, oracle.Cited(v), v.Proven))
			}
		}
		slices.Sort(list)
		return list
	}
	only := func(list, other []string) []string {
		return slices.DeleteFunc(slices.Clone(list), func(s string) bool { return slices.Contains(other, s) })
	}
	coretest.ForAll(t, faultyWorlds, func(t *testing.T, x *oracle.Execution, d coretest.Delivery) ([]oracle.Finding, []verdict.Verdict) {
		verdicts := d.Judge(t, x)
		want, got := violations(coretest.Delivery{Batch: 1}.Judge(t, x)), violations(verdicts)
		if slices.Equal(want, got) {
			return nil, nil
		}
		detail := fmt.Sprintf("only one by one: %q; only otherwise: %q", only(want, got), only(got, want))
		return []oracle.Finding{{Kind: "delivery matters", Detail: detail}}, verdicts
	})
}
