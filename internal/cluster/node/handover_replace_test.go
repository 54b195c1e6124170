package node_test

import (
	"testing"

	"github.com/skewmon/skewmon/internal/cluster/node"
	"github.com/skewmon/skewmon/internal/store/shard"
)

func TestANodeThatDiesInAnUpgradeIsReplaced(t *testing.T) {
	t.Parallel()
	for name, upgraded := range map[string]bool{"before the handover": false, "after it": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := startRollout(t, 1)
			a, b, c := r.members[0], r.members[1], r.members[2]
			if a.replaceJudge(shard.NextJudge); upgraded {
				b.replaceJudge(shard.NextJudge)
				c.awaitLog("must be upgraded")
			}
			b.stop()
			d := newMember(t, node.Config{Judge: shard.NextJudge})
			d.config.Peers = append(addresses(r.members), d.config.Address)
			d.start()
			d.awaitReason("not a member")
			a.change(node.Change{Add: d.config.Address, Drain: b.config.Address})
			r.flows("with the newcomer")
			c.replaceJudge(shard.NextJudge)
			r.flows("after the upgrade")
			r.members[1] = d
			r.end()
		})
	}
}
