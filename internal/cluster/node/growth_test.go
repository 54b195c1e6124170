package node_test

import (
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cluster/node"
	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

const smallBudget = 4 << 20

// onBudgets starts some nodes with --disk at smallBudget, and a filler for the shards that they begin with.
func onBudgets(t *testing.T, nodes, shards int) ([]*member, *filler) {
	t.Helper()
	if testing.Short() {
		t.Skip("it fills budgets, which is slow under the race detector")
	}
	members := plan(t, nodes, shards, ring(8))
	for _, m := range members {
		m.config.Disk = smallBudget
	}
	m := startAll(members)[0]
	shards = len(m.roster().Shards)
	return members, newFiller(m, placement.NewPlan(parseRules(t, ring(8)), shards).Home, shards)
}

// fillBudget gives each of some shards so many hundredths of a node's budget.
func (f *filler) fillBudget(percent int, shards ...int) {
	for range smallBudget / 10 * 9 / 100 * percent / 20_000 {
		for _, shard := range shards {
			f.to.send(f.next(shard, 20, 1000))
		}
	}
}

// awaitSurveys returns once whatever the nodes ask for has had the time to expire.
func awaitSurveys() { time.Sleep(2 * time.Second) }

// wantNoneOverBudget also catches history that is due, but stays a while longer for another shard to copy.
func wantNoneOverBudget(t *testing.T, members []*member) {
	t.Helper()
	awaitSurveys()
	for _, m := range members {
		if kept, budget := m.metric("skewmon_history_bytes"), m.metric("skewmon_budget_bytes"); kept >= budget/16*13 {
			t.Errorf("%s has %.0f bytes, under a budget of %.0f", m.config.Address, kept, budget)
		}
	}
}

func replicasOnEach(m *member) (counts []int) {
	roster := m.roster()
	for _, member := range roster.Members {
		counts = append(counts, roster.Held(member.ID))
	}
	return counts
}

func TestAClusterThatGrowsFromSixNodesToNineKeepsAllItsHistory(t *testing.T) {
	t.Parallel()
	members, f := onBudgets(t, 6, 0)
	f.fillBudget(70, 0, 1)
	for _, m := range members {
		await.Until(t, "70% of the budget", func() bool { return m.metric("skewmon_history_bytes") >= 0.7*m.metric("skewmon_budget_bytes") })
	}
	m, later := members[0], newcomers(t, members, 3)
	for _, added := range later {
		added.stop()
		added.config.Disk = smallBudget
		added.start()
		added.awaitReason("not a member")
	}
	add := node.Change{Add: strings.Join(addresses(later), ",")}
	m.change(add)
	wantNoneOverBudget(t, slices.Concat(members, later))
	f.wantAllKept(0, 1)
	if counts := replicasOnEach(m); len(m.roster().Shards) != 6 || slices.Min(counts) == 0 {
		t.Fatalf("the nodes have %v replicas", counts)
	}

	// New history takes the place of that from before the splits, and the moves that were put off then fit.
	roster := m.roster()
	home := placement.NewPlan(parseRules(t, ring(8)), 2).With(roster.Splits()).Home
	f = newFiller(m, func(name string) int { return home("new-" + name) }, 6)
	for shard, name := range f.names {
		f.names[shard] = "new-" + name
	}
	f.fillBudget(40, 0, 1, 2, 3, 4, 5)
	await.Until(t, "even nodes", func() bool {
		m.change(add)
		return slices.Max(replicasOnEach(m)) == 2
	})
}

func TestAClusterThatGrowsOnVolumesThatBoundItKeepsAllItsHistory(t *testing.T) {
	if testing.Short() || runtime.GOOS != "linux" {
		t.Skip("it fills disks, and files are shared only on Linux")
	}
	t.Parallel()
	members := plan(t, 6, 0, ring(8))
	for _, m := range members {
		m.config.FS, m.config.Disk = new(linkingVolume), 10<<30
	}
	m := startAll(members)[0]
	f := newFiller(m, placement.NewPlan(parseRules(t, ring(8)), 2).Home, 2)
	f.fill(60, 0, 1) // That is 70% of the budget that such a volume sets.
	later := newcomers(t, members, 3)
	for _, added := range later {
		added.stop()
		added.config.FS, added.config.Disk = new(linkingVolume), 10<<30
		added.start()
		added.awaitReason("not a member")
	}
	m.change(node.Change{Add: strings.Join(addresses(later), ",")})
	wantNoneOverBudget(t, slices.Concat(members, later))
	f.wantAllKept(0, 1)
}

func TestADrainPicksTheReceiversThatHaveRoom(t *testing.T) {
	t.Parallel()
	members, f := onBudgets(t, 9, 3)
	f.fillBudget(60, 0)
	f.fillBudget(10, 1)
	f.fillBudget(60, 2)
	// A node sees its own drain through, and then serves no events.
	drained := holders(members, 2)[0]
	drained.change(node.Change{Drain: drained.config.Address})
	drained.awaitReason("not a member")
	f.to = holders(members, 0)[0]
	wantNoneOverBudget(t, members)
	f.wantAllKept(0, 1, 2)
}

func TestANodesOldestHistoryExpiresFirstWhicheverShardHasIt(t *testing.T) {
	t.Parallel()
	members, f := onBudgets(t, 3, 2)
	f.fillBudget(50, 0)
	awaitSurveys()
	f.fillBudget(65, 1)
	await.Until(t, "the history to fit", func() bool { return members[0].metric("skewmon_history_bytes") < smallBudget/10*9/16*13 })
	awaitSurveys()
	f.wantAllKept(1)
	if kept := members[0].metric("skewmon_history_bytes"); kept < smallBudget/10*9/16*11 {
		t.Errorf("only %.0f bytes are kept", kept)
	}
}

func TestFoldersThatWereSetAsideAreShownAndExpireNothingThatFits(t *testing.T) {
	t.Parallel()
	members, f := onBudgets(t, 3, 1)
	f.fillBudget(60, 0)
	m := members[1]
	for _, name := range []string{"shard-0.aside-0a1b2c3d/log/first", "shard-7.aside-upgrade/checkpoint"} {
		if err := vfs.WriteFile(m.disk(), m.config.Dir+"/"+name, make([]byte, smallBudget)); err != nil {
			t.Fatal(err)
		}
	}
	await.Until(t, "the metric", func() bool { return m.metric("skewmon_aside_bytes") == 2*smallBudget })
	status, err := members[0].Status(t.Context(), 1)
	if err != nil {
		t.Fatal(err)
	}
	for _, n := range status.Nodes {
		if n.AsideBytes == 2*smallBudget != (n.Address == m.config.Address) {
			t.Errorf("the status shows %+v", n)
		}
	}
	awaitSurveys()
	f.wantAllKept(0)
}

func TestFoldersThatWereSetAsideCountAgainstTheirVolume(t *testing.T) {
	members := startAll(onVolumes(t, tightVolumeBytes, 10<<30, ring(8)))
	for _, m := range members {
		if err := vfs.WriteFile(m.disk(), m.config.Dir+"/shard-0.aside-0a1b2c3d/log/first", make([]byte, tightVolumeBytes/2)); err != nil {
			t.Fatal(err)
		}
	}
	await.Until(t, "a budget that fits beside them", func() bool { return members[0].metric("skewmon_shard_budget_bytes") < tightVolumeBytes/2 })
}
