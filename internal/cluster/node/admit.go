package node

import (
	"context"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/clock/socktime"
	"github.com/skewmon/skewmon/internal/cluster/node/host"
	"github.com/skewmon/skewmon/internal/cluster/node/level"
	"github.com/skewmon/skewmon/internal/cluster/node/outbox"
	"github.com/skewmon/skewmon/internal/cluster/transport"
	"github.com/skewmon/skewmon/internal/ingest"
	"github.com/skewmon/skewmon/internal/ingest/wire"
	"github.com/skewmon/skewmon/internal/model/event"
)

// tellEvery is how often a replica that holds late frames says so to the others.
const tellEvery = 20 * time.Millisecond

var notCaughtUp = wire.Outcome{Code: wire.Unavailable, Message: "the node has not caught up"}

// behind is a node's level.Standing in a shard.
type behind struct {
	Shard int
	Node  uint64
	Age   time.Duration
	// Busy is never set by the sixth release.
	Busy bool
}

var tellBehind = transport.Method[behind, none]("behind")

// offer takes a frame from the SDK.
func (h *held) offer(f *event.Frame, age time.Duration, r ingest.Receipt) {
	if h.late.Submit(f, age, r, socktime.Now) {
		select {
		case h.lateCame <- struct{}{}:
		default:
		}
	}
}

// passOn takes a frame whose turn has come.
func (h *held) passOn(f *event.Frame, r ingest.Receipt) {
	if h.Serving() {
		h.Submit(f, r)
	} else {
		host.Refuse(f, r, notCaughtUp)
	}
}

// admitLate feeds late frames to the log as fast as it is applied.
func (h *held) admitLate(ctx context.Context) {
	defer h.late.Flush()
	for toldAt, checks := int64(0), time.Tick(tendEvery); ; {
		select {
		case <-h.lateCame:
		case <-checks:
		case <-ctx.Done():
			return
		}
		for h.stepLate() && ctxtime.Sleep(ctx, h.late.Beat(socktime.Now())) {
			if now := socktime.Now(); now-toldAt >= int64(tellEvery) && !h.last.Load() {
				h.tellPeers(ctx, now)
				toldAt = now
			}
		}
	}
}

func (h *held) stepLate() (more bool) {
	unanswered, _ := h.Queue()
	h.late.SetFull(unanswered > outbox.Limit*3/4)
	return h.late.Step(h.Replica.Unapplied(), h.JudgeLag(), socktime.Now())
}

func (h *held) tellPeers(ctx context.Context, now int64) {
	own, crowded := h.late.Behind(now)
	v := h.n.view.Load()
	for _, id := range v.roster.Shards[h.shard].All() {
		if p := v.peers[id]; crowded && p != nil && p.link.State().Lively {
			go func() {
				ctx, cancel := h.n.briefly(ctx, quickWait)
				defer cancel()
				_, _ = tellBehind.Call(ctx, h.n.calls, p.address, behind{h.shard, h.id, own.Age, own.Busy}) // The next will do as well.
			}()
		}
	}
}

func (n *Node) hearBehind(_ context.Context, b behind) (none, error) {
	if h := n.view.Load().replica(b.Shard); h != nil {
		h.late.Hear(b.Node, level.Standing{Age: b.Age, Busy: b.Busy}, socktime.Now())
	}
	return false, nil
}
