package node_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
)

// expire has a ring of 8 save several budgets of 2 MiB, from a seq on.
func (m *member) expire(from int) {
	for seq := from; seq < from+60; seq++ {
		var body strings.Builder
		for i := range 8 {
			body.WriteString(bulky(fmt.Sprint("t", i), seq, seq, 15_000))
		}
		m.send(body.String())
	}
}

// planExpiring plans a cluster whose logs soon expire.
func planExpiring(t *testing.T, nodes, shards int) []*member {
	t.Helper()
	if testing.Short() {
		t.Skip("it fills a disk budget, which is slow under the race detector")
	}
	members := plan(t, nodes, shards, ring(8))
	for _, m := range members {
		m.config.DiskLimit = 2 << 20
	}
	return members
}

// oldSnapshots returns a stopped cluster, in which all have TrustDisk. The older nodes are back at snapshots from long before a split.
func oldSnapshots(t *testing.T) (older, newer []*member) {
	t.Helper()
	older = startAll(planExpiring(t, 3, 0))
	putBack := backUp(older)
	stopAll(older)
	startAll(older)[0].expire(3)
	newer = newcomers(t, older, 3)
	older[0].beginAdding(newer)
	await.Until(t, "the split", func() bool { r := older[0].roster(); return len(r.Shards) > 1 && r.Moving() == 0 })
	stopInStep(slices.Concat(older, newer))
	putBack()
	for _, m := range slices.Concat(newer, older) {
		m.config.TrustDisk = true
	}
	return older, newer
}

func TestVeryOldSnapshotsThatRanApartLoseNothing(t *testing.T) {
	t.Parallel()
	older, newer := oldSnapshots(t)
	saved := saveInTwoRuns(older)
	turnsAway(older, newer)
	older[0].wantsHoldings(8, saved)
}

func TestVeryOldSnapshotsThatHaveSavedNothingGiveWay(t *testing.T) {
	t.Parallel()
	older, newer := oldSnapshots(t)
	stopAll(startAll(older))
	restoreToNewerRoster(t, older, newer)
	for _, m := range slices.Concat(older, newer) {
		m.awaitReady()
	}
}

func TestVeryOldSnapshotsThatRanApartLoseNothingIfTheyStartInTurn(t *testing.T) {
	t.Parallel()
	older, newer := oldSnapshots(t)
	saved := saveInTwoRuns(older[:2])
	var ends []func(string)
	for _, m := range newer {
		ends = append(ends, m.startDoomed())
	}
	// The third has saved nothing, and takes the newer roster.
	logged := len(older[2].log.String())
	ends = append(ends, older[2].startDoomed())
	await.Until(t, "the third to take it", func() bool { return strings.Contains(older[2].log.String()[logged:], "shards=2") })
	for _, m := range older[:2] {
		time.Sleep(time.Second) // The last one hears of the newer roster, and asks its fellows.
		m.start()
	}
	for _, wantsEnd := range ends {
		wantsEnd("older backups")
	}
	older[0].wantsHoldings(8, saved)
}
