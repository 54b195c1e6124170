package host

import (
	"sync"
	"sync/atomic"
	"time"
)

// Outsets are merged while they span less than one part in outsetShare of their age.
const outsetShare = 16

// longestInStep is the longest wait for an entry that does not put a replica out of step.
const longestInStep = 4 * tickEvery

// outsets are where the shard stood when the replica started, by its own disk, and then before each entry.
type outsets struct {
	// recovered is the last entry of that disk which is known to be committed, and first the last verdict up to it.
	recovered, first atomic.Uint64
	// reached is a time that the cluster had reached by then.
	reached atomic.Int64

	mu    sync.Mutex
	later []outset
}

// outset says that a verdict was the last until a time. inStep says that the replica was following its shard.
type outset struct {
	at      time.Duration
	verdict uint64
	inStep  bool
}

// noteOutset takes the index at which the Machine stands.
func (g *Group) noteOutset(index uint64) {
	if index <= g.outsets.recovered.Load() {
		_, last := g.Machine.Verdicts().Bounds()
		g.outsets.reached.Store(g.Machine.ClusterTime())
		g.outsets.first.Store(last)
	}
}

// noteLaterOutset is called before each entry is applied.
func (g *Group) noteLaterOutset(now time.Duration) {
	_, last := g.Machine.Verdicts().Bounds()
	g.outsets.note(now, last, g.Serving())
}

func (o *outsets) note(now time.Duration, last uint64, serving bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	n := len(o.later)
	newest := outset{now, last, serving && n > 0 && now-o.later[n-1].at <= longestInStep}
	if n > 0 && o.later[n-1].verdict == last && o.later[n-1].inStep == newest.inStep {
		o.later[n-1] = newest
	} else {
		o.add(newest)
	}
}

// add needs the lock.
func (o *outsets) add(newest outset) {
	kept := o.later[:0]
	for _, next := range o.later {
		if n := len(kept); n > 1 && (next.at-kept[n-2].at)*outsetShare < newest.at-next.at {
			// The earlier verdict stands for both, so that none is skipped.
			kept[n-1].at, kept[n-1].inStep = next.at, kept[n-1].inStep && next.inStep
		} else {
			kept = append(kept, next)
		}
	}
	kept = append(kept, newest)
	o.later = kept
}

// Outset returns the replica's last verdict of some time ago, or one before, unless it has not moved on since.
// now is the cluster's time. inStep says that no other replica was much further then.
func (g *Group) Outset(within time.Duration, now int64) (verdict uint64, inStep, ok bool) {
	o, since := &g.outsets, g.now()-within
	if since >= 0 {
		stood, ok := o.after(since)
		return stood.verdict, stood.inStep, ok
	}
	if verdict = o.first.Load(); o.reached.Load() > now-int64(within) || o.recovered.Load() == 0 {
		// It ran on past that time before it restarted, or began empty, and so does not know where the shard stood.
		verdict, _ = g.Machine.Verdicts().Bounds()
	}
	return verdict, false, true
}

func (o *outsets) after(since time.Duration) (stood outset, ok bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, next := range o.later {
		if next.at > since {
			return next, true
		}
	}
	return outset{}, false
}
