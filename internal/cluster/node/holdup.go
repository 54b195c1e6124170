package node

import (
	"context"
	"errors"
	"slices"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/store/shard"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// A client sends its next request only once this one is saved. So a refusal holds up all of the
// request's processes, also those of a shard that has saved its part. That time is not their silence.

var holdUpCall = shardCall[map[string]shard.Next, none]{"hold-up", quickWait}

// tellHeldUp takes the frames of a request that is refused for now, by their home.
func (n *Node) tellHeldUp(ctx context.Context, byHome [][]event.Frame) {
	// A shard without a quorum may have used up the request's time.
	ctx, cancel := n.briefly(context.WithoutCancel(ctx), quickWait)
	defer cancel()
	ends := map[string]shard.Next{}
	for _, f := range slices.Concat(byHome...) {
		ends[f.Process] = shard.Next{Incarnation: f.Incarnation, Seq: f.Seq + uint64(f.Count)}
	}
	inParallel(len(byHome), func(home int) (err error) {
		// A shard may be waiting for the copies of another's process.
		if len(byHome[home]) > 0 {
			_, err = holdUpCall.ask(ctx, n, home, ends)
		}
		return err
	})
}

func codeOf(refusal error) api.Code {
	if e, ok := errors.AsType[*api.Error](refusal); ok {
		return e.Code
	}
	return api.CodeNoQuorum
}

func (h *held) holdUp(_ context.Context, ends map[string]shard.Next) (none, error) {
	h.Machine.Pass(ends)
	if knocks := h.Machine.Knocks(ends); len(knocks) > 0 {
		// If this is lost, the resend knocks again.
		_ = h.Replica.Propose(h.Build(func(b *entry.Builder) {
			for _, k := range knocks {
				b.Knock(k)
			}
		}))
	}
	return false, nil
}
