package node_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cluster/node"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// In these nobody has run apart, so nobody may wait for a node that has left, or be stopped.

// onceRestored returns a running cluster that has saved events since all its folders were unpacked from archives.
func onceRestored(t *testing.T) (members []*member, saved string) {
	t.Helper()
	members = plan(t, 3, 1, ring(8))
	for birth := 1; birth <= 2; birth++ {
		stopAll(members)
		for _, m := range members {
			m.disk().SetBirth(int64(birth))
		}
		saved = startAll(members)[0].fill(8, birth, birth)
		for _, m := range members {
			m.wantsHoldings(8, saved)
		}
	}
	return members, saved
}

// replaceAll has newcomers take the places of some members, which are then stopped.
func replaceAll(staying, leaving []*member) (later []*member) {
	later = newcomers(staying[0].t, slices.Concat(staying, leaving), len(leaving))
	for i, m := range later {
		m.change(node.Change{Add: m.config.Address, Drain: leaving[i].config.Address})
		leaving[i].stop()
	}
	return later
}

func TestAOnceRestoredNodeRejoinsThoughItsFellowsWereReplacedMeanwhile(t *testing.T) {
	t.Parallel()
	first, saved := onceRestored(t)
	away := first[2]
	away.stop()
	away.config.Peers = addresses(append(replaceAll(first[2:], first[:2]), away))
	startAll(first[2:])[0].wantsHoldings(8, saved)
}

// replaceTwoLost has the last of three stopped nodes go on by TrustDisk, replaces the others, and gives those their old folders back.
func replaceTwoLost(first []*member) (later []*member) {
	var old []node.Config
	for i, m := range first {
		if old = append(old, m.config); i < 2 {
			m.config.FS, m.config.Dir = vfs.NewMem(2), m.t.TempDir()
		}
		m.config.TrustDisk = true
	}
	later = replaceAll(startAll(first)[2:], first[:2])
	for i, m := range first[:2] {
		m.config = old[i]
	}
	return later
}

// stopInStep stops the members once each has the last roster.
func stopInStep(members []*member) {
	for _, m := range members {
		m.roster()
	}
	stopAll(members)
}

func TestOnceRestoredNodesThatWereReplacedStopNobodyWhenTheyReturn(t *testing.T) {
	t.Parallel()
	first, saved := onceRestored(t)
	stopAll(first)
	later := replaceTwoLost(first)
	first[0].start()
	first[1].start()
	for _, m := range first[:2] {
		m.awaitReason("not a member")
	}
	later[0].wantsHoldings(8, saved)
}

// The replaced machines are silent, so it saves events in its other shard before it has given up asking them.
func TestANodeThatSavesElsewhereRejoinsThoughOneShardsFellowsWereReplaced(t *testing.T) {
	t.Parallel()
	members := startAll(plan(t, 5, 2, ring(8)))
	members[0].fill(8, 1, 2)
	staying, leaving := holders(members, 1), holders(members, 0)
	away := leaving[slices.IndexFunc(leaving, func(m *member) bool { return slices.Contains(staying, m) })]
	leaving = slices.DeleteFunc(leaving, func(m *member) bool { return m == away })
	away.holdings(8)
	away.stop()
	later := replaceAll(staying, leaving)
	for _, m := range leaving {
		listener, err := listen(m.config.Address)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = listener.Close() })
	}
	away.config.Peers = addresses(slices.Concat(staying, later))
	away.start()
	var saved string
	seq := 2
	await.Until(t, "it to be ready", func() bool {
		seq++
		saved = later[0].fill(8, seq, seq)
		return away.Ready(t.Context()) == nil
	})
	away.wantsHoldings(8, saved)
}

func TestANodeRejoinsThoughItsFellowsWereReplacedAndAllThatItHoldsHasExpired(t *testing.T) {
	t.Parallel()
	first := startAll(planExpiring(t, 3, 1))
	away := first[2]
	away.wantsHoldings(8, first[0].fill(8, 1, 2))
	away.stop()
	first[0].expire(3)
	later := replaceAll(first[2:], first[:2])
	away.config.Peers = addresses(append(later, away))
	startAll(first[2:])[0].send(lines("t0", 63, 63))
}

func TestAReplacedPairWithNothingOfItsOwnDeletesItsCopiesAndStopsNobody(t *testing.T) {
	t.Parallel()
	first := startAll(plan(t, 3, 1, ring(8)))
	saved := first[0].fill(8, 1, 2)
	for _, m := range first {
		m.wantsHoldings(8, saved)
	}
	stopAll(first)
	live := append(replaceTwoLost(first), first[2])
	stopInStep(live)
	for _, m := range slices.Concat(live, first[:2]) {
		m.start()
	}
	for _, m := range first[:2] {
		m.awaitReason("not a member")
		if strings.Contains(m.log.String(), "keeps its folder") {
			t.Errorf("%s keeps a copy that the cluster has all of", m.config.Address)
		}
	}
	live[0].wantsHoldings(8, saved)
}

// replacedWithMore returns a stopped pair, which has events that the third node lacked when it went on without them.
func replacedWithMore(t *testing.T) (pair, live []*member, saved string) {
	t.Helper()
	first := startAll(plan(t, 3, 1, ring(8)))
	first[2].wantsHoldings(8, first[0].fill(8, 1, 2))
	first[2].stop()
	first[1].wantsHoldings(8, first[0].fill(8, 3, 3))
	stopAll(first)
	live = append(replaceTwoLost(first), first[2])
	live[0].send(rerun(0))
	return first[:2], live, live[0].holdings(8)
}

func TestAReplacedPairWithEventsThatWereGivenUpKeepsThemAndStopsNobody(t *testing.T) {
	t.Parallel()
	pair, live, saved := replacedWithMore(t)
	for _, m := range pair {
		m.start()
	}
	for _, m := range pair {
		m.awaitReason("keeps its folder")
	}
	live[0].wantsHoldings(8, saved)
}

// Here the pair did save after it was replaced, so the members must not go on without those events.
func TestBackupsOfAReplacedPairThatHaveSavedTurnTheMembersAway(t *testing.T) {
	t.Parallel()
	first := startAll(plan(t, 3, 1, ring(8)))
	saved, pair := first[0].fill(8, 1, 2), first[:2]
	for _, m := range first {
		m.wantsHoldings(8, saved)
	}
	stopAll(first)
	live := append(replaceTwoLost(first), first[2])
	stopAll(live)
	saved = startTrusting(pair)[0].fill(8, 3, 4)
	stopAll(pair)
	turnsAway(pair, live)
	pair[0].wantsHoldings(8, saved)
}

// The newcomers have restarted since it did, and its fellows never answer. Only their lineage shows that it is no backup.
func TestANodeRejoinsThoughItStartsBeforeItsNewFellows(t *testing.T) {
	t.Parallel()
	first := startAll(plan(t, 3, 1, ring(8)))
	saved, away := first[0].fill(8, 1, 2), first[2]
	away.wantsHoldings(8, saved)
	away.stop()
	later := replaceAll(first[2:], first[:2])
	stopAll(later)
	away.start()
	away.awaitReason("waiting to hear from")
	startTrusting(later)
	away.awaitReady()
	away.wantsHoldings(8, saved)
}

func startTrusting(members []*member) []*member {
	for _, m := range members {
		m.config.TrustDisk = true
	}
	return startAll(members)
}
