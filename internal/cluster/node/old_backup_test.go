package node_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// outgrown returns a stopped cluster whose first node is back at a backup of its time alone.
func outgrown(t *testing.T, added int) (members []*member, saved string) {
	t.Helper()
	first := startAll(plan(t, 1, 1, ring(3)))
	m := first[0]
	m.fill(3, 1, 2)
	backup, later := m.disk().Crash(), newcomers(t, first, added)
	m.beginAdding(later)
	m.awaitShards(1)
	saved, members = m.fill(3, 3, 9), slices.Concat(first, later)
	for _, m := range members {
		m.wantsHoldings(3, saved)
	}
	stopAll(members)
	m.config.FS = backup
	return members, saved
}

// forgetPeers gives the node the command line of its time alone.
func (m *member) forgetPeers() { m.config.Peers = []string{m.config.Address} }

func TestABackupOfALoneNodeServesNothingWhileAllOthersAreDown(t *testing.T) {
	t.Parallel()
	members, saved := outgrown(t, 2)
	members[0].start()
	members[0].staysOut("may be an old copy")
	startAll(members[1:])
	members[0].awaitReady()
	members[0].wantsHoldings(3, saved)
}

// Each of its starts raises its term, which would give its log the better claim.
func TestABackupOfALoneNodeThatHasRunGivesWay(t *testing.T) {
	t.Parallel()
	for name, added := range map[string]int{"to one": 1, "to two": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			members, saved := outgrown(t, added)
			members[0].forgetPeers()
			for range 4 {
				members[0].stop()
				startAll(members[:1])
			}
			startAll(members[1:])
			await.Until(t, "it to give way", func() bool { return strings.Contains(members[0].log.String(), "discarding its copy") })
			for _, m := range slices.Backward(members) {
				m.awaitReady()
				m.wantsHoldings(3, saved)
			}
		})
	}
}

// splitSince returns a stopped cluster whose older nodes are back at backups from before the newer
// ones came, and split its shard. The parent has lost verdicts, which the child counts on from.
func splitSince(t *testing.T) (older, newer []*member) {
	t.Helper()
	return splitAndPutBack(t, startAll(plan(t, 3, 0, ring(8))))
}

func splitAndPutBack(t *testing.T, older []*member) (_, newer []*member) {
	t.Helper()
	return growAndPutBack(t, older, 3)
}

func growAndPutBack(t *testing.T, older []*member, added int) (_, newer []*member) {
	t.Helper()
	saved, backups := older[0].fill(8, 1, 2), map[*member]*vfs.Mem{}
	for _, m := range older {
		m.wantsHoldings(8, saved)
		backups[m] = m.disk().Crash()
	}
	older[0].fill(8, 3, 20)
	newer = newcomers(t, older, added)
	older[0].beginAdding(newer)
	await.Until(t, "the split", func() bool { r := older[0].roster(); return len(r.Shards) > 1 && r.Moving() == 0 })
	for _, m := range newer {
		m.roster()
	}
	stopAll(slices.Concat(older, newer))
	for _, m := range older {
		m.config.FS = backups[m]
	}
	return older, newer
}

// rerun is three events of a tower's incarnation 9, later than all others.
func rerun(i int) string {
	return strings.ReplaceAll(lines(fmt.Sprint("t", i), 21, 23), `"seq":2`, `"incarnation":9,"seq":`)
}

func TestBackupsFromEitherSideOfASplitRestore(t *testing.T) {
	t.Parallel()
	older, newer := splitSince(t)
	for _, m := range slices.Concat(newer, older) {
		m.config.TrustDisk = true // A shard may have only one copy.
	}
	m := startAll(slices.Concat(newer, older))[0]
	await.Until(t, "each predicate to be in one shard", func() bool {
		status, err := m.Status(t.Context(), 1)
		return err == nil && len(m.roster().Shards) > 1 && status.Counts.Predicates == 8
	})
	for i := range 8 {
		m.send(rerun(i))
	}
	await.Until(t, "a new violation of each predicate", func() bool {
		all, _ := m.verdicts(client.Query{})
		pairs := map[string]bool{}
		for _, v := range all {
			if len(v.Intervals) > 0 && v.Intervals[0].Incarnation == 9 {
				pairs[strings.Join(v.Processes, " ")] = true
			}
		}
		return len(pairs) == 8
	})
}

func TestNewerBackupsStayOutOfAClusterThatHasGoneOnWithoutTheirShard(t *testing.T) {
	t.Parallel()
	older, newer := splitSince(t)
	saved := startAll(older)[0].fill(8, 3, 4)
	for _, m := range newer {
		m.startDoomed()("older backups")
	}
	older[0].wantsHoldings(8, saved)
	stopAll(older)
	newer[0].startDoomed()("older backups")
	startAll(older)
	for _, m := range newer {
		m.wipe()
		m.start()
	}
	older[0].beginAdding(newer)
	await.Until(t, "the split", func() bool { r := older[0].roster(); return len(r.Shards) > 1 && r.Moving() == 0 })
	newer[0].wantsHoldings(8, saved)
}
