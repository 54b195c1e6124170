package network

import (
	"context"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/skewmon/skewmon/internal/clock/socktime"
)

// longestNap is under the least delay of the measured network, so a sleeping
// courier need not be woken for a new packet.
const longestNap = 300 * time.Microsecond

// courier delivers for many pipes, on a thread of its own. The runtime's timers
// would be up to a millisecond late, which is as long as the delays themselves.
type courier struct {
	mu sync.Mutex
	// calls has one item for each pipe that holds something, the soonest last.
	calls    []call
	lateness *hdrhistogram.Histogram
}

type call struct {
	pipe *pipe
	due  int64
}

func newCourier() *courier { return &courier{lateness: newLateness()} }

func (c *courier) call(p *pipe, due int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	place := sort.Search(len(c.calls), func(i int) bool { return c.calls[i].due <= due })
	c.calls = slices.Insert(c.calls, place, call{p, due})
}

// take gives a pipe that is due, or else how long to wait.
func (c *courier) take(now int64) (*pipe, time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.calls) == 0 {
		return nil, longestNap
	}
	last := len(c.calls) - 1
	soonest := c.calls[last]
	if soonest.due > now {
		return nil, min(time.Duration(soonest.due-now), longestNap)
	}
	c.calls = slices.Delete(c.calls, last, last+1)
	_ = c.lateness.RecordValue(time.Duration(now - soonest.due).Microseconds()) // Over a minute is left out.
	return soonest.pipe, 0
}

func (c *courier) run(ctx context.Context) {
	nap := preciseNaps()
	for ctx.Err() == nil {
		now := socktime.Now()
		p, wait := c.take(now)
		if p == nil {
			nap(wait)
			continue
		}
		next := p.deliver(now)
		if next != none {
			c.call(p, next)
		}
	}
}
