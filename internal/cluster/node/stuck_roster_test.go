package node_test

import (
	"testing"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
)

func TestANodeWhoseDiskIsStuckFollowsASplit(t *testing.T) {
	t.Parallel()
	members := plan(t, 3, 0, ring(8))
	m, other := members[0], members[1]
	m.config.FS = &slowDisk{FS: m.config.FS}
	startAll(members)
	followed := follow(t, addresses(members[:1]), client.Query{Status: "violated"})
	stuck := make(chan struct{})
	defer close(stuck)
	m.onSync(func() { <-stuck })
	other.beginAdding(newcomers(t, members, 3))
	await.Until(t, "the split", func() bool { return new(other.roster()).Born() > 1 })
	other.fill(8, 1, 4)
	all, _ := other.verdicts(client.Query{Status: "violated"})
	await.Until(t, "its follower to have every violation", func() bool { return len(all) > 0 && len(followed()) >= len(all) })
	m.send(lines("t0", 5, 6))
}
