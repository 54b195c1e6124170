// Package spare keeps questions about the past to the cores that live events can spare.
//
// They can keep any number busy, and Go has no priorities. So they work in short spells, and rest after each.
// See journal/decisions/history-beside-live-load.md.
package spare

import (
	"context"
	"runtime"
	"sync"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/base/workerpool"
)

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

// Pacer is shared by all such questions. The zero value is ready.
type Pacer struct {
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
func (p *Pacer) rest(now time.Time, spell time.Duration, cores float64) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	work, spare := min(spell, longestSpell), cores-p.live
	return max(p.steady.spend(now, work, max(spare, cores*leastShare), credit), p.peak.spend(now, work, max(spare, cores*briefShare), time.Millisecond))
}

// WatchLoad follows the count of saved events until ctx ends.
func (p *Pacer) WatchLoad(ctx context.Context, saved func() uint64) {
	for before, looked := saved(), time.Now(); ctxtime.Sleep(ctx, loadEvery); looked = time.Now() {
		events := saved()
		needed := (float64(events) - float64(before)) / time.Since(looked).Seconds() / liveEvents
		p.mu.Lock()
		// A node that stalls saves few events, and has all the less to spare.
		p.live = min(max(needed, p.live*loadFading), 2*float64(workerpool.Cores()))
		p.mu.Unlock()
		before = events
	}
}

// Pace returns what a question calls after each spell of work.
func (p *Pacer) Pace(ctx context.Context) func() error {
	began, cores := time.Now(), float64(workerpool.Cores())
	return func() error {
		now := time.Now()
		if rest := p.rest(now, now.Sub(began), cores); rest > 0 {
			ctxtime.Sleep(ctx, rest)
		} else {
			runtime.Gosched()
		}
		began = time.Now()
		return ctx.Err()
	}
}
