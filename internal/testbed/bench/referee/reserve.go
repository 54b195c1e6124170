package referee

import (
	"math/bits"
	"runtime"
	"time"
)

// usualLag is about how much more truth than Config.Keep is held while verdicts are prompt.
const usualLag = 500 * time.Millisecond

// Reserve makes room for towers with these changes a second, and so many messages for each change. It touches that
// memory, and as much again, which the collector will let the heap grow into. On a virtual machine the first touch
// of a huge page can stop a core for 5 ms, and during the run that would count as the monitor's delay.
func (r *Referee) Reserve(rates []float64, heard float64) {
	type tower struct {
		*history
		changes float64
		spare   history
	}
	var towers []tower
	for i := r.config.First; i < r.config.End; i++ {
		towers = append(towers, tower{history: &r.histories[i], changes: rates[i] * (r.config.Keep + usualLag).Seconds()})
	}
	inParallel(towers, 1, func(t *tower) {
		for _, h := range []*history{t.history, &t.spare} {
			h.changes.reserve(t.changes)
			h.heard.reserve(t.changes * heard)
		}
	})
	runtime.GC()
}

// reserve needs an empty ring.
func (r *ring[T]) reserve(items float64) {
	r.items = make([]T, 1<<bits.Len(uint(items)))
	clear(r.items)
}
