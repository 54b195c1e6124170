package simd_test

import (
	"math"
	"math/rand/v2"
	"slices"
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

func TestFruitlessKeepsWhatLastInDoesNotFind(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	edges := []uint32{0, math.MaxInt32 - 200, math.MaxUint32 - 400}
	number := func() uint32 { return edges[random.IntN(len(edges))] + random.Uint32N(401) }
	for range 5000 {
		items, searches := make([]uint32, random.IntN(50)), make([]simd.Search, random.IntN(10))
		for i := range items {
			items[i] = number()
		}
		var want []uint32
		for i := range searches {
			s := simd.Search{End: random.Uint32N(55), From: number(), Span: random.Uint32N(100), Tag: random.Uint32()}
			searches[i] = s
			if s.End < simd.Window || int(s.End) > len(items) || simd.LastIn(items[s.End-simd.Window:s.End], s.From, s.Span) < 0 {
				want = append(want, s.Tag)
			}
		}
		tags := make([]uint32, len(searches))
		if got := tags[:simd.Fruitless(items, searches, tags)]; !slices.Equal(got, want) {
			t.Fatalf("Fruitless(%v, %v) = %v, want %v", items, searches, got, want)
		}
	}
}
