package skew

import (
	"math/rand/v2"
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
)

func TestOneReadingStandsForAllOfAFramesBounds(t *testing.T) {
	t.Parallel()
	rng := rand.New(rand.NewPCG(1, 1))
	// Their references differ, and may contradict each other.
	measured := func() (*Clock, int64) {
		clock := Clock{measured: uint8(1 + rng.IntN(event.MaxBounds))}
		clock.n = clock.measured
		for i, ref := range rng.Perm(event.MaxBounds)[:clock.n] {
			lo := rng.Int64N(20) - 10
			clock.bounds[i] = event.Bound{Ref: uint64(ref + 1), Range: event.Range{Lo: lo, Hi: lo + rng.Int64N(10)}}
		}
		return &clock, rng.Int64N(40)
	}
	for range 20_000 {
		a, aTime := measured()
		b, bTime := measured()
		if before := aTime < a.CertainlyBefore(b, bTime); before != (Compare(a, b, aTime-bTime, false) == Before) {
			t.Fatalf("%d on %v against %d on %v: %v", aTime, a.bounds, bTime, b.bounds, before)
		}
	}
}
