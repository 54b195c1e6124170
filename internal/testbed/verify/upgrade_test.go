package verify_test

import (
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/cluster/local/localtest"
	"github.com/skewmon/skewmon/internal/testbed/released"
	"github.com/skewmon/skewmon/internal/testbed/verify"
)

// On a shared machine it allows the 10 s of any other fault.
func TestUpgradeToAnotherJudgeUnderLoad(t *testing.T) {
	if testing.Short() {
		t.Skip("builds a second program")
	}
	fifth, last, this, next := released.Binary(t, released.Fifth), released.Binary(t, released.Sixth), localtest.Binary(t), localtest.NextBinary(t)
	for name, upgrade := range map[string]struct{ kind, from, to string }{
		"from the last release in turn":     {"kill-while-upgrading", last, this},
		"from the last release all at once": {"upgrade-all-at-once", last, this},
		"from the fifth in turn":            {"kill-while-upgrading", fifth, this},
		"from the fifth all at once":        {"upgrade-all-at-once", fifth, this},
		"to the next release":               {"kill-while-upgrading", this, next},
	} {
		t.Run(name, func(t *testing.T) {
			c := episodes([]verify.Fault{{Kind: upgrade.kind, Leader: true, By: 10 * second}})
			c.Binary, c.UpgradeTo = upgrade.from, upgrade.to
			result := mustRun(t, c)
			checkHeld(t, result, "P8")
			if effect := result.Faults[0].Effect; strings.Contains(effect, " 0 replicas") {
				t.Error(effect)
			}
		})
	}
}

func TestAScheduleThatWouldUpgradeNothingIsRefused(t *testing.T) {
	c := episodes([]verify.Fault{{Kind: "pause"}})
	c.Towers, c.Rate, c.UpgradeTo = 12, 100, "next"
	_, err := verify.Run(t.Context(), c)
	if err == nil || !strings.Contains(err.Error(), "no upgrade") {
		t.Errorf("got %v", err)
	}
}
