package detect_test

import (
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/topology"
)

func TestExpiryReadsLittleHistoryWhileAPredicateWaits(t *testing.T) {
	const towers, enough = 16, 1000
	f := field{graph: topology.Hexagonal(towers), channels: 4096, flush: 10 * ms}
	batches, _ := f.frames(8000 * ms)
	for i := 4000; i < len(batches); i++ {
		batches[i] = slices.DeleteFunc(batches[i], func(f event.Frame) bool { return f.Process == "tower-7" })
	}
	r := newRig(t, f.rules())
	history := &countedHistory{History: &r.history}
	r.config.History = history
	r.restore()
	r.play(batches)
	history.reads = 0
	for process, pos := range r.Needs(func(uint32) uint64 { return enough }) {
		if pos != enough {
			t.Errorf("process %d needs position %d", process, pos)
		}
	}
	if history.reads > 2*towers {
		t.Errorf("%d chunks were read", history.reads)
	}
	for process, pos := range r.Needs(func(uint32) uint64 { return 12_000 }) {
		if pos < 7000 || pos > 9000 {
			t.Errorf("process %d needs position %d, though a pair stopped near 8000", process, pos)
		}
	}
}
