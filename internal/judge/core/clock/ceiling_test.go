package clock_test

import (
	"math/rand/v2"
	"testing"

	"github.com/skewmon/skewmon/internal/judge/core/clock"
	"github.com/skewmon/skewmon/internal/model/event"
)

// The clocks have up to four of seven references, in any order.
func TestUnderACeilingNoLaterHLCIsAnEarlierEvent(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 73))
	draw := func(refs int) *clock.Clock {
		c := &clock.Clock{Shift: rng.Int64N(20) - 10, N: rng.Int32N(event.MaxBounds + 1)}
		for i, ref := range rng.Perm(refs)[:c.N] {
			c.Bounds[i] = event.Bound{Ref: uint64(ref + 1), Range: event.Range{Lo: c.Shift - rng.Int64N(20), Hi: c.Shift + rng.Int64N(20)}}
		}
		return c
	}
	var room clock.Headroom
	held := 0
	for range 20_000 {
		refs := 4 + rng.IntN(4)
		own, reading, hlc, label := draw(refs), int64(1000), event.HLC{L: 1000 + rng.Int64N(20)}, 1000-rng.Int64N(40)
		room.Set(reading, hlc, own, label)
		ceiling, clocks, drags := clock.NoCeiling, []*clock.Clock{draw(refs), draw(refs)}, []int64{rng.Int64N(20), rng.Int64N(20)}
		for i, c := range clocks {
			ceiling.Add(c, drags[i])
		}
		if !room.Holds(&ceiling) {
			continue
		}
		held++
		for i, c := range clocks {
			earliest := hlc.L - drags[i]
			if skew, related := clock.Between(c, own); earliest-c.Shift < label || related && earliest < reading+skew.Lo {
				t.Fatalf("%+v fits above %+v at %d, though it reads %d", c, own, hlc.L, earliest)
			}
		}
	}
	if held < 2000 {
		t.Errorf("only %d fitted", held)
	}
}
