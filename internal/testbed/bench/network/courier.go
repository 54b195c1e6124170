package network

import (
	"context"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/skewmon/skewmon/internal/clock/socktime"
	"github.com/skewmon/skewmon/internal/testbed/punctual"
)

// longestNap is under the least delay of the measured network, so a sleeping
// courier need not be woken for a new packet.
const longestNap = 300 * time.Microsecond

// shortestNap is about the CPU time that a nap costs on a virtual machine.
const shortestNap = 10 * time.Microsecond

// courier delivers for many pipes, on a processor of its own. The runtime's timers
// would be up to a millisecond late, which is as long as the delays themselves.
type courier struct {
	inlets inlets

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

// deliverOne serves a pipe that is due, or else says how long to wait. Any goroutine may call it.
func (c *courier) deliverOne() (wait time.Duration) {
	now := socktime.Now()
	p, wait := c.take(now)
	if p == nil {
		return wait
	}
	next := p.deliver(now)
	if next != none {
		c.call(p, next)
	}
	return 0
}

// help delivers all that is due.
func (c *courier) help() {
	for wait := time.Duration(0); wait == 0; {
		wait = c.deliverOne()
	}
}

func (c *courier) run(ctx context.Context, sleeper *punctual.Sleeper) {
	defer sleeper.Close()
	for ctx.Err() == nil {
		wait := c.deliverOne()
		if wait < shortestNap {
			wait = 0
		}
		c.inlets.serve(sleeper, wait)
	}
}
