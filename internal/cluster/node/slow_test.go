package node_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/sdk"
)

// Its disk keeps it well under the 0.3 s at which it would be outpaced.
func TestANodeThatIsAlwaysALittleLateGivesUpItsLeadAndItsSenders(t *testing.T) {
	t.Parallel()
	copied, own := ends(t)
	members := plan(t, 6, 2, oneEdge)
	for _, m := range members {
		m.config.FS = &slowDisk{FS: m.config.FS}
	}
	home, owner := holders(startAll(members), 0), holders(members, 1)
	home[0].send(lines(copied, 1, 1) + lines(own, 1, 6))
	owner[0].awaitEvents(1 + 6)
	var slow *member
	await.Until(t, "a leader", func() bool {
		if i := slices.IndexFunc(home, func(m *member) bool { return m.metric("skewmon_shard_leader") > 0 }); i >= 0 {
			slow = home[i]
		}
		return slow != nil
	})
	for i := 0; slow.metric("skewmon_sdk_connections") == 0; i++ {
		p, err := sdk.Connect(addresses(home), fmt.Sprint("sender-", i))
		if err != nil {
			t.Fatal(err)
		}
		defer p.Close()
		if err := errors.Join(p.Set(), p.Flush(t.Context())); err != nil {
			t.Fatal(err)
		}
	}

	slow.onSync(func() { time.Sleep(65 * time.Millisecond) })
	await.Until(t, "it to be spared", func() bool {
		return slow.metric("skewmon_shard_leader") == 0 && slow.metric("skewmon_sdk_connections") == 0
	})
	// The copies go on from another replica.
	awaitViolation := owner[0].expectViolation(4)
	home[0].send(lines(copied, 2, 6))
	awaitViolation()
}
