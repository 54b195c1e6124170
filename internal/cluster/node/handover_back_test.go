package node_test

import (
	"testing"

	"github.com/skewmon/skewmon/internal/store/shard"
)

// The heirs cannot agree on a checkpoint, so nothing is handed over, and the old judge can apply the log again.
func TestANodeCanGoBackToTheOldJudgeOnceTheLastOldOneIsLost(t *testing.T) {
	t.Parallel()
	r := startRollout(t, 1)
	a, b, c := r.members[0], r.members[1], r.members[2]
	b.stop()
	a.renewCheckpoint("missed")
	a.stop()
	b.failCopies()
	for _, m := range []*member{a, b} {
		m.config.Judge = shard.NextJudge
		m.start()
	}
	b.awaitLog("cannot store a copied checkpoint")
	c.stop()

	b.stop()
	b.disk().SetFault(nil)
	b.config.Judge, b.config.TrustDisk = shard.Judge{}, true
	b.start()
	r.flows("once a node has gone back")
	c.start()
	r.end()
}
