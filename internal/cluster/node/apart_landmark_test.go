package node_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/cluster/node"
	"github.com/skewmon/skewmon/internal/serve/api"
)

// savedBesideNewer returns a stopped cluster. The second of the pair was down while the first was replaced. Both were then put
// back to snapshots, and have saved events on early clocks. The newer nodes have kept their folders, with more rounds of their own.
func savedBesideNewer(t *testing.T, more int) (pair, newer []*member, saved string) {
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
	for range min(more, 4) {
		stopAll(newer)
		startTrusting(newer)
	}
	stopAll(newer)
	putBack()
	pair[0].config.TrustDisk, pair[1].config.TrustDisk = true, true
	return pair, newer, saveOnEarlyClocks(pair)
}

// The saver that starts first looks like any node that has missed a replacement.
func TestUnlistedSnapshotsLoseNothingThoughTheReplacedOneStartsLast(t *testing.T) {
	t.Parallel()
	pair, newer, saved := savedBesideNewer(t, 40)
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

// Its log is the longer and has the higher term, so the newer nodes would wait for it, and then follow it.
func TestASnapshotThatRanApartNeitherHoldsUpNorOverwritesTheNewerNodes(t *testing.T) {
	t.Parallel()
	pair, newer, _ := savedBesideNewer(t, 0)
	m := pair[1]
	m.config.TrustDisk = false
	m.start()
	theirs := startAll(newer)[0].fill(8, 3, 4)
	m.staysOut("has saved events apart from")
	m.stop()
	m.lose("shard-0")
	startAll(pair[1:])[0].wantsHoldings(8, theirs)
}

func TestASnapshotThatHasTrustedItsDiskKeepsItWhenTheNewerNodesStart(t *testing.T) {
	t.Parallel()
	pair, newer, _ := savedBesideNewer(t, 4)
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

func TestAMemberKeepsItsCopyOfAMovedShardIfThatHasSavedApart(t *testing.T) {
	t.Parallel()
	first := startAll(plan(t, 3, 2, ring(8)))
	putBack := backUp(first)
	all, left, stayed := evenOut(first)
	stopAll(all)
	kept := stayed[1].config.FS
	putBack()
	stayed[1].config.FS = kept
	left.config.TrustDisk, stayed[0].config.TrustDisk = true, true
	saveOnEarlyClocks([]*member{left, stayed[0]})
	stayed[0].wipe()
	left.log.text.Reset()
	for _, m := range all {
		m.config.TrustDisk = true
		m.start()
	}
	left.awaitLog("has moved away")
	if !strings.Contains(left.log.String(), "this copy is kept") {
		t.Error("the only copy of those events is deleted")
	}
}

// The snapshots are 100 runs old, so the roster lists neither saver.
func TestUnlistedSnapshotsOnEarlyClocksKeepACopyThoughTheNewerLogsHaveExpired(t *testing.T) {
	if testing.Short() {
		t.Skip("it fills a disk budget, which is slow under the race detector")
	}
	t.Parallel()
	bug, first := knownbug.Open(t, "saved-apart-overruled"), plan(t, 3, 2, ring(8))
	for _, m := range first {
		m.config.Disk = 2 << 20
	}
	putBack := backUp(startAll(first))
	stopAll(first)
	for _, m := range first {
		m.countRuns(100)
	}
	all, left, stayed := evenOut(startAll(first))
	savers, newer := []*member{left, stayed[0]}, []*member{stayed[1], all[3]}
	for seq := 3; seq < 100; seq++ {
		var body strings.Builder
		for i := range 8 {
			body.WriteString(bulky(fmt.Sprint("t", i), seq, seq, 15_000))
		}
		left.send(body.String())
	}
	stopInStep(all)
	// Each restart raises the term. A saver with a higher one could be elected.
	for range 6 {
		stopAll(startAll(all))
	}
	kept := stayed[1].config.FS
	putBack()
	stayed[1].config.FS = kept
	left.config.TrustDisk, stayed[0].config.TrustDisk = true, true
	saveOnEarlyClocks(savers)
	for _, m := range savers {
		m.lose("shard-0") // Only shard 1 has moved.
		m.log.text.Reset()
	}
	for _, m := range append(newer, stayed[0]) {
		m.config.TrustDisk = true
		m.start()
	}
	keeps := func(m *member) bool { return strings.Contains(m.log.String(), "has saved events apart from") }
	await.Until(t, "the saver that stays to follow or refuse", func() bool { return keeps(stayed[0]) || stayed[0].Ready(t.Context()) == nil })
	left.start()
	left.awaitLog("has moved away")
	if slices.ContainsFunc(savers, keeps) {
		return
	}
	for i := range 8 {
		next := strings.Replace(line(fmt.Sprint("t", i), 204, 0), `"seq":20`, `"incarnation":9,"seq":`, 1)
		if e := refusal(t, left.settle(left.sending(next))); e.Code != api.CodeSkipped {
			t.Fatalf("the event after those saved apart got %+v", e)
		}
	}
	bug.Shows("both copies of the events saved apart are gone")
}

func TestSnapshotsThatStillRunApartKeepTheirCopiesWhenTheNewerNodesStart(t *testing.T) {
	t.Parallel()
	pair, newer, saved := savedBesideNewer(t, 4)
	startAll(pair)
	startAll(newer)
	// The running pair may have overruled them before it heard of the move.
	if newer[0].holdings(8) != saved {
		pair[0].awaitReason("keeps its folder")
		pair[1].awaitLog("has saved events apart from")
	}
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
