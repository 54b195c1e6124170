package node

import (
	"context"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/cluster/node/tenancy"
	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/cluster/transport"
)

// A replica that has yet to catch up counts as large as its peers are, so that the budgets make room for it.
// One that moves in beside others takes no entries until there is that room, or it would stop them too.

// roomPatience is long enough for history to expire.
const roomPatience = 10 * time.Second

// movesInBeside reports whether a shard is on its way to the node, and another already counts on that.
func (v *view) movesInBeside(shard int) bool {
	return slices.Contains(v.roster.Shards[shard].Coming, v.id) && slices.ContainsFunc(v.roster.Shards, func(s placement.Seats) bool { return s.Has(v.id) })
}

// expectHistory reports on the disk whenever surveyRoom does not.
func (h *held) expectHistory(ctx context.Context) {
	meter := tenancy.NewMeter(h.n.cfg.Dir)
	for again := true; again; again = ctxtime.Sleep(ctx, settleEvery) {
		if h.Serving() {
			h.expected.Store(nil)
		} else if peers, err := footprintCall.ask(ctx, h.n, h.shard, false); err == nil {
			h.expected.Store(&peers)
			h.measure(h.n.view.Load(), meter)
		}
	}
}

// awaitRoom holds back only a replica that is blank, and whose shard answers. Any other may be needed for a quorum.
func (h *held) awaitRoom(ctx context.Context) {
	defer h.awaitsRoom.Store(false)
	var last *tenancy.Space
	began, warned := time.Now(), false
	for answered := began; h.awaitsRoom.Load() && h.Replica.Status().Blank && time.Since(answered) < electionWait && ctxtime.Sleep(ctx, tendEvery); {
		v, peers := h.n.view.Load(), h.expected.Load()
		if peers == last {
			continue
		}
		if last, answered = peers, time.Now(); tenancy.HasRoomFor(append(v.tenantsBeside(h.shard), h.tenant(v)), h.n.diskIn(v)) {
			return
		}
		if !warned && time.Since(began) > roomPatience {
			h.log.Warn("the shard cannot move here until this disk has room for its history; free some of it, or lower --disk")
			warned = true
		}
	}
}

const askSpare = transport.Method[tenancy.Space, bool]("spare")

// tellSpare reports whether the volume can take another replica beside all that it has, with no expiry.
func (n *Node) tellSpare(_ context.Context, f tenancy.Space) (bool, error) {
	v := n.view.Load()
	if f.Shard < 0 || f.Shard >= len(v.held) {
		return false, errNotServing
	}
	all := append(v.tenantsBeside(f.Shard), tenancy.Tenant{Space: f, Awaited: true})
	return tenancy.HasRoomFor(all, n.diskIn(v)) && n.diskOf(v, all).Holds(), nil
}

// affords reports whether the next roster's moves fit. Each node of a swap holds both shards for a while, which is no reason to expire anything.
func (n *Node) affords(ctx context.Context, next *placement.Roster) (bool, error) {
	ctx, cancel := n.briefly(ctx, slowWait)
	defer cancel()
	for shard, seats := range next.Shards {
		for _, address := range next.Addresses(seats.Coming) {
			f, err := footprintCall.ask(ctx, n, shard, false)
			if err != nil {
				return false, err
			}
			if spare, err := askSpare.Call(ctx, n.calls, address, f); !spare {
				return false, err
			}
		}
	}
	return true, nil
}
