package skew

import (
	"math/rand/v2"
	"testing"

	"github.com/skewmon/skewmon/internal/judge/bounds"
	"github.com/skewmon/skewmon/internal/model/event"
)

const runEpsilon = 20

// randomRun returns clocks around one offset. Few are of a kind that a summary cannot hold.
func randomRun(rng *rand.Rand) []Clock {
	place, widest, firstRef := rng.Int64N(runEpsilon)-runEpsilon/2, 1+rng.Int64N(2*runEpsilon), 1+rng.Uint64N(4)
	around := func() event.Range {
		at := place + rng.Int64N(3)
		return event.Range{Lo: at - rng.Int64N(widest), Hi: at + rng.Int64N(widest)/2}
	}
	seldom := func() bool { return rng.IntN(100) == 0 }
	clocks := make([]Clock, fewClocks+1+rng.IntN(3))
	for i := range clocks {
		c := &clocks[i]
		*c = Clock{Spread: around(), Shift: place, Carried: seldom(), Astray: seldom(), sharp: rng.IntN(2) == 0, recalls: rng.IntN(4) == 0, known: around()}
		c.measured = uint8(1 + rng.IntN(3))
		for j := range c.measured {
			c.bounds[j] = event.Bound{Ref: firstRef + uint64(j), Range: around()}
		}
		c.n = c.measured
		switch rng.IntN(100) {
		case 0:
			c.bounds[c.n], c.n = event.Bound{Range: around()}, c.n+1
		case 1:
			c.measured, c.n = 0, 0
		case 2:
			c.shows = 1 + rng.Int64N(runEpsilon)
		case 3:
			c.lead.shown = 1
		case 4:
			c.bounds[0].Range = bounds.Moved(c.bounds[0].Range, runEpsilon)
		case 5:
			c.then = &randomRun(rng)[0]
		}
	}
	return clocks
}

func TestRunsOfClocksAgreeAsEachDoesWithEach(t *testing.T) {
	t.Parallel()
	rng, seen := rand.New(rand.NewPCG(1, 2)), map[Agreement]int{}
	for range 100_000 {
		a, b := randomRun(rng), randomRun(rng)
		want := AgreeAll(a, b, runEpsilon)
		if got := AgreeRuns(a, b, runEpsilon); got != want {
			t.Fatalf("got %d, want %d, of %+v and %+v", got, want, a, b)
		}
		seen[want]++
	}
	if min(seen[Confirmed], seen[Declared], seen[Skewed]) < 1000 {
		t.Errorf("the outcomes were only %v", seen)
	}
}
