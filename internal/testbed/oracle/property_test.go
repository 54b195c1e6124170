package oracle_test

import (
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
	"github.com/skewmon/skewmon/internal/testbed/oracle"
)

func TestMain(m *testing.M) { coretest.Main(m, 6, 1) }

// rareWorlds are those that the judge's own packages do not play.
var rareWorlds = []coretest.World{
	{Name: "ends-churn", Features: oracle.Features{Processes: 3, Actions: 200, Restarts: true, Ends: true, Churn: true, Wide: true}},
	{Name: "change-tomorrow", Features: oracle.Features{Change: oracle.Tomorrow, Unsteady: true, Wide: true, Bounds: oracle.Mixed}},
	{Name: "change-midway", Features: oracle.Features{Change: oracle.Midway, Wide: true}},
	{Name: "change-midway-measured", Features: oracle.Features{Change: oracle.Midway, Wide: true, Bounds: oracle.Measured}},
	{Name: "long-wide", Features: oracle.Features{Actions: 2500, Processes: 4, Wide: true, Bounds: oracle.Measured, Restarts: true}},
	{Name: "bad-ends", Features: oracle.Features{BadClock: true, Bounds: oracle.Measured, Restarts: true, Ends: true, Wide: true}},
	{Name: "bad-slow-outage", Features: oracle.Features{BadClock: true, Slow: true, Bounds: oracle.Measured, Outage: true, Restarts: true, Wide: true}},
	{Name: "frozen-slow", Features: oracle.Features{Processes: 3, Actions: 240, BadClock: true, Frozen: true, Slow: true, Bounds: oracle.Measured, Wide: true}},
	{Name: "slews-slow", Features: oracle.Features{Processes: 3, Actions: 300, BadClock: true, Fault: oracle.Slews, Slow: true, Bounds: oracle.Measured, Wide: true}},
	{Name: "reported-step-change", Features: oracle.Features{BadClock: true, Fault: oracle.Reports, Change: oracle.Tomorrow, Wide: true}},
	{Name: "offside-untimed", Features: oracle.Features{BadClock: true, Fault: oracle.Offside, Untimed: true, Wide: true}},
	{Name: "offside-dragged", Features: oracle.Features{BadClock: true, Fault: oracle.Offside, Untimed: true, Dragged: true, Wide: true}},
	{Name: "coarse-measured", Features: oracle.Features{Coarse: true, Bounds: oracle.Measured, Wide: true}},
	{Name: "group-ends", Features: oracle.Features{Processes: 18, Actions: 300, Bounds: oracle.Mixed, Restarts: true, Ends: true, Lists: true}},
	{Name: "links-errors", Features: oracle.Features{Bounds: oracle.Mixed, Restarts: true, Errors: true, Links: true}},
}

func TestRareWorldsAgreeWithTheOracle(t *testing.T) { coretest.ForAll(t, rareWorlds, coretest.Agrees) }

func TestCountsAndStretchesOfRareWorldsAgreeWithTheOracle(t *testing.T) {
	// The rest are too large to try every part of a group.
	small := slices.DeleteFunc(slices.Clone(rareWorlds), func(w coretest.World) bool { return w.Actions > 300 || !w.Wide })
	coretest.ForAll(t, small, func(t *testing.T, x *oracle.Execution, d coretest.Delivery) ([]oracle.Finding, []verdict.Verdict) {
		if d.Seed%3 > 0 {
			d.Count = oracle.DrawCount(d.Seed, x.Processes)
		}
		if d.Seed%3 < 2 {
			d.Lasting = &oracle.Lasting{For: []int64{0, 1, 3, 6, 9, 14, 25}[d.Seed%7] * int64(time.Millisecond), Count: d.Count}
		}
		return coretest.Agrees(t, x, d)
	})
}
