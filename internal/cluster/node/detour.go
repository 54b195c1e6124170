package node

import (
	"sync/atomic"
	"time"

	"github.com/skewmon/skewmon/internal/clock/socktime"
)

// A node that has lost touch with one shard's leader is ready for as long as it has another's.
// Its SDK clients stay, since their other processes are saved. So that shard's are sent elsewhere.

const (
	// cutOffAfter outlasts an election, which should move nobody.
	cutOffAfter = 500 * time.Millisecond
	// The other replicas are asked at most every detourEvery, and their answer holds for detourLasts.
	detourEvery = 100 * time.Millisecond
	detourLasts = time.Second
)

// detour holds instants: since when frames have found the replica out of touch, or 0,
// when the other replicas were last asked, and when one was ready.
type detour struct{ lostAt, askedAt, foundAt atomic.Int64 }

// cutOff reports whether the replica is out of touch while another is not. It never blocks.
// A shard that has no quorum anywhere must not have its clients passed from node to node.
func (h *held) cutOff() bool {
	d := &h.detour
	if h.Ready() {
		if d.lostAt.Load() != 0 {
			d.lostAt.Store(0)
		}
		return false
	}
	now := socktime.Now()
	if d.lostAt.CompareAndSwap(0, now) || now-d.lostAt.Load() < int64(cutOffAfter) {
		return false
	}
	if asked := d.askedAt.Load(); now-asked >= int64(detourEvery) && d.askedAt.CompareAndSwap(asked, now) {
		for _, p := range h.n.replicasOf(h.shard) {
			if p != nil && p.link.State().Lively {
				go func() {
					if _, err := appliedCall.askAt(h.n.life, h.n, p, addressed[none]{Shard: h.shard}); err == nil {
						d.foundAt.Store(now)
					}
				}()
			}
		}
	}
	return now-d.foundAt.Load() < int64(detourLasts)
}
