package node_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cluster/node"
)

// movedSinceMidway returns a stopped cluster whose first holders are back at backups from while some of them were being drained.
func movedSinceMidway(t *testing.T, drained int) (first, spares []*member) {
	t.Helper()
	members := startAll(plan(t, 3+drained, 1, ring(8)))
	first = holders(members, 0)
	spares = slices.DeleteFunc(slices.Clone(members), func(m *member) bool { return slices.Contains(first, m) })
	stopAll(spares)
	for _, m := range first[:drained] {
		m.must(m.request("POST", node.ClusterPath, fmt.Sprintf(`{"drain":%q}`, m.config.Address)))
	}
	for _, m := range first {
		m.roster()
	}
	putBack := backUp(first)
	for _, m := range spares {
		m.start()
	}
	await.Until(t, "the move", func() bool { return new(spares[0].roster()).Moving() == 0 })
	stopAll(first[:drained])
	staying := slices.Concat(spares, first[drained:])
	for range 3 {
		stopAll(staying)
		startAll(staying)
	}
	stopAll(staying)
	putBack()
	return first, spares
}

func TestBackupsFromTheMiddleOfAMoveThatRanApartLoseNothing(t *testing.T) {
	t.Parallel()
	for name, drained := range map[string]int{"of one replica": 1, "of two": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			first, spares := movedSinceMidway(t, drained)
			runsApartAndLosesNothing(first, spares, drained)
		})
	}
}

func TestBackupsFromTheMiddleOfAMoveThatStillRunApartLoseNothing(t *testing.T) {
	t.Parallel()
	first, spares := movedSinceMidway(t, 2)
	saved := startAll(first)[0].fill(8, 3, 6)
	turnsAway(nil, spares)
	first[2].wantsHoldings(8, saved)
}

func TestANewcomerFromTheMiddleOfAMoveGivesWayToBackupsThatStillRun(t *testing.T) {
	t.Parallel()
	first, spares := movedSinceMidway(t, 1)
	saved := startAll(first)[0].fill(8, 3, 6)
	for _, m := range slices.Concat(startAll(spares), first[1:]) {
		m.wantsHoldings(8, saved)
	}
}
