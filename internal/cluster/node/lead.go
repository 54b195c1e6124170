package node

import (
	"context"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/clock/socktime"
)

const (
	// handOverEvery is how often a leader looks for a better one.
	handOverEvery = 500 * time.Millisecond
	// unfitFor is how long a replica declines the lead after it was outpaced.
	unfitFor = 10 * time.Second
)

var fitCall = shardCall[none, bool]{"fit", quickWait}

// offerLead gives the lead to the first of the shard's holders that is fit for it,
// which keeps leaders spread over the nodes. A leader copies other shards' frames no
// faster than it applies them, so a slow one would hold back its quicker followers.
func (h *held) offerLead(ctx context.Context) {
	for ctxtime.Sleep(ctx, handOverEvery) {
		v := h.n.view.Load()
		for _, id := range v.roster.Shards[h.shard].Holders {
			if id == h.id && h.keepsPace() {
				break
			}
			if p := v.peers[id]; p != nil && p.link.State().Lively {
				if out, _ := fitCall.askAt(ctx, h.n, p, addressed[none]{Shard: h.shard}); out.Reply {
					h.Replica.TransferLeader(id)
					break
				}
			}
		}
	}
}

func (h *held) fit(context.Context, none) (bool, error) { return h.Ready() && h.keepsPace(), nil }

// fresh reports whether others may follow the replica: it is applying entries, and no
// other is well ahead.
func (h *held) fresh() bool { return h.Following() && !h.outpaced.Load() }

func (h *held) keepsPace() bool {
	at := h.outpacedAt.Load()
	return at == 0 || socktime.Now()-at > int64(unfitFor)
}
