package node_test

import (
	"fmt"
	"io"
	"log/slog"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/node"
	"github.com/skewmon/skewmon/internal/cluster/secure"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

func (m *member) disk() *vfs.Mem { return m.config.FS.(*vfs.Mem) }

// wipe stops the node and gives it an empty disk. However slow the test's machine, it then
// listens for long enough to be found.
func (m *member) wipe() {
	m.stop()
	m.config.FS, m.config.FoundAfter = vfs.NewMem(2), time.Hour
}

// lose deletes the files whose names in the node's folder begin with the prefix.
func (m *member) lose(prefix string) {
	m.t.Helper()
	for _, name := range m.disk().Names() {
		if strings.HasPrefix(name, m.config.Dir+"/"+prefix) {
			if err := m.disk().Remove(name); err != nil {
				m.t.Fatal(err)
			}
		}
	}
}

func (m *member) spoil(names ...string) {
	m.stop()
	for _, name := range names {
		m.disk().FlipBit(path.Join(m.config.Dir, name), 20)
	}
}

// staysOut fails unless the node comes to give the reason without ever being ready.
func (m *member) staysOut(reason string) {
	m.t.Helper()
	await.Until(m.t, "the reason "+reason, func() bool {
		err := m.Ready(m.t.Context())
		if err == nil {
			m.t.Fatalf("%s is ready, and should say: %s", m.config.Address, reason)
		}
		return strings.Contains(err.Error(), reason)
	})
}

// fill gives each tower of a ring some events, and returns all that the cluster then has.
func (m *member) fill(towers, from, to int) string {
	m.t.Helper()
	for i := range towers {
		m.send(lines(fmt.Sprint("t", i), from, to))
	}
	return m.holdings(towers)
}

func (m *member) holdings(towers int) (all string) {
	m.t.Helper()
	for i := range towers {
		all += m.events(fmt.Sprint("t", i))
	}
	return all
}

func (m *member) wantsHoldings(towers int, saved string) {
	m.t.Helper()
	if got := m.holdings(towers); got != saved {
		m.t.Errorf("%s has %d events of %d", m.config.Address, strings.Count(got, "\n"), strings.Count(saved, "\n"))
	}
}

func TestTheFirstNodeOfAGrownClusterRejoins(t *testing.T) {
	t.Parallel()
	first := startAll(plan(t, 1, 1, ring(3)))
	m := first[0]
	m.beginAdding(newcomers(t, first, 2))
	m.awaitShards(1)
	saved := m.fill(3, 1, 5)
	for _, harm := range []func(){m.wipe, func() { m.spoil("roster", "roster.spare") }} {
		harm()
		startAll(first)
		m.wantsHoldings(3, saved)
	}
}

func TestANodeWhosePeersWereReplacedRejoins(t *testing.T) {
	t.Parallel()
	first := startAll(plan(t, 3, 1, ring(3)))
	saved, later := first[0].fill(3, 1, 5), newcomers(t, first[:1], 1)
	first[1].change(node.Change{Add: later[0].config.Address, Drain: first[0].config.Address})
	first[0].stop()
	later[0].wipe()
	startAll(later)[0].wantsHoldings(3, saved)
}

func TestALoneNodeNeverFoundsAClusterOverItsData(t *testing.T) {
	t.Parallel()
	lone := startAll(plan(t, 1, 3, ring(6)))
	m := lone[0]
	saved := m.fill(6, 1, 5)
	m.config.Shards = 0
	for _, name := range []string{"roster", "roster.spare", "roster"} {
		m.spoil(name)
		if roster := startAll(lone)[0].roster(); len(roster.Shards) != 3 {
			t.Fatalf("it has %d shards", len(roster.Shards))
		}
		m.wantsHoldings(6, saved)
	}
	m.stop()
	m.lose("roster")
	m.start()
	m.staysOut("roster is damaged or missing")
}

// heldLog blocks the node at the line that has the text.
type heldLog struct {
	io.Writer
	text    string
	release chan struct{}
}

func (l heldLog) Write(b []byte) (int, error) {
	if strings.Contains(string(b), l.text) {
		<-l.release
	}
	return l.Writer.Write(b)
}

func TestEmptyNodesFoundNothingBesideAMemberThatIsStarting(t *testing.T) {
	t.Parallel()
	members := startAll(plan(t, 3, 1, ring(3)))
	slices.SortFunc(members, func(a, b *member) int { return strings.Compare(a.config.Address, b.config.Address) })
	saved, survivor := members[2].fill(3, 1, 5), members[2]
	for _, m := range members {
		m.stop()
		m.config.TrustDisk = true
	}
	members[0].config.FS, members[1].config.FS = vfs.NewMem(2), vfs.NewMem(3)
	log := heldLog{&survivor.log, "msg=roster", make(chan struct{})}
	release := sync.OnceFunc(func() { close(log.release) })
	defer release()
	survivor.config.Log = slog.New(slog.NewTextHandler(log, nil))
	for _, m := range members {
		m.start()
	}
	await.Until(t, "the first node to hear the member", func() bool {
		if strings.Contains(members[0].log.String(), "belongs to cluster") {
			t.Fatal("a second cluster was founded")
		}
		return strings.Contains(members[0].log.String(), survivor.config.Address+" is opening its folder")
	})
	release()
	members[0].awaitReady()
	members[0].wantsHoldings(3, saved)
}

func TestAShardThatLosesEveryDiskDoesNotStartAfresh(t *testing.T) {
	t.Parallel()
	for shard := range 2 {
		t.Run(fmt.Sprint("shard ", shard), func(t *testing.T) {
			t.Parallel()
			members := startAll(plan(t, 6, 2, ring(4)))
			members[0].fill(4, 1, 5)
			lost := holders(members, shard)
			for _, m := range lost {
				m.wipe()
			}
			for _, m := range lost {
				m.start()
			}
			for _, m := range lost {
				m.staysOut("every member has lost its data")
			}
			for _, m := range lost {
				m.stop()
				m.config.TrustDisk = true
			}
			startAll(lost)
		})
	}
}

// grown returns four nodes whose shard has split, and what they have saved before and since.
func grown(t *testing.T) (members []*member, saved string) {
	t.Helper()
	first := startAll(plan(t, 3, 0, ring(8)))
	first[0].fill(8, 1, 5)
	members = slices.Concat(first, newcomers(t, first, 1))
	first[0].beginAdding(members[3:])
	first[0].awaitShards(2)
	saved = first[0].fill(8, 6, 20)
	// Each replica has it all once it has answered a read.
	for _, m := range members {
		m.awaitReady()
		m.wantsHoldings(8, saved)
	}
	return members, saved
}

func TestEmptyNodesDoNotSplitAShardOffAgain(t *testing.T) {
	t.Parallel()
	members, saved := grown(t)
	parent, child := holders(members, 0), holders(members, 1)
	last := child[slices.IndexFunc(child, func(m *member) bool { return !slices.Contains(parent, m) })]
	// A trusted start would run on a copy that the move had left.
	left := parent[slices.IndexFunc(parent, func(m *member) bool { return !slices.Contains(child, m) })]
	await.Until(t, "the old copy's deletion", func() bool {
		return !slices.ContainsFunc(left.disk().Names(), func(name string) bool { return strings.HasPrefix(name, left.config.Dir+"/shard-1/") })
	})
	splits := map[*member]int{}
	for _, m := range members {
		m.stop()
		splits[m] = strings.Count(m.log.String(), "the shard has split")
		if m.config.TrustDisk = true; m != last && slices.Contains(child, m) {
			m.wipe()
		}
	}
	for _, m := range members {
		if m != last {
			m.start()
		}
	}
	for _, m := range child {
		if m != last {
			await.Until(t, "the parent's refill", func() bool { return m.metric(`skewmon_shard_rules_version{shard="0"}`) > 0 })
			m.roster()
			m.staysOut("shard 1")
			if strings.Count(m.log.String(), "the shard has split") > splits[m] {
				t.Fatal("a node has made the shard again, as it was at the split")
			}
		}
	}
	last.start()
	for _, m := range members {
		m.awaitReady()
		m.wantsHoldings(8, saved)
	}
}

func TestASplitShardThatLosesItsMetaFileKeepsItsLog(t *testing.T) {
	t.Parallel()
	members, saved := grown(t)
	child := holders(members, 1)
	for _, m := range members {
		m.stop()
	}
	m := child[0]
	m.lose("shard-1/log/meta")
	segment := path.Join(m.config.Dir, "shard-1/log/0000000000000001.log")
	before, _ := vfs.ReadFile(m.disk(), segment)
	m.start()
	m.staysOut("shard ")
	if after, _ := vfs.ReadFile(m.disk(), segment); len(before) == 0 || !slices.Equal(after, before) {
		t.Errorf("the log had %d bytes, and has %d", len(before), len(after))
	}
	m.stop()
	startAll(members)
	m.wantsHoldings(8, saved)
}

func TestAMemberThatWasAwayWhileTheOthersWereReplacedRejoins(t *testing.T) {
	t.Parallel()
	first := startAll(plan(t, 3, 1, ring(3)))
	saved, later := first[0].fill(3, 1, 5), newcomers(t, first, 2)
	first[2].stop()
	for i, m := range later {
		m.change(node.Change{Add: m.config.Address, Drain: first[i].config.Address})
		first[i].stop()
	}
	startAll(first[2:])[0].wantsHoldings(3, saved)
}

func TestALoneNodeIsNotGrownUntilItsPeersNameAnother(t *testing.T) {
	t.Parallel()
	m, added := startAll(plan(t, 1, 1, ring(3)))[0], newMember(t, node.Config{})
	added.config.Peers = []string{m.config.Address, added.config.Address}
	added.start()
	added.awaitReason("not a member")
	advice := "restart it with --peers " + strings.Join(slices.Sorted(slices.Values(added.config.Peers)), ",")
	for _, asked := range []*member{m, added} {
		err := asked.settle(asked.request("POST", node.ClusterPath, fmt.Sprintf(`{"add":%q}`, added.config.Address)))
		if e := refusal(t, err); !strings.HasPrefix(e.Message, m.config.Address) || !strings.HasSuffix(e.Message, advice) || len(m.roster().Members) != 1 {
			t.Errorf("got %v", e)
		}
	}
}

// An earlier release let a cluster grow round such a node.
func TestAMemberOfSeveralDoesNotStartWithoutPeers(t *testing.T) {
	t.Parallel()
	members := startAll(plan(t, 3, 1, ring(3)))
	m, saved := members[0], members[0].fill(3, 1, 5)
	m.stop()
	m.forgetPeers()
	m.startDoomed()("restart it with --peers")
	m.wipe()
	m.startDoomed()("restart it with --peers")
	m.config.Peers = addresses(members)
	startAll(members[:1])[0].wantsHoldings(3, saved)
}

func TestAWipedFirstNodeFoundsNothingWhileAllOthersAreDown(t *testing.T) {
	t.Parallel()
	members, saved := outgrown(t, 2)
	m := members[0]
	m.config.FS = vfs.NewMem(2)
	m.Client = client.New(addresses(members[:1]), secure.Client{})
	m.start()
	m.staysOut("does not answer")
	startAll(members[1:])
	m.awaitReady()
	m.wantsHoldings(3, saved)
}
