package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/cluster/node"
)

// That release left no record of where the halves parted.
func TestHistoryFromBeforeAnEarlierReleasesSplitCountsOnce(t *testing.T) {
	t.Parallel()
	c, _ := afterOldSplit(t)
	c.members[0].change(node.Change{Drain: c.members[5].config.Address})
	time.Sleep(1500 * time.Millisecond) // The sizes follow within two surveys.
	roster, seen := c.members[0].roster(), false
	for _, m := range c.members {
		if roster.Held(roster.ID(m.config.Address)) < 2 {
			continue
		}
		of := func(name string, shard int) uint64 {
			return uint64(m.metric(fmt.Sprintf(`skewmon_shard_%s_bytes{shard="%d"`, name, shard)))
		}
		if counted, own, other := uint64(m.metric("skewmon_history_bytes")), of("history", 0), of("history", 1); counted > own+other/2 {
			t.Errorf("halves of %d and %d bytes count as %d", own, other, counted)
		}
		seen = true
	}
	if !seen {
		t.Error("no node has both halves")
	}
}
