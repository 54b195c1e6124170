// Package hlc keeps a hybrid logical clock: stamps that follow the physical
// clock where they can, and rise strictly whatever it does.
package hlc

import "github.com/skewmon/skewmon/internal/model/event"

// maxCounter is where the counter carries into L. A frozen clock, or one stamp
// from the far future, leaves the counter to do all the rising, and it must
// stay exact in languages whose numbers are floats.
const maxCounter = 1 << 32

// Clock issues stamps. The zero value is ready. It is not safe for concurrent use.
type Clock struct {
	greatest event.HLC
}

// Observe makes every later stamp exceed h. No stamp is too far ahead to be
// observed: refusing it would lose the order that it records.
func (c *Clock) Observe(h event.HLC) {
	if c.greatest.Less(h) {
		c.greatest = h
	}
}

// Tick returns the stamp of an event read at physical, which must lie between 0
// and event.MaxTime.
func (c *Clock) Tick(physical int64) event.HLC {
	switch h := &c.greatest; {
	case physical > h.L:
		*h = event.HLC{L: roundUp(physical)}
	case h.C >= maxCounter:
		*h = event.HLC{L: roundUp(h.L + 1)}
	default:
		h.C++
	}
	return c.greatest
}

func roundUp(t int64) int64 { return (t + event.HLCGrain - 1) &^ (event.HLCGrain - 1) }
