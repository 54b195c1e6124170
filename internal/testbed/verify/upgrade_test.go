package verify_test

import (
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/cluster/local/localtest"
	"github.com/skewmon/skewmon/internal/testbed/verify"
)

// On a shared machine it allows the 10 s of any other fault.
func TestUpgradeToAnotherJudgeUnderLoad(t *testing.T) {
	if testing.Short() {
		t.Skip("builds a second program")
	}
	for _, kind := range []string{"kill-while-upgrading", "upgrade-all-at-once"} {
		t.Run(kind, func(t *testing.T) {
			c := episodes([]verify.Fault{{Kind: kind, Leader: true, By: 10 * second}})
			c.UpgradeTo = localtest.NextBinary(t)
			if effect := mustHold(t, c, "P8").Faults[0].Effect; strings.Contains(effect, " 0 replicas") {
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
