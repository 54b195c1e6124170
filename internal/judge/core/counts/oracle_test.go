package counts_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
	"github.com/skewmon/skewmon/internal/testbed/oracle"
)

// worlds leaves out those that are too large to try every part of a group.
func worlds() []coretest.World {
	return slices.DeleteFunc(slices.Concat(coretest.GoodWorlds, coretest.BadWorlds), func(w coretest.World) bool { return w.Actions > 300 || w.Hub })
}

func TestMain(m *testing.M) { coretest.Main(m, 8, 2) }

func counting(x *oracle.Execution, d coretest.Delivery) coretest.Delivery {
	d.Count = oracle.DrawCount(d.Seed, x.Processes)
	return d
}

func TestCountsAgreeWithTheOracle(t *testing.T) {
	coretest.ForAll(t, worlds(), func(t *testing.T, x *oracle.Execution, d coretest.Delivery) ([]oracle.Finding, []verdict.Verdict) {
		return coretest.Agrees(t, x, counting(x, d))
	})
}

func TestLateMembersLoseNothing(t *testing.T) {
	coretest.ForAll(t, worlds(), func(t *testing.T, x *oracle.Execution, d coretest.Delivery) ([]oracle.Finding, []verdict.Verdict) {
		d.Tick, d.Burst = time.Second, 20
		return coretest.Agrees(t, x, counting(x, d))
	})
}

// A large group's search tests whole sets. It may miss a proof, and nothing else.
func TestTheSearchOfLargeGroupsAgreesWithTheOracle(t *testing.T) {
	coretest.ForAll(t, worlds(), func(t *testing.T, x *oracle.Execution, d coretest.Delivery) ([]oracle.Finding, []verdict.Verdict) {
		d.Config.LargeGroup = 1
		if d.Seed%2 == 0 || !x.Wide {
			d = counting(x, d)
			d.Count.Pattern, d.Count.Sized = false, false
		}
		findings, verdicts := coretest.Agrees(t, x, d)
		return slices.DeleteFunc(findings, func(f oracle.Finding) bool {
			// The rules over pairs are large too, and may then put a member's doubt on all its pairs.
			ofPairs := d.Count == nil && !strings.HasPrefix(f.Predicate, "busy ")
			return ofPairs || f.Kind == "proof missed" && d.Count != nil
		}), verdicts
	})
}

func TestMemoryCoresAndRestoresChangeNoVerdict(t *testing.T) {
	coretest.ForAll(t, worlds(), func(t *testing.T, x *oracle.Execution, d coretest.Delivery) ([]oracle.Finding, []verdict.Verdict) {
		d = counting(x, d)
		d.Tick, d.Config.Keep = []time.Duration{0, 300 * time.Millisecond, time.Second}[d.Seed%3], time.Hour
		d.Config.LargeGroup = int(d.Seed % 2)
		want := d.Judge(t, x)
		d.Config.Keep, d.Config.Cores, d.Restore = -1, 3, len(x.Events)/16+1
		got := d.Judge(t, x)
		if !slices.EqualFunc(want, got, func(a, b verdict.Verdict) bool { return coretest.Spell(a) == coretest.Spell(b) }) {
			return []oracle.Finding{{Kind: "memory matters"}}, got
		}
		return nil, nil
	})
}
