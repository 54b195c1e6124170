package node_test

import (
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// The founders are restored from before a shard moved wholly to newcomers, and save events before those start.
func TestBackupsThatRanApartAcrossTheMoveOfAWholeShardLoseNothing(t *testing.T) {
	t.Parallel()
	bug := knownbug.Sometimes(t, "restored-apart")
	first, backups := startAll(plan(t, 3, 2, ring(8))), map[*member]*vfs.Mem{}
	before := first[0].fill(8, 1, 2)
	for _, m := range first {
		m.wantsHoldings(8, before)
		backups[m] = m.disk().Crash()
	}
	later := newcomers(t, first, 3)
	first[0].beginAdding(later)
	await.Until(t, "the move", func() bool { r := first[0].roster(); return len(r.Members) == 6 && r.Moving() == 0 })
	for _, m := range later {
		await.Until(t, "its roster", func() bool { r := m.roster(); return len(r.Members) == 6 && r.Moving() == 0 })
	}
	stopAll(slices.Concat(first, later))
	for _, m := range first {
		m.config.FS = backups[m]
	}
	saved := startAll(first)[0].fill(8, 3, 6)

	stopped := make(chan error, len(later))
	for _, m := range later {
		m.startReporting(stopped)
	}
	await.Until(t, "one side to give way", func() bool { return len(stopped) > 0 || len(first[0].roster().Members) == 6 })
	// What follows varies: events are gone, or the shard answers no more.
	if len(stopped) == 0 {
		bug.Shows("the founders took a roster that unseats the only replicas with what they have saved")
	}
	first[0].wantsHoldings(8, saved)
}
