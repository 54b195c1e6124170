package storm

import (
	"time"

	"github.com/skewmon/skewmon/internal/base/serial"
)

// Gauge follows how fast one predicate finds violations.
type Gauge struct {
	// recent has its violations, and recentLikely those that are not unlikely. A crowd counts witnesses.
	recent, recentLikely leakyBucket
	witnesses            tally
}

// Crowded notes a witness of a large group, and reports whether it begins a fold of the given length.
//
// A crowd's witnesses are too dear to count for a whole second. Their rate is taken over
// crowdWindow, and a storm goes on if another comes in the window in which its fold ends.
func (g *Gauge) Crowded(from, length int64, mayFold bool) bool {
	const crowdWindow = int64(10 * time.Millisecond)
	const most = stormRate * crowdWindow / int64(time.Second)
	if g.witnesses.add(from/crowdWindow) <= most || !mayFold {
		return false
	}
	g.witnesses = tally{(from + length) / crowdWindow, most}
	return true
}

// Visit saves or restores the gauge.
func (g *Gauge) Visit(c *serial.Codec) {
	serial.Ints(c, &g.witnesses.window, &g.witnesses.count)
	serial.Ints(c, &g.recent, &g.recentLikely)
}

// Busy notes a violation, and reports whether the predicate is among the rule's busiest:
// it has half of an even share of a storm, and some violations a second in any case.
func (g *Gauge) Busy(o Violation, predicates int) bool {
	drain := min(2*int64(predicates)*int64(time.Second)/stormRate, busyLevel/4)
	busy := g.recent.pour(o.From, drain)
	if o.Unlikely {
		return busy
	}
	return g.recentLikely.pour(o.From, drain)
}

// leakyBucket is the label at which it will be empty.
type leakyBucket int64

// busyLevel is how full a busy predicate's bucket is. It holds twice that.
const busyLevel = int64(time.Second / 2)

// pour adds a violation that takes so long to drain, and reports whether they come faster than that.
func (b *leakyBucket) pour(from, drain int64) bool {
	level := min(max(int64(*b)-from, 0)+drain, 2*busyLevel)
	*b = leakyBucket(from + level)
	return level > busyLevel
}

// tally counts in the latest window of time.
type tally struct{ window, count int64 }

// add counts one more in the given window. An earlier window is not counted.
func (t *tally) add(window int64) int64 {
	if window > t.window || t.count == 0 {
		*t = tally{window: window}
	}
	if window < t.window {
		return 0
	}
	t.count++
	return t.count
}
