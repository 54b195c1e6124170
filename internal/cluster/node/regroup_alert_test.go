package node_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/base/await"
)

// Alerting lets an episode resolve once its rule has no group, which no verdict shows.
func TestStatusNamesARuleWhoseGroupHasNoVerdictYet(t *testing.T) {
	t.Parallel()
	m := startAll(plan(t, 3, 2, "epsilon: 5ms\nrules: [{name: r, over: all, processes: ['w*'], for: 1h, when: p.channel > 0}]"))[0]
	grouped := func(want ...string) {
		await.Until(t, fmt.Sprint("the rules with a group to be ", want), func() bool {
			status, err := m.Status(t.Context(), 1)
			return err == nil && slices.Equal(status.Grouped, want)
		})
	}
	grouped()
	m.send(line("w1", 1, 1))
	grouped("r")
}
