package node_test

import (
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/base/await"
)

// splitSinceBirth is splitSince on disks that keep times of birth. The older get the given one at the restore.
func splitSinceBirth(t *testing.T, birth int64) (older, newer []*member) {
	t.Helper()
	older = plan(t, 3, 0, ring(8))
	for _, m := range older {
		m.disk().SetBirth(1)
	}
	older, newer = splitAndPutBack(t, startAll(older))
	for _, m := range older {
		m.disk().SetBirth(birth)
	}
	return older, newer
}

// saveInTwoRuns stops the nodes afterwards.
func saveInTwoRuns(members []*member) (saved string) {
	for run := range 2 {
		startAll(members)
		for i := range 4 {
			members[0].send(rerun(4*run + i))
		}
		saved = members[0].holdings(8)
		for _, m := range members {
			m.wantsHoldings(8, saved)
		}
		stopAll(members)
	}
	return saved
}

func TestArchivesThatRanApartLoseNothing(t *testing.T) {
	t.Parallel()
	older, newer := splitSinceBirth(t, 2)
	saveInTwoRuns(older)
	saved := startAll(older)[0].holdings(8)
	stopAll(older)
	var ends []func(string)
	for _, m := range newer {
		ends = append(ends, m.startDoomed())
	}
	startAll(older)
	for _, wantsEnd := range ends {
		wantsEnd("older backups")
	}
	older[0].wantsHoldings(8, saved)
}

// Archives that have saved nothing since they were unpacked have nothing to lose.
func TestArchivesThatHaveNotRunGiveWayToASplit(t *testing.T) {
	t.Parallel()
	older, newer := splitSinceBirth(t, 2)
	for _, m := range slices.Concat(newer, older) {
		m.config.TrustDisk = true
	}
	startAll(slices.Concat(newer, older))
	await.Until(t, "the newer roster", func() bool { return len(older[0].roster().Shards) > 1 })
}

func TestSnapshotsThatRanApartLoseNothing(t *testing.T) {
	t.Parallel()
	older, newer := splitSinceBirth(t, 1)
	for _, m := range slices.Concat(newer, older) {
		m.config.TrustDisk = true // The snapshots are of different moments.
	}
	saved := saveInTwoRuns(older)
	turnsAway(older, newer)
	older[0].wantsHoldings(8, saved)
}
