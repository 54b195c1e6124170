// Package storm decides when violations come too fast to be published one by one.
//
// A rule has a Meter, and each of its predicates a Gauge. While both read high, the predicate
// publishes one fold for a stretch of time, in place of its violations there. They count by
// label time, never by the wall clock, so every replica folds the same ones.
package storm

import (
	"time"

	"github.com/skewmon/skewmon/internal/base/serial"
)

// A rule folds only where stormRate violations have been found within the last second. Those
// inside folds count too, so a storm that goes on need publish none singly. Folds are searched
// for just enough of them, evenly over time, and the rest of their time is passed over.
const (
	stormRate = 100_000
	// Violations are counted by the tick of label time. A rule remembers keptTicks, for predicates that lag.
	ticksPerSecond, keptTicks = 16, 64
	// Tick is the length of one.
	Tick = int64(time.Second) / ticksPerSecond
	// tickQuota makes up the rate without the tick that has just begun, and with a tenth to spare.
	tickQuota = stormRate * 11 / 10 / (ticksPerSecond - 1)
)

// Violation is a violation as a storm counts it.
type Violation struct {
	From     int64
	Unlikely bool
}

// census counts violations: all of them, and those that are not unlikely.
type census struct{ all, likely int64 }

// against is the count that decides whether a violation folds. Unlikely ones fold first:
// the others fold only if they pass the rate by themselves.
func (c census) against(unlikely bool) int64 {
	if unlikely {
		return c.all
	}
	return c.likely
}

// Meter counts a rule's violations in the latest ticks. It changes only between waves.
type Meter [keptTicks]struct {
	tick int64
	census
}

// Add counts a violation, unless its tick is too old to be kept.
func (m *Meter) Add(o Violation) {
	tick := o.From / Tick
	slot := &m[uint64(tick)%keptTicks]
	if tick > slot.tick {
		slot.tick, slot.census = tick, census{}
	}
	if tick < slot.tick {
		return
	}
	slot.all++
	if !o.Unlikely {
		slot.likely++
	}
}

func (m *Meter) in(tick int64) census {
	if slot := &m[uint64(tick)%keptTicks]; slot.tick == tick {
		return slot.census
	}
	return census{}
}

// Exceeded reports whether the second that ends with a violation's tick has passed the rate.
func (m *Meter) Exceeded(o Violation) bool {
	var found int64
	for back := range int64(ticksPerSecond) {
		found += m.in(o.From/Tick - back).against(o.Unlikely)
	}
	return found >= stormRate
}

// Wanted returns how many more violations must be found in a label's tick, for the storm to be seen to go on.
func (m *Meter) Wanted(label int64, unlikely bool) int64 {
	return tickQuota - m.in(label/Tick).against(unlikely)
}

// Visit saves or restores the meter.
func (m *Meter) Visit(c *serial.Codec) {
	for i := range m {
		serial.Ints(c, &m[i].tick, &m[i].all, &m[i].likely)
	}
}
