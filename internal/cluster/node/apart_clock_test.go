package node_test

import (
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// backdate makes a stopped node's folder look as if its clock had been in 1970.
func (m *member) backdate() {
	m.t.Helper()
	m.rewrite("saving", `(^|"Time":)\d+`, "${1}1")
}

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

// saveOnEarlyClocks has the nodes save events in two runs, and stops them.
func saveOnEarlyClocks(members []*member) (saved string) {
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
		for _, m := range members {
			m.backdate()
		}
	}
	return saved
}

func TestArchivesThatRanApartOnEarlyClocksLoseNothing(t *testing.T) {
	t.Parallel()
	older, newer := splitSinceBirth(t, 2)
	saveOnEarlyClocks(older)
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

func TestSnapshotsThatRanApartOnEarlyClocksLoseNothing(t *testing.T) {
	t.Parallel()
	older, newer := splitSinceBirth(t, 1)
	for _, m := range slices.Concat(newer, older) {
		m.config.TrustDisk = true // The snapshots are of different moments.
	}
	saved := saveOnEarlyClocks(older)
	turnsAway(older, newer)
	older[0].wantsHoldings(8, saved)
}

func TestAnEarlierReleasesBackupsThatRanApartOnEarlyClocksLoseNothing(t *testing.T) {
	t.Parallel()
	older := startAll(plan(t, 3, 0, ring(8)))
	older[0].fill(8, 1, 2)
	stopAll(older)
	var backups []*vfs.Mem
	for _, m := range older {
		m.lose("saving")
		backups = append(backups, m.disk().Crash())
	}
	_, newer := splitAndPutBack(t, startAll(older))
	for i, m := range older {
		m.config.FS = backups[i]
		m.lose("saving")
	}
	saved := saveOnEarlyClocks(older)
	for _, m := range slices.Concat(newer, older) {
		m.config.TrustDisk = true
	}
	turnsAway(older, newer)
	older[0].wantsHoldings(8, saved)
}
