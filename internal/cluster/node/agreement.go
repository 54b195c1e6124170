package node

import (
	"context"

	"github.com/skewmon/skewmon/internal/cluster/node/host"
	"github.com/skewmon/skewmon/internal/cluster/transport"
)

// askDigest is no shardCall, since a replica that does not serve must answer too.
const askDigest = transport.Method[addressed[host.Question], host.Answer]("digest")

func (n *Node) tellDigest(_ context.Context, q addressed[host.Question]) (host.Answer, error) {
	if h := n.view.Load().replica(q.Shard); h != nil {
		return h.Answer(q.Request), nil
	}
	return host.Answer{}, nil
}

// askReplicas puts a question to the shard's other replicas that are in touch.
func (h *held) askReplicas(ctx context.Context, q host.Question) map[uint64]host.Answer {
	ctx, cancel := h.n.briefly(ctx, quickWait)
	defer cancel()
	v := h.n.view.Load()
	ids, answers := v.roster.Shards[h.shard].All(), map[uint64]host.Answer{}
	for i, answer := range inParallel(len(ids), func(i int) (a host.Answer) {
		if p := v.peers[ids[i]]; p != nil && p.link.State().Lively {
			lively, stop := p.link.WhileLively(ctx)
			defer stop()
			a, _ = askDigest.Call(lively, h.n.calls, p.address, addressed[host.Question]{Shard: h.shard, Request: q}) // It then has no index.
		}
		return a
	}) {
		if answer.Index > 0 {
			answers[ids[i]] = answer
		}
	}
	return answers
}
