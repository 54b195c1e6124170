package node

import (
	"context"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/store/replica"
)

// A roster says that a move is over only once it is. But after a restore the roster may be
// newer than the disks, and a replica that it no longer names may hold what the others need.
// So that one runs on, until the shard's holders confirm that they do without it.

// keptReminder is how often a copy that cannot be released is logged.
const keptReminder = time.Minute

func (h *held) seated() []uint64 { return h.n.view.Load().roster.Shards[h.shard].All() }

// awaitRelease has the replica deleted once it is neither a holder nor needed.
func (h *held) awaitRelease(ctx context.Context) {
	for ctxtime.Sleep(ctx, tendEvery) {
		v := h.n.view.Load()
		if !h.dispensable(ctx, v.roster.Shards[h.shard]) {
			continue
		}
		switch h.n.findLeft(ctx, h.id, v.roster, h.shard) {
		case replica.Unsure:
		case replica.Holds:
			h.releasedBy.Store(v.roster.Version)
			h.n.learn(news{})
		default:
			h.log.Error("the shard has moved away, and this copy is kept, since it has saved events apart from the others", "folder", h.dir)
			ctxtime.Sleep(ctx, keptReminder)
		}
	}
}

// dispensable does not wait for the end of a move, which may stall. A replica that has been voted
// out expires nothing more, and its links would keep the history that its relatives expire.
func (h *held) dispensable(ctx context.Context, seats placement.Seats) (done bool) {
	switch {
	case slices.Contains(seats.Holders, h.id):
	case !slices.Contains(seats.Leaving, h.id):
		done, _ = settledCall.ask(ctx, h.n, h.shard, seats.Holders)
	case ctxtime.Sleep(ctx, settleEvery) && !h.Ready():
		done, _ = removedCall.ask(ctx, h.n, h.shard, h.id)
	}
	return done
}

var removedCall = shardCall[uint64, bool]{"removed", quickWait}

// removed reports whether the shard goes on without a member, and has as many voters as it should.
func (h *held) removed(ctx context.Context, id uint64) (bool, error) {
	holders := h.n.view.Load().roster.Shards[h.shard].Holders
	if !slices.Contains(holders, h.id) {
		return false, errNotServing
	}
	if err := h.Barrier(ctx); err != nil {
		return false, err
	}
	status := h.Replica.Status()
	return len(status.Voters) >= len(holders) && !slices.Contains(slices.Concat(status.Voters, status.Learners, holders), id), nil
}

// leftOver reports whether the node has started with a replica of a shard that its roster has elsewhere.
func (n *Node) leftOver(v *view, shard int) bool {
	if n.arranged || v.id == 0 {
		return false
	}
	planted, _ := replica.Planted(n.cfg.FS, n.cfg.shardDir(shard)) // A folder that cannot be read is of no use.
	return planted
}
