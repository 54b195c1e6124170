package detect_test

import (
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/model/topology"
)

func TestOnlyTowersThatSendOftenGetLanes(t *testing.T) {
	t.Parallel()
	for flush, want := range map[int64]bool{60 * ms: true, 300 * ms: false} {
		f := field{graph: topology.Hexagonal(9), channels: 4096, flush: flush, rough: true}
		batches, _ := f.frames(1500 * ms)
		r, tied := newRig(t, f.rules()), 0
		r.play(batches[:700])
		for tick := range slices.Chunk(batches[700:1400], 50) {
			r.play(tick)
			tied += r.Tied()
		}
		if (tied > 0) != want {
			t.Errorf("with frames of %d ms, pairs had lanes %d times", flush/ms, tied)
		}
	}
}
