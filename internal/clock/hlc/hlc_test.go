package hlc

import (
	"math/rand/v2"
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
)

func TestRisesWhateverTheClocksDo(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	times := []int64{0, 1, 1.8e18, 1.8e18 + 1, 1.8e18 + event.HLCGrain, 1.9e18, event.MaxTime}
	counters := []uint64{0, 1, maxCounter - 1, maxCounter, 1<<64 - 1}
	for range 1000 {
		var c Clock
		var last event.HLC
		for range 20 {
			var seen event.HLC
			if random.IntN(4) == 0 {
				seen = event.HLC{L: times[random.IntN(len(times))], C: counters[random.IntN(len(counters))]}
				c.Observe(seen)
			}
			physical := times[random.IntN(len(times))]
			h := c.Tick(physical)
			if !last.Less(h) || !seen.Less(h) || h.L < physical || h.C > maxCounter {
				t.Fatalf("after %v, having seen %v, a reading of %d gave %v", last, seen, physical, h)
			}
			last = h
		}
	}
}

func TestFollowsThePhysicalClock(t *testing.T) {
	var c Clock
	for _, step := range []struct {
		physical int64
		want     event.HLC
	}{
		{1, event.HLC{L: event.HLCGrain}},
		{event.HLCGrain, event.HLC{L: event.HLCGrain, C: 1}},
		{event.HLCGrain + 1, event.HLC{L: 2 * event.HLCGrain}},
	} {
		if got := c.Tick(step.physical); got != step.want {
			t.Errorf("Tick(%d) = %v, want %v", step.physical, got, step.want)
		}
	}
}
