package node

import (
	"context"
	"slices"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/cluster/transport"
)

// Once a node is ready, an operator may stop another, which may be the last that can answer the roll call for a shard.
// So a node that has started is not ready while it lacks an answer that another could give, or the other way round.
// Each looks only after it has caught up, so of any two, the later sees what the earlier has and lacks.

// shareWait outlasts a roll call that is under way, and the next. After it, a link or a quorum is taken to be lost.
const shareWait = 2 * newsWait

// askRollState is no shardCall, since those pass over a node whose link has yet to come up.
const askRollState = transport.Method[none, rollState]("roll-state")

// rollState lists the shards for which a node can answer, and those that it has yet to hear.
type rollState struct{ Has, Lacks []int }

func (s rollState) needs(other rollState) bool {
	return slices.ContainsFunc(s.Lacks, func(shard int) bool { return slices.Contains(other.Has, shard) })
}

func (n *Node) rollState() (s rollState) {
	for shard, h := range n.view.Load().held {
		switch {
		case h == nil || !h.Serving():
		case shard == controlShard:
			s.Lacks = n.unheard()
			s.Has = append(s.Has, n.roll.list()...)
		default:
			s.Has = append(s.Has, shard)
		}
	}
	return s
}

func (n *Node) tellRollState(context.Context, none) (rollState, error) { return n.rollState(), nil }

// owesRoll says why the next node of a rolling restart must not stop yet, or nothing.
func (n *Node) owesRoll(v *view) string {
	if n.roll.shared.Load() || v.roster.Born() == 1 {
		return ""
	}
	return "shard 0 is asking the other shards for newer rules and members"
}

// shareRoll waits for the node to catch up, and then for keepRoll to do its work, here and on the other nodes.
func (n *Node) shareRoll(ctx context.Context) {
	for n.inStep() != nil || n.view.Load().shortfall() != "" {
		if !ctxtime.Sleep(ctx, tendEvery) {
			return
		}
	}
	ctx, cancel := n.briefly(ctx, shareWait)
	defer cancel()
	for n.rollIsPending(ctx) {
		if !ctxtime.Sleep(ctx, tendEvery) {
			break
		}
	}
	n.roll.shared.Store(true)
}

// rollIsPending reports whether an answer has yet to pass between this node and one that runs.
func (n *Node) rollIsPending(ctx context.Context) bool {
	ctx, cancel := n.briefly(ctx, quickWait)
	defer cancel()
	own := n.rollState()
	others := n.view.Load().peersHolding(append([]int{controlShard}, own.Lacks...))
	return own.needs(own) || slices.Contains(inParallel(len(others), func(i int) bool {
		other, err := askRollState.Call(ctx, n.calls, others[i].address, false)
		if err != nil {
			return others[i].link.State().Lively
		}
		return own.needs(other) || other.needs(own)
	}), true)
}

// peersHolding lists the other members that have any of the shards.
func (v *view) peersHolding(shards []int) (holders []*peer) {
	for id, p := range v.peers {
		if slices.ContainsFunc(shards, func(shard int) bool { return slices.Contains(v.roster.Shards[shard].All(), id) }) {
			holders = append(holders, p)
		}
	}
	return holders
}
