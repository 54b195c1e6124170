package pairs_test

import (
	"bytes"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/judge/core/pairs"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

var crowds = flag.Uint64("crowds", 70, "generated crowds to try for each property")

// forCrowds tries a property on each. An index that is soon outgrown gives every member that is slow or silent a debt.
// The third kind keeps every state that outlasts a window as it does long lists.
func forCrowds(t *testing.T, holds func(t *testing.T, c *crowd)) {
	for name, spells := range map[string]int{"debts": 8, "index": 1 << 20, "long": 60} {
		undo, undoKeys := pairs.SetGeneration(spells), func() {}
		if name == "long" {
			undoKeys = pairs.SetManyKeys(1)
		}
		t.Run(name, func(t *testing.T) {
			for seed := range *crowds {
				t.Run(fmt.Sprint(seed), func(t *testing.T) {
					t.Parallel()
					holds(t, newCrowd(seed+uint64(spells)))
				})
			}
		})
		undo()
		undoKeys()
	}
}

func (c *crowd) expectRight(t *testing.T, what string, verdicts []verdict.Verdict, large, byName bool) {
	t.Helper()
	if faults := c.auditAll(verdicts, large, byName); len(faults) > 0 {
		t.Fatalf("%s, %s, listed %t, sided %t:\n%s", what, c.name, c.listed, c.sided, strings.Join(faults, "\n"))
	}
}

// A group becomes large, and small again, as its members come and go.
func TestGroupsAgreeWithTrueTime(t *testing.T) {
	forCrowds(t, func(t *testing.T, c *crowd) {
		for _, most := range []int{64, 3} {
			config, large := core.Config{LargeGroup: most}, len(c.processes) > most
			live, _ := c.judge(t, c.rules(), config, 0)
			c.expectRight(t, fmt.Sprint("live, large over ", most), live, large, c.listed)
			c.expectRight(t, fmt.Sprint("at once, large over ", most), c.judgeAtOnce(t, c.rules(), config), large, c.listed)
		}
	})
}

func TestGraphsAgreeWithTrueTime(t *testing.T) {
	forCrowds(t, func(t *testing.T, c *crowd) {
		c.sided = false
		for _, most := range []int{64, 1} {
			live, _ := c.judge(t, c.graphRules(), core.Config{LargeGroup: most}, 0)
			c.expectRight(t, fmt.Sprint("quiet over ", most), live, false, true)
		}
	})
}

// violations lists them whatever their order.
func violations(verdicts []verdict.Verdict) (list []string) {
	for _, v := range verdicts {
		if v.Status == verdict.Violated {
			list = append(list, describe(v))
		}
	}
	slices.Sort(list)
	return list
}

// A graph searches every edge in every window, and this condition leaves nothing to hash.
func TestAGroupFindsWhatASearchOfAllPairsFinds(t *testing.T) {
	forCrowds(t, func(t *testing.T, c *crowd) {
		c = newVagueCrowd(c.seed, pick(c.random, 0, 3*ms, 30*ms))
		c.sided, c.listed = false, true
		indexed := c.rules()
		c.when = "(" + c.when + ") || false"
		want := violations(c.judgeAtOnce(t, c.graphRules(), core.Config{}))
		for _, most := range []int{64, 1} {
			verdicts, _ := c.judge(t, indexed, core.Config{LargeGroup: most}, 0)
			if got := violations(verdicts); !slices.Equal(got, want) {
				t.Fatalf("large over %d, the group alone has %q\nand lacks %q", most, coretest.Without(got, want), coretest.Without(want, got))
			}
		}
	})
}

func TestCoresCachesAndRestoresChangeNothing(t *testing.T) {
	forCrowds(t, func(t *testing.T, c *crowd) {
		c = newVagueCrowd(c.seed, pick(c.random, 0, 3*ms, 30*ms))
		source, most := pick(c.random, c.rules(), c.rules(), c.graphRules()), pick(c.random, 1, 3, 64)
		want, wantState := c.judge(t, source, core.Config{LargeGroup: most, Keep: time.Hour}, 0)
		got, gotState := c.judge(t, source, core.Config{LargeGroup: most, Keep: -1, Cores: 3}, len(c.arrivals)/12+1)
		for i := range min(len(want), len(got)) {
			if coretest.Spell(want[i]) != coretest.Spell(got[i]) {
				t.Fatalf("verdict %d is %s, and not %s", i, coretest.Spell(got[i]), coretest.Spell(want[i]))
			}
		}
		if len(want) != len(got) || !bytes.Equal(wantState, gotState) {
			t.Fatalf("%d verdicts and not %d, or the checkpoints differ", len(got), len(want))
		}
	})
}
