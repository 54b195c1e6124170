package detect_test

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/model/topology"
)

// A node with no time to spare does only the work that events pay for. This load needs more.
func TestVerdictsAreInTimeOnANodeWithNoTimeToSpare(t *testing.T) {
	if testing.Short() {
		t.Skip("it plays more than the time in which a verdict is due")
	}
	t.Parallel()
	bug := knownbug.Open(t, "late-under-load")
	f := field{graph: topology.Ring(40), wide: "p.ch > 8", slack: 2 * ms, channels: 400, flush: 10 * ms, rate: func(int) float64 { return 300 }}
	batches, _ := f.frames(14_000 * ms)
	r, reached := newRig(t, f.rules()), t0
	for i, batch := range batches {
		for _, frame := range batch {
			r.offer(frame)
		}
		if i%50 == 0 {
			r.Tick(50 * time.Millisecond)
		}
		if len(batch) > 0 {
			if _, err := r.Step(); err != nil {
				t.Fatal(err)
			}
		}
		for _, v := range r.verdicts {
			if v.Rule == "every" {
				reached = max(reached, v.From, v.To)
			}
		}
		r.verdicts = r.verdicts[:0]
		if late := time.Duration(t0 + int64(i)*ms - reached); late > 10*time.Second {
			bug.Shows("the verdicts of the `all` rule are %v late, and the slow rules are %q", late, r.Slow())
		}
	}
}
