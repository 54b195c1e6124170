package node

import (
	"math"
	"testing"
)

func TestTheMemoryLimitAlwaysLeavesTheHeapRoomToGrow(t *testing.T) {
	const mb, overhead = 1 << 20, 40 << 20
	for live := uint64(0); live < 4000*mb; live += mb {
		limit := memoryLimit(live, overhead)
		switch {
		case uint64(limit) < live+live/modestGrowth+overhead:
			t.Fatalf("a heap of %d MB would be collected without end under a limit of %d", live/mb, limit/mb)
		case live <= 340*mb && limit != modestMemory:
			t.Fatalf("a node with a full cache, of %d MB, may take %d", live/mb, limit/mb)
		case live >= 512*mb && limit != math.MaxInt64:
			t.Fatalf("a heap of %d MB is held to %d", live/mb, limit/mb)
		}
	}
}
