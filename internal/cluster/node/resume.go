package node

import (
	"context"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/clock/socktime"
	"github.com/skewmon/skewmon/internal/cluster/transport"
)

// Every tick of a shard saves the cluster's time. After a restart that time goes on from there,
// whatever the wall clocks say, and a node dates no event until it does.

// tellReached gives a reference the least that the cluster's time may be.
const tellReached = transport.Method[int64, none]("reached")

func (n *Node) hearReached(_ context.Context, reached int64) (none, error) {
	n.clock.Reach(reached)
	return false, nil
}

// resumeTime passes on the shard's saved time once the replica has caught up.
func (h *held) resumeTime(ctx context.Context) {
	for !h.Serving() {
		if !ctxtime.Sleep(ctx, 2*time.Millisecond) {
			return
		}
	}
	h.n.clock.Resume(h.Machine.ClusterTime())
	h.timeResumed.Store(true)
}

func (n *Node) tellReferences(ctx context.Context, reached int64) {
	ctx, cancel := n.briefly(ctx, quickWait)
	defer cancel()
	references := n.clock.Peers()
	inParallel(len(references), func(i int) error {
		// The caller tries again until most have heard.
		_, err := tellReached.Call(ctx, n.calls, references[i].Address, reached)
		return err
	})
}

// timeToSave is for entry.Tick. Until the replica has read the saved time, it must not replace that.
func (h *held) timeToSave() int64 {
	if !h.timeResumed.Load() {
		return 0
	}
	return h.n.clock.View().Reached(socktime.Now())
}

// watchTime resumes on a node that judges no shard, spreads a saved time that only
// this node knows, and logs when the cluster's time parts from the wall clocks.
func (n *Node) watchTime(ctx context.Context) {
	for apart := false; ctxtime.Sleep(ctx, 5*tendEvery); {
		if !n.clock.View().Informed() && n.inStep() == nil && !slices.ContainsFunc(n.view.Load().held, func(h *held) bool { return h != nil && !h.StandsBy() }) {
			n.clock.Resume(0)
		}
		if reached := n.clock.Unreached(); reached != 0 {
			n.tellReferences(ctx, reached)
		}
		ahead := n.clock.Ahead()
		if ahead != 0 && !apart {
			n.cfg.Log.Warn("the cluster's time differs from the nodes' wall clocks", "ahead", ahead.Round(time.Millisecond))
		} else if ahead == 0 && apart {
			n.cfg.Log.Info("the cluster's time is that of the nodes' wall clocks again")
		}
		apart = ahead != 0
	}
}
