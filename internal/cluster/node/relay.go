package node

import (
	"context"
	"errors"
	"slices"

	"github.com/skewmon/skewmon/internal/serve/api"
)

// Only a shard's leader copies, and each of its replicas may be cut off from some other shard.
// So a leader that cannot reach a shard asks through the other replicas.

// through returns ask for a replica's calls to other shards.
func (c shardCall[Request, Reply]) through(h *held) func(context.Context, int, Request) (Reply, error) {
	return func(ctx context.Context, shard int, request Request) (Reply, error) {
		n := h.n
		reply, err := c.ask(ctx, n, shard, request)
		if !errors.As(err, new(unavailableError)) || !n.outOfTouch(shard) {
			return reply, err
		}
		for _, p := range n.replicasOf(h.shard) {
			if p == nil || !p.link.State().Lively {
				continue
			}
			switch out, failure := c.askAt(ctx, n, p, addressed[Request]{Shard: shard, Request: request, PassOn: true}); {
			case failure != nil:
			case out.Refusal != nil:
				return reply, out.Refusal
			default:
				return out.Reply, nil
			}
		}
		return reply, err
	}
}

// passOn is the other replica's side.
func (c shardCall[Request, Reply]) passOn(ctx context.Context, n *Node, q addressed[Request]) (out answered[Reply], err error) {
	if q.Shard >= len(n.view.Load().held) {
		return out, errNotServing
	}
	out.Reply, err = c.ask(ctx, n, q.Shard, q.Request)
	if refusal, ok := errors.AsType[*api.Error](err); ok && !errors.As(err, new(unavailableError)) {
		out.Refusal, err = refusal, nil
	}
	return out, err
}

// outOfTouch reports whether the link to some node of a shard is in doubt.
func (n *Node) outOfTouch(shard int) bool {
	v := n.view.Load()
	return slices.ContainsFunc(v.roster.Shards[shard].Holders, func(id uint64) bool {
		return v.peers[id] != nil && (v.peers[id].suspect() || !v.peers[id].link.State().Lively)
	})
}
