package node

import (
	"context"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/clock/socktime"
)

const (
	// handOverEvery is how often a leader looks for a better one.
	handOverEvery = 500 * time.Millisecond
	// unfitFor is how long a replica declines the lead after it was outpaced.
	unfitFor = 10 * time.Second
	// A handover stops the shard for three round trips. Beyond spreadWithin, spreading the leaders is not worth that.
	spreadWithin = 50 * time.Millisecond
)

var fitCall = shardCall[none, fitness]{"fit", quickWait}

// fitness is how well a replica could lead.
type fitness struct {
	KeepsPace bool
	// Unreached counts the other shards of which it gets no answer.
	Unreached int
}

// offerLead gives the lead to the first of the shard's holders that is fit for it,
// which keeps leaders spread over the nodes. Only the leader copies other shards' frames, and no
// faster than it applies them. So one that is slow, or cut off from them, would hold back its followers.
// A slow one also counts nobody's silence, so even the only shard, which has nothing to spread, leaves it.
func (h *held) offerLead(ctx context.Context) {
	for ctxtime.Sleep(ctx, handOverEvery) {
		v, own := h.n.view.Load(), fitness{h.keepsPace(), h.unreached(ctx)}
		if own == (fitness{KeepsPace: true}) && (len(v.roster.Shards) == 1 || h.roundTrip() > spreadWithin) {
			continue
		}
		yields := true
		for _, id := range v.roster.Shards[h.shard].Holders {
			if id == h.id {
				yields = !own.KeepsPace
			}
			if p := v.peers[id]; p != nil && p.link.State().Lively && (yields || own.Unreached > 0) {
				out, _ := fitCall.askAt(ctx, h.n, p, addressed[none]{Shard: h.shard})
				if other := out.Reply; other.KeepsPace && (other.Unreached < own.Unreached || yields && other.Unreached == own.Unreached) {
					h.Replica.TransferLeader(id)
					break
				}
			}
		}
	}
}

func (h *held) fit(ctx context.Context, _ none) (fitness, error) {
	// One that has just woken from a pause has yet to find that it is outpaced.
	return fitness{h.Ready() && h.keepsPace() && !h.Replica.Drowsy(), h.unreached(ctx)}, nil
}

// unreached asks only the shards to some of whose nodes the link is in doubt.
func (h *held) unreached(ctx context.Context) (count int) {
	ctx, cancel := h.n.briefly(ctx, quickWait/2)
	defer cancel()
	v := h.n.view.Load()
	doubted := func(id uint64) bool {
		return v.peers[id] != nil && (v.peers[id].suspect() || !v.peers[id].link.State().Lively)
	}
	for _, err := range inParallel(len(v.roster.Shards), func(shard int) (err error) {
		if shard != h.shard && slices.ContainsFunc(v.roster.Shards[shard].Holders, doubted) {
			_, err = progressCall.ask(ctx, h.n, shard, false)
		}
		return err
	}) {
		if err != nil {
			count++
		}
	}
	return count
}

// fresh reports whether others may follow the replica: it is applying entries, and no
// other is well ahead.
func (h *held) fresh() bool { return h.Following() && !h.outpaced.Load() }

func (h *held) keepsPace() bool {
	at := h.outpacedAt.Load()
	return !h.slow() && (at == 0 || socktime.Now()-at > int64(unfitFor))
}
