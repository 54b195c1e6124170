package node

import (
	"context"
	"slices"

	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// A ruling to take a roster holds only if a parent that lacks its split acknowledges no more events. See mayLackSplit.

// ruleAtRest makes such a ruling again once the parent is at rest. Its holders are not told of a roster
// that is refused, since they would offer it to each other without end.
func (n *Node) ruleAtRest(ctx context.Context, v *view, newer *placement.Roster) ruling {
	r := n.rule(ctx, v, newer)
	parents := slices.DeleteFunc(slices.Clone(v.held), func(h *held) bool { return h == nil || !h.lacksSplitIn(h.Machine, newer) })
	if r <= takeIfLatest && len(parents) > 0 {
		n.deferred.Store(false)
		v.stopAcknowledging()
		for _, h := range parents {
			fellows := slices.DeleteFunc(slices.Clone(v.roster.Shards[h.shard].Holders), func(id uint64) bool { return id == v.id })
			n.offerRoster(ctx, v.roster.Addresses(fellows), newer)
			h.flushLog(ctx)
		}
		r = n.rule(ctx, v, newer)
	}
	n.deferred.Store(r == putOff)
	return r
}

// stopAcknowledging covers the frames that were proposed before the node heard of a split.
func (v *view) stopAcknowledging() {
	for _, h := range v.held {
		if h != nil && h.mayLackSplit(h.Machine) {
			h.Abandon()
		}
	}
}

// flushLog has the log commit what it holds, so that all the holders rule on the same history. One with no quorum cannot.
func (h *held) flushLog(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, canvassWait)
	defer cancel()
	_, _ = h.commitControl(ctx, func(*entry.Builder) {})
}

func (n *Node) offerRoster(ctx context.Context, addresses []string, roster *placement.Roster) {
	ctx, cancel := context.WithTimeout(ctx, canvassWait/4)
	defer cancel()
	inParallel(len(addresses), func(i int) error {
		_, err := tellRoster.Call(ctx, n.calls, addresses[i], roster)
		return err // The ruling allows for one that is away.
	})
}
