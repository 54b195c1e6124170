package detect_test

import (
	"testing"

	"github.com/skewmon/skewmon/internal/model/topology"
)

// Bounds order none of an outage's events, so each match takes a walk, and dense messages make that a long one.
// A pair's matches are far apart. What one walk has ruled out is of no use to the next, and has left memory by then.
func TestTheWalksOfAnOutageReadNoHistory(t *testing.T) {
	t.Parallel()
	for name, fast := range map[string]int64{"the clocks are good": 0, "a fast clock drags the HLCs": 100 * ms} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := field{graph: topology.Hexagonal(36), channels: 32768, talk: 0.02, slack: 3 * ms, flush: 20 * ms, fast: fast, rate: func(int) float64 { return 10_000 }}
			batches, _ := f.frames(1000 * ms)
			r := newRig(t, f.rules())
			history := &countedHistory{History: &r.history}
			r.config.History = history
			r.restore()
			r.play(batches[:50])
			before := len(r.Checkpoint(nil))
			r.play(batches[50:])
			if found := len(violationsOf(r)); history.reads > 0 || found < 100 {
				t.Errorf("%d chunks were read back for %d violations", history.reads, found)
			}
			if after := len(r.Checkpoint(nil)); after > 3*before {
				t.Errorf("the detector's state grew from %d to %d bytes", before, after)
			}
		})
	}
}
