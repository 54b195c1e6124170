// Package crew shares short bursts of work among several cores.
//
// Waking a core takes about 100 µs, and reading what another core wrote about a
// thousandth of that for each cache line. So hands stay awake from one burst to the
// next, and each starts on the same part of every burst.
package crew

import (
	"sync"
	"sync/atomic"
)

// patience is how often a hand looks for news before it gives up its core. That
// takes some tens of microseconds.
const patience = 100_000

// working counts the hands of all crews that hold a core. A node has a crew for each
// shard, and one that finds the cores taken does without help.
var working atomic.Int64

// Crew is a number of hands. One goroutine may call its methods at a time.
type Crew struct {
	// present says which hands have a goroutine.
	present []atomic.Bool
	burst   atomic.Pointer[burst]
}

// New returns a crew of at least one hand. It holds no goroutines while unused.
func New(hands int) *Crew { return &Crew{present: make([]atomic.Bool, max(hands, 1))} }

// Size is the number of hands.
func (c *Crew) Size() int { return len(c.present) }

type burst struct {
	do    func(hand, task int)
	parts []part
	// left and done both count the unfinished tasks.
	left atomic.Int64
	done sync.WaitGroup
}

// part is one hand's run of tasks. It fills a cache line.
type part struct {
	next atomic.Int64
	end  int64
	_    [48]byte
}

// Each calls do once for each task below n, and returns when all are done. The
// caller is hand 0. It never waits for a hand that has not begun, so on a busy
// machine it loses little against working alone.
func (c *Crew) Each(n int, do func(hand, task int)) {
	hands := min(c.Size(), n)
	if hands <= 1 {
		for task := range n {
			do(0, task)
		}
		return
	}
	b := &burst{do: do, parts: make([]part, hands)}
	for i := range b.parts {
		b.parts[i].next.Store(int64(i * n / hands))
		b.parts[i].end = int64((i + 1) * n / hands)
	}
	b.left.Store(int64(n))
	b.done.Add(n)
	c.burst.Store(b)
	working.Add(1)
	defer working.Add(-1)
	c.summon(hands)
	b.work(0)
	for i := 0; i < patience && b.left.Load() > 0; i++ { //nolint:revive // Sleeping would move the caller to another core.
	}
	b.done.Wait()
}

// Dismiss says that no burst follows soon.
func (c *Crew) Dismiss() { c.burst.Store(nil) }

func (c *Crew) summon(hands int) {
	started := false
	for hand := 1; hand < hands && working.Load() < int64(c.Size()); hand++ {
		if c.present[hand].CompareAndSwap(false, true) {
			started = true
			working.Add(1)
			go c.help(hand)
		}
	}
	if started {
		// The runtime keeps the newest goroutine from other cores for a while.
		go func() {}()
	}
}

func (c *Crew) help(hand int) {
	defer c.present[hand].Store(false)
	defer working.Add(-1)
	var last *burst
	for looks := 0; looks < patience; looks++ {
		switch b := c.burst.Load(); {
		case b == nil || hand >= len(b.parts):
			return
		case b != last:
			b.work(hand)
			last, looks = b, 0
		}
	}
}

// work does a hand's own part, and then what is left of the others'.
func (b *burst) work(hand int) {
	finished := 0
	for i := range b.parts {
		p := &b.parts[(hand+i)%len(b.parts)]
		for task := p.next.Add(1) - 1; task < p.end; task = p.next.Add(1) - 1 {
			b.do(hand, int(task))
			finished++
		}
	}
	if finished > 0 {
		b.done.Add(-finished)
		b.left.Add(int64(-finished))
	}
}
