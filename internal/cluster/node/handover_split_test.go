package node_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cluster/node"
	"github.com/skewmon/skewmon/internal/store/shard"
)

// handedOver upgrades two of three nodes, and starts one that is yet to be added.
func handedOver(t *testing.T) (r rollout, newcomer *member) {
	t.Helper()
	r = startRollout(t, 0)
	r.members[0].replaceJudge(shard.NextJudge)
	r.members[1].replaceJudge(shard.NextJudge)
	r.members[2].awaitLog("must be upgraded")
	newcomer = newMember(t, node.Config{Judge: shard.NextJudge})
	newcomer.config.Peers = append(addresses(r.members), newcomer.config.Address)
	newcomer.start()
	newcomer.awaitReason("not a member")
	return r, newcomer
}

func TestASplitWaitsForAHolderThatMustBeUpgraded(t *testing.T) {
	t.Parallel()
	r, d := handedOver(t)
	a, b, c := r.members[0], r.members[1], r.members[2]
	a.beginAdding([]*member{d})
	waits := func() bool {
		why := "the split of shard 0 waits until " + c.config.Address + " is upgraded"
		return a.statusSays(why) || b.statusSays(why)
	}
	await.Until(t, "the status to name the old node", waits)
	b.stop()
	r.flows("without an upgraded node")
	startAll([]*member{b})
	c.replaceJudge(shard.NextJudge)
	a.awaitShards(2)
	if waits() {
		t.Error("the status still says that the split waits")
	}
	b.stop()
	r.flows("after the split, without a node")
	startAll([]*member{b})
	r.end()
}

func TestASplitBesideAnOldNodeThatIsDownCountsOnItOnceItIsBack(t *testing.T) {
	t.Parallel()
	r, d := handedOver(t)
	a, c := r.members[0], r.members[2]
	c.stop()
	a.beginAdding([]*member{d})
	a.awaitShards(2)
	c.start()
	c.awaitLog("shards=2")
	// A node that can fork needs only a moment.
	time.Sleep(time.Second)
	roster := a.roster()
	lacks := slices.Contains(roster.Shards[1].Holders, roster.ID(c.config.Address)) &&
		!slices.ContainsFunc(c.disk().Names(), func(name string) bool { return strings.Contains(name, "/shard-1/") })
	c.replaceJudge(shard.NextJudge)
	if r.end(); lacks {
		t.Error("it has no replica of the new shard")
	}
}
