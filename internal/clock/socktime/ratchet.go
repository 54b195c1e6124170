package socktime

import (
	"sync/atomic"
	"time"
)

// longestHold is the most that a ratchet waits for its source to catch up. Cores disagree by far less.
// To skip each such dip would add it to the time again and again, and a clock that runs fast gives false bounds.
const longestHold = int64(10 * time.Millisecond)

// ratchet makes a clock rise at every reading, though some kernels and hypervisors let theirs go back.
// It then seems to have stopped for a moment, which only widens bounds. Equal readings would lose
// the order of an event and a reply.
type ratchet struct {
	source func() int64
	// shift is added to the source, and latest is the greatest reading so far.
	shift, latest atomic.Int64
}

func (r *ratchet) read() int64 {
	for {
		// In this order, no reading that is taken meanwhile makes the source seem to have gone back.
		latest, shift := r.latest.Load(), r.shift.Load()
		now := r.source() + shift
		if latest-now > longestHold {
			r.shift.CompareAndSwap(shift, shift+latest-now)
			continue
		}
		now = max(now, latest+1)
		for latest < now && !r.latest.CompareAndSwap(latest, now) {
			latest = r.latest.Load()
		}
		return now
	}
}
