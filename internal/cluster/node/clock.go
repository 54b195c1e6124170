package node

import (
	"github.com/skewmon/skewmon/internal/clock/refclock"
	"github.com/skewmon/skewmon/internal/clock/socktime"
	"github.com/skewmon/skewmon/internal/store/shard"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// Clock implements api.Backend.
func (n *Node) Clock() *refclock.Clock { return n.clock }

// now is the latest that the cluster's time can be.
func (n *Node) now() int64 { return n.clock.View().Arrival(socktime.Now()) }

// clockLimits returns what clocks are to be measured by. While a change of rules is pending, events
// may be judged by either version, so it is the narrower epsilon and the greater drift.
func (n *Node) clockLimits(r shard.Rules) entry.Limits {
	if r.Set == nil {
		return entry.Limits{}
	}
	if r.Outgoing.Epsilon == 0 || n.now() >= r.From {
		return entry.Limits{Epsilon: r.Set.Epsilon, MaxDrift: r.Set.MaxDrift}
	}
	return entry.Limits{Epsilon: min(r.Set.Epsilon, r.Outgoing.Epsilon), MaxDrift: max(r.Set.MaxDrift, r.Outgoing.MaxDrift)}
}
