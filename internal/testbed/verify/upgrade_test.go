package verify_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/cluster/local/localtest"
	"github.com/skewmon/skewmon/internal/testbed/released"
	"github.com/skewmon/skewmon/internal/testbed/verify"
)

// On a shared machine it allows the 10 s of any other fault.
func TestUpgradeToAnotherJudgeUnderLoad(t *testing.T) {
	if testing.Short() {
		t.Skip("builds a second program")
	}
	last, this, next := released.Binary(t, released.Fifth), localtest.Binary(t), localtest.NextBinary(t)
	for name, upgrade := range map[string]struct{ kind, from, to string }{
		"from the last release in turn":     {"kill-while-upgrading", last, this},
		"from the last release all at once": {"upgrade-all-at-once", last, this},
		"to the next release":               {"kill-while-upgrading", this, next},
	} {
		t.Run(name, func(t *testing.T) {
			c := episodes([]verify.Fault{{Kind: upgrade.kind, Leader: true, By: 10 * second}})
			c.Binary, c.UpgradeTo = upgrade.from, upgrade.to
			// The known bug must not cut the run short.
			c.KeepGoing = upgrade.from == last
			result := mustRun(t, c)
			var repeats []string
			if upgrade.from == last {
				repeats = takeHandoverRepeats(result)
			}
			checkHeld(t, result, "P8")
			if effect := result.Faults[0].Effect; strings.Contains(effect, " 0 replicas") {
				t.Error(effect)
			}
			if len(repeats) > 0 && !t.Failed() {
				knownbug.Sometimes(t, "handover-repeats").Shows("%q", repeats)
			}
		})
	}
}

// takeHandoverRepeats takes that one finding out of a result, unless its promise has other breaches too.
func takeHandoverRepeats(result *verify.Result) []string {
	other := func(evidence string) bool { return !strings.Contains(evidence, "reported again at a handover") }
	for i, p := range result.Promises {
		if p.Broken > 0 && p.Broken == int64(len(p.Evidence)) && !slices.ContainsFunc(p.Evidence, other) {
			result.Promises[i].Broken = 0
			return p.Evidence
		}
	}
	return nil
}

func TestAScheduleThatWouldUpgradeNothingIsRefused(t *testing.T) {
	c := episodes([]verify.Fault{{Kind: "pause"}})
	c.Towers, c.Rate, c.UpgradeTo = 12, 100, "next"
	_, err := verify.Run(t.Context(), c)
	if err == nil || !strings.Contains(err.Error(), "no upgrade") {
		t.Errorf("got %v", err)
	}
}
