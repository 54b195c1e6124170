package simd_test

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/skewmon/skewmon/internal/base/simd"
)

func TestLastInFindsWhatALoopFinds(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	edges := []uint32{0, math.MaxInt32 - 20, math.MaxUint32 - 40}
	number := func() uint32 { return edges[random.IntN(len(edges))] + random.Uint32N(41) }
	for range 20_000 {
		items, from, span, want := make([]uint32, random.IntN(70)), number(), number()>>random.IntN(33), -1
		for i := range items {
			items[i] = number()
			if items[i]-from < span {
				want = i
			}
		}
		if got := simd.LastIn(items, from, span); got != want {
			t.Fatalf("LastIn(%v, %d, %d) = %d, want %d", items, from, span, got, want)
		}
	}
}
