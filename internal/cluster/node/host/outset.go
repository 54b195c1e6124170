package host

import (
	"sync"
	"sync/atomic"
	"time"
)

// Outsets are merged while they span less than one part in outsetShare of their age.
const outsetShare = 16

// outsets are where the shard stood when the replica started, by its own disk, and then about once a tick. An outage adds none.
type outsets struct {
	// recovered is the last entry of that disk which is known to be committed, and first the last verdict up to it.
	recovered, first atomic.Uint64

	mu    sync.Mutex
	later []outset
}

type outset struct {
	at      time.Duration
	verdict uint64
}

// noteOutset takes the index at which the Machine stands.
func (g *Group) noteOutset(index uint64) {
	if index <= g.outsets.recovered.Load() {
		_, last := g.Machine.Verdicts().Bounds()
		g.outsets.first.Store(last)
	}
}

// noteLaterOutset is called before each entry is applied. Nothing else writes them.
func (g *Group) noteLaterOutset(now time.Duration) {
	o := &g.outsets
	if n := len(o.later); n > 0 && now-o.later[n-1].at < tickEvery {
		return
	}
	_, last := g.Machine.Verdicts().Bounds()
	o.add(outset{now, last})
}

func (o *outsets) add(newest outset) {
	o.mu.Lock()
	defer o.mu.Unlock()
	kept := o.later[:0]
	for _, next := range o.later {
		if n := len(kept); n > 1 && (next.at-kept[n-2].at)*outsetShare < newest.at-next.at {
			// The earlier verdict stands for both, so that none is skipped.
			kept[n-1].at = next.at
		} else {
			kept = append(kept, next)
		}
	}
	kept = append(kept, newest)
	o.later = kept
}

// Outset returns the replica's last verdict of some time ago, or a little before, unless it has not moved on since.
func (g *Group) Outset(within time.Duration) (verdict uint64, ok bool) {
	o, since := &g.outsets, g.now()-within
	if since < 0 {
		return o.first.Load(), true
	}
	return o.after(since)
}

func (o *outsets) after(since time.Duration) (verdict uint64, ok bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, next := range o.later {
		if next.at > since {
			return next.verdict, true
		}
	}
	return 0, false
}
