package node

import (
	"context"
	"runtime"
	"sync"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/base/workerpool"
)

// Questions about the past can keep any number of cores busy, and Go has no priorities. So they work in short spells,
// and rest after each, to keep together to the cores that live events can spare. See journal/decisions/history-beside-live-load.md.

const (
	// A core is left for each liveEvents a second. It could save four times as many, but only with longer flush intervals.
	liveEvents = 250_000
	loadFading = 0.9
	loadEvery  = 250 * time.Millisecond
	// Questions always get leastShare of the cores.
	leastShare, briefShare = 0.03, 0.5
	// Up to credit of work that they have left undone may be made up for at briefShare, so that a single question is quick.
	credit = 200 * time.Millisecond
	// A spell that took over longestSpell has waited for a disk or a reader.
	longestSpell = 5 * time.Millisecond
)

// pacer is shared by all such questions. The zero value is ready.
type pacer struct {
	mu           sync.Mutex
	steady, peak allowance
	// live is how many cores the live events need.
	live float64
}

// allowance is a token bucket of work. It holds what has yet to be rested for, as of a time.
type allowance struct {
	owed    time.Duration
	settled time.Time
}

// spend returns how long to rest, to use no more than so many cores.
func (a *allowance) spend(now time.Time, work time.Duration, cores float64, credit time.Duration) time.Duration {
	earned := time.Duration(float64(min(now.Sub(a.settled), time.Hour)) * cores)
	a.owed, a.settled = max(a.owed-earned, -credit)+work, now
	return time.Duration(float64(a.owed) / cores)
}

// rest returns how long to rest after a spell of work.
func (p *pacer) rest(now time.Time, spell time.Duration, cores float64) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	work, spare := min(spell, longestSpell), cores-p.live
	return max(p.steady.spend(now, work, max(spare, cores*leastShare), credit), p.peak.spend(now, work, max(spare, cores*briefShare), time.Millisecond))
}

func (n *Node) watchLoad(ctx context.Context) {
	for before, looked := n.savedEvents(), time.Now(); ctxtime.Sleep(ctx, loadEvery); looked = time.Now() {
		events := n.savedEvents()
		needed := (float64(events) - float64(before)) / time.Since(looked).Seconds() / liveEvents
		n.pacer.mu.Lock()
		// A node that stalls saves few events, and has all the less to spare.
		n.pacer.live = min(max(needed, n.pacer.live*loadFading), 2*float64(workerpool.Cores()))
		n.pacer.mu.Unlock()
		before = events
	}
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
	began, cores := time.Now(), float64(workerpool.Cores())
	return func() error {
		now := time.Now()
		if rest := n.pacer.rest(now, now.Sub(began), cores); rest > 0 {
			ctxtime.Sleep(ctx, rest)
		} else {
			runtime.Gosched()
		}
		began = time.Now()
		return ctx.Err()
	}
}
