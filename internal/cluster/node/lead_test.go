package node_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
)

func TestANodeThatOthersOutpaceIsNotGivenTheLead(t *testing.T) {
	t.Parallel()
	members := plan(t, 3, 3, ring(6))
	for _, m := range members {
		m.config.FS = &slowDisk{FS: m.config.FS}
	}
	m := startAll(members)[0]
	await.Until(t, "the node to lead its share", func() bool { return m.metric("skewmon_shard_leader") == 1 })
	var slow atomic.Bool
	slow.Store(true)
	defer slow.Store(false)
	m.onSync(func() {
		if slow.Load() {
			time.Sleep(600 * time.Millisecond)
		}
	})
	// The three logs together grow by 60 ticks a second.
	forTicks := func(ticks float64, check func()) {
		end := members[1].metric("skewmon_shard_applied_index") + ticks
		await.Until(t, "the logs to grow", func() bool {
			check()
			return members[1].metric("skewmon_shard_applied_index") >= end
		})
	}
	await.Until(t, "the node to lead nothing", func() bool { return m.metric("skewmon_shard_leader") == 0 })
	forTicks(180, func() {}) // Each of its replicas must find that it is behind.
	slow.Store(false)
	forTicks(120, func() {
		if m.metric("skewmon_shard_leader") > 0 {
			t.Fatal("it took the lead back at once")
		}
	})
}
