package node

import (
	"context"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/cluster/placement"
)

// A dead member must stay replaceable, so a restored cluster cannot wait for every archive before it changes.
// A node that later meets a roster which does not follow from its own asks the control shard which of them holds.

var rivalCall = shardCall[*placement.Roster, *placement.Roster]{"rival", slowWait}

// admits reports whether the node may go on from its roster to that in the news. Node.arranging must be held.
func (n *Node) admits(own *placement.Roster, fresh news) bool {
	committed := (fresh.sure || fresh.upheld) && fresh.Roster.Version > own.Version
	if !committed && own.Overrules(fresh.Roster) {
		n.rival.Store(fresh.Roster)
		return false
	}
	if fresh.Roster.Strands(own, n.cfg.Address) {
		n.halt(supersededFile, errSuperseded)
		return false
	}
	return true
}

// settleRivals takes each to the control shard. After a failure, gossip brings it again.
func (n *Node) settleRivals(ctx context.Context) {
	for ctxtime.Sleep(ctx, gossipEvery) {
		rival := n.rival.Swap(nil)
		if rival == nil {
			continue
		}
		// The node may itself have the backup.
		for _, either := range []*placement.Roster{rival, n.view.Load().roster} {
			if kept, err := rivalCall.ask(ctx, n, controlShard, either); err == nil {
				n.learn(news{Roster: kept, upheld: true})
			}
		}
	}
}

// outrank returns the shard's roster, after making it newer than a rival that it overrules.
func (h *held) outrank(ctx context.Context, rival *placement.Roster) (*placement.Roster, error) {
	for {
		if err := h.Barrier(ctx); err != nil {
			return nil, err
		}
		kept, stored := h.storedRoster()
		if kept == nil || !kept.Overrules(rival) {
			return kept, nil
		}
		if won, err := h.putRoster(ctx, kept.Outrank(rival), stored); err != nil {
			return nil, err
		} else if won {
			h.log.Warn("a backup has a roster that the cluster has gone on without, and is overruled", "version", rival.Version)
		}
	}
}

// storedRoster returns the store's, if it has one, and the key's version.
func (h *held) storedRoster() (*placement.Roster, uint64) {
	value, version := h.Machine.Get(rosterKey)
	roster, _ := placement.ParseRoster(value) // The first is not stored, and report logs any other failure.
	return roster, version
}
