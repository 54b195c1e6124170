package tally

import (
	"math/rand/v2"
	"testing"
)

func TestTallyBoundsTheTotalAndIsExactWithABucketForEachLabel(t *testing.T) {
	var tally Tally
	for seed := range uint64(100) {
		rng := rand.New(rand.NewPCG(seed, 0))
		length := []int64{200, 3000}[seed%2]
		tally.Reset(0, length)
		want := make([]float64, length)
		for member := range 5 {
			own, reach := make([]float64, length), rng.Int64N(40)
			for from := -rng.Int64N(reach + 1); from < length; from += rng.Int64N(30) {
				weight := float64(1 + rng.IntN(9))
				tally.Add(member, from, from+reach, weight)
				for at := max(from, 0); at <= min(from+reach, length-1); at++ {
					own[at] = max(own[at], weight)
				}
			}
			for at := range own {
				want[at] += own[at]
			}
		}
		most := tally.Close()
		for at, total := range want {
			if got := tally.At(int64(at)); got < total || got > most || length < 1<<bucketBits && got != total {
				t.Fatalf("seed %d: the bound at %d is %v, the total %v, and the greatest %v", seed, at, got, total, most)
			}
		}
	}
}
