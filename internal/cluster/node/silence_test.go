package node_test

import (
	"sync"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
)

// A sender that waits for its answer would otherwise be sealed for the node's fault.
func TestANodesOwnStallIsNotCountedAsSilence(t *testing.T) {
	t.Parallel()
	const stall, unnoticed = 3 * time.Second, 400 * time.Millisecond
	members, began := plan(t, 1, 1, ring(3)), time.Now()
	m := members[0]
	m.config.FS = &slowDisk{FS: m.config.FS}
	startAll(members)
	m.send(lines("t0", 1, 2))

	stuck, mended := make(chan struct{}), make(chan struct{})
	noteStuck, mend := sync.OnceFunc(func() { close(stuck) }), sync.OnceFunc(func() { close(mended) })
	defer mend()
	m.onSync(func() { noteStuck(); <-mended })
	<-stuck
	await.Until(t, "the last entry to be applied", func() bool {
		return m.metric("skewmon_shard_applied_index") == m.metric("skewmon_shard_commit_index")
	})
	time.Sleep(stall)
	mend()
	m.send(lines("t0", 3, 4))

	await.Until(t, "a wait to be reported", func() bool {
		s, err := m.Status(t.Context(), 1)
		if err != nil || len(s.Waiting) == 0 {
			return false
		}
		if silence, working := time.Duration(s.Waiting[0].For), time.Since(began)-stall; silence > working+unnoticed {
			t.Errorf("a silence of %v, though the node has worked for only %v", silence, working)
		}
		return true
	})
}
