package node_test

import (
	"testing"

	"github.com/skewmon/skewmon/internal/base/await"
)

// The older nodes' bridges have ended before the newer start, so only the nodes that take over can join the archives.
func TestTrustInADiskOutlastsTheBridge(t *testing.T) {
	t.Parallel()
	members := openKilled(t, "second/across-split").members
	older, newer := members[:3], members[3:]
	for _, m := range older {
		m.config.Peers = addresses(older)
	}
	restoreTrusting(older, nil)
	for _, m := range older {
		m.awaitReady()
	}
	restoreTrusting(nil, newer)
	await.Until(t, "the parent to part again", func() bool {
		r := older[0].roster()
		return len(r.Shards) > 1 && r.Shards[1].Lost > 0
	})
}
