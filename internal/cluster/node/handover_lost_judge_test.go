package node_test

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/store/shard"
)

// The dead judge may have given the child its half, which another judge cannot make again.
func TestASplitThatOnlyADeadJudgeMayHaveMadeWaitsUntilANodeGoesBack(t *testing.T) {
	t.Parallel()
	r := startRollout(t, 0)
	a, b, c := r.members[0], r.members[1], r.members[2]
	later := newcomers(t, r.members, 1)
	var stuck [2]atomic.Bool
	for i, m := range []*member{a, b} {
		m.disk().SetFault(func(op, name string) error {
			if op != "create" || !strings.Contains(name, "/shard-0/checkpoint") {
				return nil
			}
			stuck[i].Store(true)
			return syscall.ENOSPC
		})
	}
	c.beginAdding(later)
	c.awaitLog("the shard has split")
	await.Until(t, "the others to be stuck", func() bool { return stuck[0].Load() && stuck[1].Load() })
	for _, m := range []*member{a, b} {
		m.stop()
		m.failCopies()
		m.config.Judge = shard.NextJudge
		m.start()
		m.awaitLog("cannot store a copied checkpoint")
	}
	c.stop()
	for _, m := range []*member{a, b} {
		m.disk().SetFault(nil)
		m.awaitStatus("after the last split or change of rules")
	}
	// Nothing has been handed over, so the old judge can make the split again.
	b.stop()
	b.config.Judge, b.config.TrustDisk = shard.Judge{}, true
	b.start()
	// The other has made no child, so its replica of that is like an empty disk.
	a.awaitStatus("shard 1: waiting to hear from")
	a.stop()
	a.config.TrustDisk = true
	a.start()
	r.flows("once a node has gone back")
	c.start()
	a.awaitShards(2)
	r.end()
}
