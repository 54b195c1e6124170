package node_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cluster/node"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

func TestBackupsFromEitherSideOfAMoveRestore(t *testing.T) {
	t.Parallel()
	for late := range 4 {
		t.Run(fmt.Sprint("node ", late, " is backed up last"), func(t *testing.T) {
			first := startAll(plan(t, 3, 2, ring(4)))
			members := slices.Concat(first, newcomers(t, first, 1))
			saved, backups := first[0].fill(4, 1, 5), map[*member]*vfs.Mem{}
			for _, m := range first {
				m.wantsHoldings(4, saved)
			}
			for _, m := range members {
				backups[m] = m.disk().Crash()
			}
			first[0].change(node.Change{Add: members[3].config.Address})
			last := members[late]
			last.roster()
			held := [][]*member{holders(members, 0), holders(members, 1)}
			for _, m := range members {
				m.stop()
			}
			for shard := range held {
				// The operating system's disk would no longer have it.
				if !slices.Contains(held[shard], last) {
					last.lose(fmt.Sprint("shard-", shard))
				}
			}
			backups[last] = last.disk()
			last.start()
			for _, m := range members {
				if m != last {
					m.config.FS = backups[m]
					m.start()
				}
			}
			for _, m := range members {
				m.awaitReady()
				m.wantsHoldings(4, saved)
			}
			first[0].change(node.Change{Drain: members[3].config.Address})
			first[0].wantsHoldings(4, saved)
		})
	}
}

// The nodes that left were backed up after the moves, and all the others before.
func TestTheOneCopyInBackupsFromEitherSideOfTwoMovesRestores(t *testing.T) {
	t.Parallel()
	first := startAll(plan(t, 3, 1, ring(4)))
	later, stays := newcomers(t, first, 2), first[2]
	saved := stays.fill(4, 1, 5)
	backup := stays.disk().Crash()
	for i, m := range later {
		m.change(node.Change{Add: m.config.Address, Drain: first[i].config.Address})
		first[i].stop()
	}
	members := slices.Concat(later, first[2:])
	for _, m := range members {
		m.roster()
	}
	for _, m := range members {
		m.stop()
		m.lose("shard-0")
	}
	stays.config.FS = backup
	for _, m := range members {
		m.start()
	}
	stays.awaitReason("most members have lost their data")
	for _, m := range members {
		m.stop()
		m.config.TrustDisk = true
	}
	for _, m := range startAll(members) {
		m.wantsHoldings(4, saved)
	}
	stays.stop()
	later[0].fill(4, 6, 7)
}

// The older backups have all the voters of their time, and go on without the newcomer.
func TestALateNewcomersBackupDoesNotUndoWhatWasSavedSinceTheRestore(t *testing.T) {
	t.Parallel()
	first := startAll(plan(t, 3, 1, ring(4)))
	late, backups := newcomers(t, first, 1)[0], map[*member]*vfs.Mem{}
	first[0].fill(4, 1, 5)
	for _, m := range first {
		backups[m] = m.disk().Crash()
	}
	// Each restart of all raises the term, which would give the newcomer's log the better claim.
	first[0].change(node.Change{Add: late.config.Address, Drain: first[2].config.Address})
	members := []*member{first[0], first[1], late}
	for range 3 {
		for _, m := range members {
			m.stop()
		}
		startAll(members)
	}
	for _, m := range append(members, first[2]) {
		m.stop()
	}
	for _, m := range first {
		m.config.FS = backups[m]
	}
	saved := startAll(first)[0].fill(4, 1, 9)
	late.start()
	await.Until(t, "the newcomer's roster", func() bool { return first[0].roster().Version > 1 })
	for _, m := range members {
		m.awaitReady()
		m.wantsHoldings(4, saved)
	}
}
