package node_test

import (
	"bytes"
	"fmt"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/cluster/node"
	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// savedBesideNewer returns a stopped cluster. The second of the pair was down while the first was replaced. Both were then put
// back to snapshots, and have saved events. The newer nodes have kept their folders, with more rounds of their own.
func savedBesideNewer(t *testing.T, more, restarts int) (pair, newer []*member, saved string) {
	t.Helper()
	first := startAll(plan(t, 3, 1, ring(8)))
	pair = first[:2]
	putBack := backUp(pair)
	for seq := 3; seq < 3+more; seq++ {
		first[2].fill(8, seq, seq)
	}
	first[1].stop()
	newer = append(replaceAll(first[2:], first[:1]), first[2])
	// Each restart raises the term, which gives the newcomer's log the better claim.
	for range restarts {
		stopAll(newer)
		startTrusting(newer)
	}
	stopAll(newer)
	putBack()
	pair[0].config.TrustDisk, pair[1].config.TrustDisk = true, true
	return pair, newer, saveInTwoRuns(pair)
}

// The saver that starts first looks like any node that has missed a replacement. The newer nodes have saved nothing since.
func TestUnlistedSnapshotsLoseNothingThoughTheReplacedOneStartsLast(t *testing.T) {
	t.Parallel()
	pair, newer, saved := savedBesideNewer(t, 0, 4)
	startAll(append(newer, pair[1]))
	pair[0].start()
	for _, m := range append(newer, pair[1]) {
		m.wantsHoldings(8, saved)
	}
}

func TestTheOperatorChoosesIfBothSidesHaveSavedEvents(t *testing.T) {
	t.Parallel()
	pair, newer, saved := savedBesideNewer(t, 40, 4)
	pair[1].start()
	startAll(newer)
	pair[1].staysOut("has saved events apart from")
	pair[0].start()
	pair[0].awaitReason("keeps its folder")
	stopAll(pair)
	for _, m := range newer {
		m.stop()
		m.lose("shard-0")
	}
	startTrusting(append(newer, pair[1]))[0].wantsHoldings(8, saved)
}

// Its log has the higher term, so the newer nodes would wait for it, and then follow it.
func TestASnapshotThatRanApartNeitherHoldsUpNorOverwritesTheNewerNodes(t *testing.T) {
	t.Parallel()
	pair, newer, _ := savedBesideNewer(t, 1, 0)
	m := pair[1]
	m.config.TrustDisk = false
	m.start()
	theirs := startAll(newer)[0].fill(8, 4, 5)
	m.staysOut("stop this node, delete " + path.Join(m.config.Dir, "shard-0"))
	m.stop()
	m.lose("shard-0")
	startAll(pair[1:])[0].wantsHoldings(8, theirs)
}

func TestASnapshotThatHasTrustedItsDiskKeepsItWhenTheNewerNodesStart(t *testing.T) {
	t.Parallel()
	pair, newer, _ := savedBesideNewer(t, 4, 4)
	pair[1].start()
	pair[1].awaitReason("no leader")
	startAll(newer)
	pair[1].staysOut("has saved events apart from")
}

// evenOut adds a node to three that hold two shards. One of them leaves a shard to it, and is still a member.
func evenOut(first []*member) (all []*member, left *member, stayed []*member) {
	later := newcomers(first[0].t, first, 1)
	first[0].change(node.Change{Add: later[0].config.Address})
	all = slices.Concat(first, later)
	moved := holders(all, 0)
	if !slices.Contains(moved, later[0]) {
		moved = holders(all, 1)
	}
	left = first[slices.IndexFunc(first, func(m *member) bool { return !slices.Contains(moved, m) })]
	return all, left, slices.DeleteFunc(slices.Clone(first), func(m *member) bool { return m == left })
}

// saveApart puts two stopped founders back, and has them save events. The third keeps its newer folder.
func saveApart(putBack func(), left *member, stayed []*member) {
	kept := stayed[1].config.FS
	putBack()
	stayed[1].config.FS = kept
	left.config.TrustDisk, stayed[0].config.TrustDisk = true, true
	saveInTwoRuns([]*member{left, stayed[0]})
	left.log.text.Reset()
}

func (m *member) wantsToKeepMovedCopy() {
	m.t.Helper()
	m.awaitLog("has moved away")
	if !strings.Contains(m.log.String(), "this copy is kept") {
		m.t.Error("the only copy of those events is deleted")
	}
}

// rewindMove gives a stopped node the roster from just before the end of its last shard's move.
func (m *member) rewindMove(from, to []*member) {
	m.t.Helper()
	for _, file := range []string{"roster", "roster.spare"} {
		name := path.Join(m.config.Dir, file)
		text, _ := vfs.ReadSealed(m.config.FS, name) // A failure leaves nothing to parse.
		owner, stored, _ := bytes.Cut(text, []byte("\n"))
		r, err := placement.ParseRoster(stored)
		if err == nil {
			r.Version = 2
			seats := &r.Shards[len(r.Shards)-1]
			for _, address := range addresses(to) {
				seats.Coming = append(seats.Coming, r.ID(address))
			}
			for _, address := range addresses(from) {
				seats.Leaving = append(seats.Leaving, r.ID(address))
			}
			err = vfs.WriteFile(m.config.FS, name, vfs.Seal(slices.Concat(owner, []byte("\n"), r.Marshal())))
		}
		if err != nil {
			m.t.Fatal(err)
		}
	}
}

func TestAMemberKeepsItsCopyOfAMovedShardIfThatHasSavedApart(t *testing.T) {
	t.Parallel()
	for name, rewound := range map[string]bool{"after the move": false, "and its own shard 0 ends the move": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			first := startAll(plan(t, 3, 2, ring(8)))
			putBack := backUp(first)
			all, left, stayed := evenOut(first)
			all[3].fill(8, 3, 3)
			stopInStep(all)
			saveApart(putBack, left, stayed)
			stayed[0].wipe()
			if rewound {
				stayed[1].lose("shard-0")
				stayed[1].rewindMove([]*member{left}, all[3:])
				all[3].rewindMove([]*member{left}, all[3:])
			}
			for _, m := range all {
				m.config.TrustDisk = true
				m.start()
			}
			left.wantsToKeepMovedCopy()
		})
	}
}

// The newer nodes have nothing of their own to lose, but the only copy of those events is no longer a holder's.
func TestAShardIsNotGivenUpForACopyThatHasLeftIt(t *testing.T) {
	t.Parallel()
	first := startAll(plan(t, 3, 2, ring(8)))
	putBack := backUp(first)
	all, left, stayed := evenOut(first)
	stopAll(all)
	saveApart(putBack, left, stayed)
	stayed[0].wipe()
	startTrusting(all)
	left.wantsToKeepMovedCopy()
}

// The savers' term is the higher, unless the newer nodes have restarted more often.
func TestSnapshotsThatRanApartKeepTheirCopiesThoughTheNewerLogsHaveExpired(t *testing.T) {
	t.Parallel()
	for name, restarts := range map[string]int{"under a higher term": 0, "under a lower term": 6} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			first := startAll(planExpiring(t, 3, 2))
			putBack := backUp(first)
			all, left, stayed := evenOut(first)
			left.expire(3)
			stopInStep(all)
			for range restarts {
				stopAll(startAll(all))
			}
			saveApart(putBack, left, stayed)
			left.lose("shard-0") // Only shard 1 has moved.
			stayed[0].lose("shard-0")
			for _, m := range []*member{stayed[1], all[3], stayed[0]} {
				m.config.TrustDisk = true
				m.start()
			}
			stayed[0].staysOut("has saved events apart from")
			left.start()
			left.wantsToKeepMovedCopy()
			for i := range 8 {
				all[3].send(lines(fmt.Sprint("t", i), 63, 63))
			}
		})
	}
}

func TestSnapshotsThatStillRunApartKeepTheirCopiesWhenTheNewerNodesStart(t *testing.T) {
	t.Parallel()
	pair, newer, saved := savedBesideNewer(t, 4, 4)
	startAll(pair)
	startAll(newer)
	if got := newer[0].holdings(8); got == saved || strings.Count(got, "\n") != 8*6 {
		t.Errorf("the newer nodes have lost their own events:\n%s", got)
	}
	pair[0].awaitReason("keeps its folder")
	pair[1].awaitReason("has saved events apart from")
}

func TestANodeThatWasReplacedWhileItWasDownDeletesItsCopy(t *testing.T) {
	t.Parallel()
	first := startAll(plan(t, 3, 1, ring(8)))
	away := first[0]
	away.wantsHoldings(8, away.fill(8, 1, 2))
	away.stop()
	replaceAll(first[1:], first[:1])
	away.start()
	away.awaitLog("a shard has moved away")
}

// It hears of that while it waits for a fellow's release, and so before its replica has started.
func TestAReplacedNodeDeletesACopyThatItHasNotOpened(t *testing.T) {
	t.Parallel()
	first := startAll(plan(t, 3, 1, ring(8)))
	away := first[0]
	away.wantsHoldings(8, away.fill(8, 1, 2))
	away.stop()
	replaceAll(first[2:], first[:2])
	away.lose("release")
	away.start()
	away.awaitLog("a shard has moved away")
}
