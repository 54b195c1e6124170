package node

import (
	"math"
	"testing"
)

func TestTheMemoryLimitAlwaysLeavesTheHeapRoomToGrow(t *testing.T) {
	const mb, overhead = 1 << 20, 40 << 20
	for live := uint64(0); live < 4000*mb; live += mb {
		limit := (&heap{live: live, overhead: overhead, garbage: 50 * mb}).memoryLimit()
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

func TestAHeavyLoadLeavesTimeBetweenCollections(t *testing.T) {
	const mb = 1 << 20
	for live := uint64(200 * mb); live < 4000*mb; live += mb {
		h := heap{live: live, overhead: 40 * mb, garbage: 300 * mb}
		if room := min(uint64(h.growth())*live/100, uint64(h.memoryLimit())-live-h.overhead); room < h.garbage {
			t.Fatalf("a heap of %d MB is collected after %d MB", live/mb, room/mb)
		}
	}
}

func TestANodeCollectsShortlyBeforeTheRuntimeWould(t *testing.T) {
	const mb = 1 << 20
	for garbage := uint64(mb); garbage < 1000*mb; garbage += mb {
		h := heap{live: 100 * mb, objects: 100 * mb, goal: 300 * mb, garbage: garbage}
		// The runtime begins with a twentieth of the room left, or a little more.
		for h.objects < 290*mb && !h.due() {
			h.objects += h.garbageIn(paceEvery)
		}
		if asked := h.due() && h.objects < 290*mb; asked != (garbage < 200*mb) || asked && h.objects < 200*mb {
			t.Fatalf("at %d MB a second, it stops at %d MB, and asked is %v", garbage/mb, h.objects/mb, asked)
		}
	}
}
