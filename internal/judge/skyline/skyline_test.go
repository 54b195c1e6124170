package skyline

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestSkylineIsTheGreatestOfWhatWasRaised(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var s Skyline
		want := slices.Repeat([]int64{Ground}, 41)
		for range 20 {
			from, to, height := random.Int64N(40), random.Int64N(41), random.Int64N(9)
			s.Raise(from, to, height)
			for at := from; at < to; at++ {
				want[at] = max(want[at], height)
			}
			for at := range int64(40) {
				got, until := s.At(at)
				if got != want[at] || until <= 40 && want[until] == got || s.Highest(at, 40) != slices.Max(want[at:]) {
					t.Fatalf("seed %d: at %d of %v, want %v", seed, at, s, want)
				}
			}
		}
	}
}
