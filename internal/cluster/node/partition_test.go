package node_test

import (
	"context"
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/serve/api"
)

// startDivisible starts six nodes with two shards. cut severs shard 0's nodes from the first few of shard 1's.
func startDivisible(t *testing.T, source string, few int) (shards [2][]*member, cut func()) {
	members := plan(t, 6, 2, source)
	slices.SortFunc(members, func(a, b *member) int { return strings.Compare(a.config.Address, b.config.Address) })
	roster := placement.Found(1, addresses(members), 2)
	for shard := range shards {
		for _, id := range roster.Shards[shard].Holders {
			shards[shard] = append(shards[shard], members[id-1])
		}
	}
	link, sever := context.WithCancel(t.Context())
	for _, x := range shards[0] {
		for _, y := range shards[1][:few] {
			dialUntil(link, x, y)
			dialUntil(link, y, x)
		}
	}
	startAll(members)
	return shards, func() {
		sever()
		await.Until(t, "the links to be down", func() bool {
			status, err := shards[1][0].Status(t.Context(), 1)
			return err == nil && len(slices.DeleteFunc(status.Nodes, func(n api.NodeStatus) bool { return n.Up })) == len(shards[0])
		})
	}
}

func TestALeaderThatIsCutOffFromAnotherShardHandsOver(t *testing.T) {
	t.Parallel()
	shards, cut := startDivisible(t, podPairs, 1)
	leader, other := shards[1][0], shards[1][1]
	await.Until(t, "the first holder to lead", func() bool { return leader.metric("skewmon_shard_leader") == 1 })
	followed := follow(t, []string{other.config.Address}, client.Query{Status: "violated"})
	cut()
	other.send(line(podsOf(t, 0, 1)[0], 1, 7) + line(podsOf(t, 1, 1)[0], 1, 7) + lines(podsOf(t, 0, 1)[0], 2, 2) + line(podsOf(t, 1, 1)[0], 2, 3))
	await.Until(t, "the violation", func() bool { return len(followed()) == 1 })
}

func TestAnAllRuleWaitsForAMemberThatJoinsBehindAPartition(t *testing.T) {
	if testing.Short() {
		t.Skip("it outlasts the wait for unknown members")
	}
	t.Parallel()
	const source = "{epsilon: 5ms, rules: [{name: outage, over: all, processes: [pod-*], when: p.channel > 10}]}"
	set := parseRules(t, source)
	owner := placement.NewLayout(placement.NewPlan(set, 2), set).Owner("outage", nil)
	shards, cut := startDivisible(t, source, 3)
	m := shards[owner][0]
	cut()
	shards[1-owner][0].send(line(podsOf(t, 1-owner, 1)[0], 1, 0))
	m.send(lines(podsOf(t, owner, 1)[0], 1, 20))
	m.outlastMemberPatience()
	if status, err := m.Status(t.Context(), 1); err != nil || status.Counts.Violated > 0 {
		t.Errorf("the status is %+v: %v", status, err)
	}
}

func TestAGroupOfItsFullSizeWaitsForAMemberBehindANewPartition(t *testing.T) {
	t.Parallel()
	const source = "{epsilon: 5ms, rules: [{name: outage, over: all, processes: [pod-*], size: 1, when: p.channel > 10}]}"
	set := parseRules(t, source)
	owner := placement.NewLayout(placement.NewPlan(set, 2), set).Owner("outage", nil)
	shards, cut := startDivisible(t, source, 3)
	m, pod := shards[owner][0], podsOf(t, owner, 1)[0]
	outages := follow(t, []string{m.config.Address}, client.Query{})
	m.send(line(pod, 1, 20) + line(pod, 2, 0) + line(pod, 3, 0))
	await.Until(t, "the first outage", func() bool { return len(outages()) == 1 })
	cut()
	shards[1-owner][0].send(line(podsOf(t, 1-owner, 1)[0], 1, 0))
	m.send(line(pod, 4, 20) + line(pod, 5, 0) + line(pod, 6, 0))
	end := m.metric("skewmon_shard_applied_index") + 30
	await.Until(t, "the shard to go on", func() bool { return m.metric("skewmon_shard_applied_index") > end })
	if len(outages()) > 1 {
		t.Error("an outage is reported without the second member")
	}
}
