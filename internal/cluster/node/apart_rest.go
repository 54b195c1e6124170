package node

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/cluster/transport"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// A shard whose every copy lacks a split that other nodes have is from older archives than theirs. To join the two gives up
// the time between them, so its nodes keep their roster and save nothing, until the operator says to trust the disks.
// Even then, a ruling to take the newer roster holds only if the shard acknowledges no more events. See mayLackSplit.

// whyMixed is the reason for which a shard that has caught up, and lacks a split, is refused.
func whyMixed(shard int) string {
	return fmt.Sprintf("the nodes' folders are archives of different moments: every copy of shard %d is from before a split that other nodes have; "+
		"restore one moment, or to open the newest, start all nodes after `skewmon trust-disk`", shard)
}

// ruleAtRest makes a ruling to take a roster again, once each parent that lacks its split is at rest. Its holders are
// not told of a roster that is refused, since they would offer it to each other without end.
func (n *Node) ruleAtRest(ctx context.Context, v *view, newer *placement.Roster) ruling {
	r := n.rule(ctx, v, newer)
	parents := slices.DeleteFunc(v.roster.SplitBy(newer), func(shard int) bool {
		h := v.replica(shard)
		return !v.roster.Shards[shard].Has(v.id) || h != nil && h.Machine.Descent().Shards > 0 && !h.lacksSplitIn(h.Machine, newer)
	})
	older := slices.DeleteFunc(slices.Clone(parents), func(shard int) bool { return !n.isOlderArchive(ctx, v.roster, newer, shard) })
	// Archives that may have gone on by themselves keep doing so, since the nodes that could show it may never be back.
	n.deferred.Store(r == putOff && len(older) == len(parents))
	if r > takeIfLatest || len(parents) == 0 {
		return r
	}
	v.stopAcknowledging()
	if len(older) > 0 && !n.trusts() {
		n.refuseMixed(older[0])
		return putOff
	}
	for _, shard := range parents {
		// One that has not heard would go on passing events to the leader.
		if !slices.Contains(older, shard) {
			_ = n.offerRoster(ctx, tellRoster, v, shard, newer) // A shard that merely lags has no other history to go on with.
		} else if n.offerRoster(ctx, askPledge, v, shard, newer) != nil {
			return putOff
		}
		if h := v.replica(shard); h != nil {
			h.flushLog(ctx)
		}
	}
	return n.rule(ctx, v, newer)
}

func (n *Node) refuseMixed(shard int) {
	why := whyMixed(shard)
	if n.mixed.Swap(&why) == nil {
		n.cfg.Log.Error(why)
	}
}

// isOlderArchive reports whether most of a shard's holders lack the newer roster, and no node that has it shows a copy of the shard.
// A shard splits only once most of its holders have the roster, so one that merely lags is never so.
func (n *Node) isOlderArchive(ctx context.Context, own, newer *placement.Roster, shard int) bool {
	fellows := n.copiesOf(ctx, own, shard, own.Shards[shard].Holders)
	behind := slices.DeleteFunc(withoutSilent(fellows), func(c *shardCopy) bool { return c.Roster > own.Version })
	return 2*len(behind) > len(fellows) && !slices.ContainsFunc(withoutSilent(n.copiesOf(ctx, newer, shard, newer.Shards[shard].All())),
		func(c *shardCopy) bool { return c.Roster > own.Version && !c.Lineage.Empty() })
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

const askPledge = transport.Method[*placement.Roster, none]("pledge")

// pledge hears of a roster, and acknowledges nothing more until it has ruled on that, even if it cannot reach those who would show how.
func (n *Node) pledge(ctx context.Context, roster *placement.Roster) (none, error) {
	if roster != nil {
		n.pledged.Store(roster.Version)
	}
	done, err := n.hearRoster(ctx, roster)
	n.view.Load().stopAcknowledging()
	return done, err
}

// offerRoster tells a shard's other holders. It fails if one that is still a member is away.
func (n *Node) offerRoster(ctx context.Context, call transport.Method[*placement.Roster, none], v *view, shard int, roster *placement.Roster) error {
	ctx, cancel := context.WithTimeout(ctx, canvassWait/4)
	defer cancel()
	addresses := v.roster.Addresses(slices.DeleteFunc(slices.Clone(v.roster.Shards[shard].Holders), func(id uint64) bool { return id == v.id }))
	return cmp.Or(inParallel(len(addresses), func(i int) error {
		if _, err := call.Call(ctx, n.calls, addresses[i], roster); roster.ID(addresses[i]) != 0 {
			return err
		}
		return nil
	})...)
}

// whyRefused gives the cause while the node holds back the roster of newer archives.
func (n *Node) whyRefused() string {
	if why := n.mixed.Load(); why != nil && n.doubted.Load() != nil {
		return *why
	}
	return ""
}

// whyUnparted says why a replica that has caught up saves nothing, if it lacks a split.
func (n *Node) whyUnparted(v *view) string {
	for _, h := range v.held {
		switch {
		case h == nil || !h.Serving():
		case n.trusts() && h.mayLackSplit(h.Machine):
			return fmt.Sprintf("shard %d: waiting for all of its nodes, and those of the shard that was split off it, to join their archives", h.shard)
		case h.lacksSplit(h.Machine):
			return whyMixed(h.shard)
		}
	}
	return ""
}
