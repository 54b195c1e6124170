package node_test

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cluster/node"
	"github.com/skewmon/skewmon/internal/cluster/placement"
)

func TestAnAddedNodeIsNotReadyWhileItsReplicaIsDead(t *testing.T) {
	t.Parallel()
	first := startAll(plan(t, 3, 1, ring(3)))
	added := newcomers(t, first, 1)[0]
	first[0].change(node.Change{Add: added.config.Address, Drain: first[2].config.Address})
	added.awaitReady()
	added.roster()
	// Its machine closes when it cannot save a checkpoint, and then cannot open.
	added.disk().SetFault(func(op, _ string) error {
		if op == "syncdir" {
			return syscall.EIO
		}
		return nil
	})
	seq := 0
	await.Until(t, "its machine to fail", func() bool {
		first[0].send(lines("t0", seq+1, seq+2000) + lines("t1", seq+1, seq+2000) + lines("t2", seq+1, seq+2000))
		seq += 2000
		return added.Ready(t.Context()) != nil
	})
}

func TestNoNodesShardsKeepMoreThanItsDisk(t *testing.T) {
	t.Parallel()
	const disk = 2 << 20
	members := plan(t, 4, 2, ring(4))
	for _, m := range members {
		m.config.Disk = disk
	}
	startAll(members)
	// A shard counts age in its log's time, which stands still while it has no leader. So its
	// history is the older only with a start that no change of leader takes away.
	letAge := func(shard int, seconds float64) {
		holder, age := holders(members, shard)[0], fmt.Sprintf(`skewmon_shard_history_seconds{shard="%d"}`, shard)
		began := holder.metric(age)
		await.Until(t, "the shard's history to age", func() bool { return holder.metric(age) >= began+seconds })
	}
	// Each process's last events outlast --disk, so each shard gets only one.
	fill := func(from int) {
		for shard := range 2 {
			process := "p"
			for placement.NewPlan(parseRules(t, ring(4)), 2).Home(process) != shard {
				process += "p"
			}
			for seq := from; seq < from+20_000; seq += 1000 {
				members[0].send(bulky(process, seq+1, seq+1000, 100))
			}
			if shard == 0 {
				letAge(shard, 3)
			}
		}
	}
	wantFull := func() {
		t.Helper()
		for _, m := range members {
			await.Until(t, "the node's shards to fit its budget", func() bool { return m.metric("skewmon_shard_history_bytes") <= disk/10*9 })
		}
		// Shard 1's history is the newer.
		for _, m := range holders(members, 1) {
			if kept := m.metric("skewmon_shard_history_bytes"); kept < disk/10*9/2 {
				t.Errorf("%s keeps only %.0f bytes", m.config.Address, kept)
			}
		}
	}
	fill(0)
	wantFull()
	// A silent process keeps both from expiring, until it is back.
	members[0].send(lines("t0", 1, 2) + lines("t1", 1, 4) + lines("t2", 1, 2) + lines("t3", 1, 4))
	fill(20_000)
	for _, m := range members {
		await.Until(t, "what is undecided to pass the budget", func() bool { return m.metric("skewmon_shard_history_bytes") > disk })
	}
	// A shard keeps what it saved in the 5 s before undecided time, for the relays in it.
	letAge(1, 8)
	for seq := 3; seq <= 5; seq++ {
		members[0].send(lines("t0", seq, seq) + lines("t2", seq, seq))
	}
	// The time after a listed process's end stays undecided, so they end after all that fills the shards.
	for _, process := range []string{"t0", "t1", "t2", "t3"} {
		seq := 6 - int(process[1]-'0')%2
		members[0].send(strings.Replace(aWeekLater(line(process, seq, -seq), seq), "}}", `},"last":true}`, 1))
	}
	wantFull()
}
