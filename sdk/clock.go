package sdk

import (
	"time"

	"github.com/skewmon/skewmon/internal/clock/refclock"
	"github.com/skewmon/skewmon/internal/clock/socktime"
	"github.com/skewmon/skewmon/internal/model/event"
)

// Clock reads a process's wall clock, in Unix nanoseconds, and its monotonic
// clock, in nanoseconds from any origin. The two are slewed together, so a move of
// one against the other is a step. No bound rests on the rate of either.
type Clock func() (wall, monotonic int64)

// SystemClock is the machine's own Clock.
func SystemClock() (wall, monotonic int64) {
	now := time.Now()
	return now.UnixNano(), int64(now.Sub(started)) + 1
}

var started = time.Now()

const (
	// leastStep is the smallest move of wall against monotonic time that counts as a step.
	leastStep = int64(20 * time.Microsecond)
	// maxRereads bounds the search for two readings that agree.
	maxRereads = 3
)

// watch reads a Clock and notices when its wall clock steps.
type watch struct {
	clock Clock
	// wall and mono are the newest reading.
	wall, mono int64
}

func newWatch(clock Clock) watch {
	w := watch{clock: clock, mono: -event.MaxTime}
	w.read()
	return w
}

// read takes a reading, and returns the step since the one before, or 0.
//
// The two clocks cannot be read at once, so being preempted between them looks
// like a step. A real one is still there at the next reading.
func (w *watch) read() (step int64) {
	before := w.wall - w.mono
	for previous, rereads := before, 0; ; rereads++ {
		wall, mono := w.clock()
		w.wall, w.mono = min(max(wall, 0), event.MaxTime), max(mono, w.mono)
		epoch := w.wall - w.mono
		if near(epoch, before) {
			return 0
		}
		if near(epoch, previous) || rereads == maxRereads {
			return epoch - before
		}
		previous = epoch
	}
}

// glance reads the monotonic clock against the steady one. It keeps nothing, so it
// cannot hide a step from the next event.
func (w *watch) glance() (g refclock.Glance) {
	g.After = socktime.Now()
	for range maxRereads {
		g.Before = g.After
		_, mono := w.clock()
		g.Reading = max(mono, w.mono)
		if g.After = socktime.Now(); near(g.After, g.Before) {
			break
		}
	}
	return g
}

func near(a, b int64) bool { return a-b < leastStep && b-a < leastStep }
