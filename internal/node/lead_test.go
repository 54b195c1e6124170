package node_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/await"
)

func TestALeaderThatOthersOutpaceHandsOver(t *testing.T) {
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
	await.Until(t, "the node to lead nothing", func() bool { return m.metric("skewmon_shard_leader") == 0 })
}

func TestClientsAreAskedToKeepTheLeastFlush(t *testing.T) {
	t.Parallel()
	members := plan(t, 1, 1, ring(3))
	members[0].config.LeastFlush = 70 * time.Millisecond
	if got := startAll(members)[0].greeting().FlushEvery; got != 70*time.Millisecond {
		t.Errorf("an idle node asks for %v", got)
	}
}
