package detect_test

import (
	"testing"

	"github.com/skewmon/skewmon/internal/model/topology"
)

// Under wide bounds only messages rule a crowd's intervals out, one at a time. No other rule is judged meanwhile.
func TestASearchAmongACrowdTakesShortTurns(t *testing.T) {
	t.Parallel()
	const towers = 400
	f := field{graph: topology.Hexagonal(towers), wide: "p.ch >= 64", slack: 5 * ms, talk: 0.3, channels: 512, flush: 10 * ms, rate: func(int) float64 { return 1500 }}
	batches, _ := f.frames(40 * ms)
	r, most := newRig(t, f.rules()), 0
	for _, batch := range batches {
		for _, frame := range batch {
			r.offer(frame)
		}
		if _, err := r.Step(); err != nil {
			t.Fatal(err)
		}
		most = max(most, r.Debt())
	}
	if most == 0 || most > towers*towers {
		t.Errorf("one search overdrew its rule's account by %d", most)
	}
}
