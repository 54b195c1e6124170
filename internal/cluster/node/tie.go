package node

import (
	"context"

	"github.com/skewmon/skewmon/internal/serve/api"
)

// tieRequest is one that a replica may answer though it is in a tie, and so not serving.
type tieRequest interface{ suitsTie(*held) bool }

var tieCall = shardCall[tieQuery, bool]{"tie", quickWait}

// tieQuery asks whether a replica is in a tie. Like none, it holds nothing.
type tieQuery bool

func (tieQuery) suitsTie(h *held) bool { return h.Tied() }

func (h *held) tellTied(context.Context, tieQuery) (bool, error) { return h.Tied(), nil }

// blameTie turns a shard's failure into an api.Tie, if that is its cause.
func (n *Node) blameTie(ctx context.Context, shard int, failure error) error {
	if failure == nil {
		return nil
	}
	if tied, err := tieCall.ask(ctx, n, shard, false); err != nil || !tied {
		return failure
	}
	return api.Tie{Reason: api.Errorf(api.CodeNoQuorum, "the replicas of shard %d differ, and none have a majority, so its newest events have no saved verdicts", shard)}
}
