package host

import (
	"sync/atomic"
	"time"
)

// outset is where the shard stood when the replica started, by the replica's own disk.
type outset struct {
	// recovered is the last entry of that disk which is known to be committed, and verdicts the last verdict up to it.
	recovered, verdicts atomic.Uint64
}

// noteOutset takes the index at which the Machine stands.
func (g *Group) noteOutset(index uint64) {
	if index <= g.outset.recovered.Load() {
		_, last := g.Machine.Verdicts().Bounds()
		g.outset.verdicts.Store(last)
	}
}

// Outset returns how long ago the replica started, and a verdict that was decided by then.
func (g *Group) Outset() (ago time.Duration, verdict uint64) {
	return g.now(), g.outset.verdicts.Load()
}
