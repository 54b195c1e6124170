package node

import (
	"context"
	"runtime"
	"sync"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
)

// Questions about the past can keep any number of cores busy, and Go has no priorities. So they work in short
// spells, and let other goroutines run after each. On a busy node they also rest, to keep to a share of the cores together.

const (
	// A node is busy while it saves busyEvents a second for each core.
	busyEvents = 50_000
	loadEvery  = 250 * time.Millisecond
	// They then get one part in pastParts of the cores, and what they have left unused in the last pastCredit.
	pastParts  = 8
	pastCredit = time.Second
	// A spell that took over longestSpell has waited for a disk or a reader.
	longestSpell = 2 * time.Millisecond
)

// pacer is shared by all such questions. The zero value is ready.
type pacer struct {
	mu sync.Mutex
	// paid is when the work so far has been rested for.
	paid time.Time
	// The node had saved so many events when its load was last looked at.
	looked time.Time
	events uint64
	busy   bool
}

// rest returns how long to rest after a spell of work. saved counts the node's events.
func (p *pacer) rest(now time.Time, spell time.Duration, cores int, saved func() uint64) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if since := now.Sub(p.looked); since >= loadEvery {
		events := saved()
		p.busy = float64(events)-float64(p.events) > busyEvents*float64(cores)*since.Seconds()
		p.looked, p.events = now, events
	}
	if !p.busy {
		return 0
	}
	p.paid = now.Add(max(p.paid.Sub(now), -pastCredit) + min(spell, longestSpell)*pastParts/time.Duration(cores))
	return p.paid.Sub(now)
}

func (n *Node) savedEvents() (events uint64) {
	for _, h := range n.view.Load().held {
		if h != nil {
			events += h.Machine.Usage().Events
		}
	}
	return events
}

// Pace implements api.History.
func (n *Node) Pace(ctx context.Context) func() error {
	began, cores := time.Now(), runtime.GOMAXPROCS(0)
	return func() error {
		now := time.Now()
		if rest := n.pacer.rest(now, now.Sub(began), cores, n.savedEvents); rest > 0 {
			ctxtime.Sleep(ctx, rest)
		} else {
			runtime.Gosched()
		}
		began = time.Now()
		return ctx.Err()
	}
}
