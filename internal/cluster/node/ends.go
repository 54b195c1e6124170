package node

import (
	"context"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/cluster/node/reading"
	"github.com/skewmon/skewmon/internal/cluster/transport"
)

// askEnds needs no quorum. What a replica has decided is never later than the shard's end.
const askEnds = transport.Method[endsQuery, reading.Ends]("ends")

// endsQuery is for a reader that has waited so long. What a replica has decided meanwhile is new to it.
type endsQuery struct {
	Shard  int
	Waited time.Duration
}

func (n *Node) tellEnds(_ context.Context, q endsQuery) (ends reading.Ends, _ error) {
	if h := n.view.Load().replica(q.Shard); h != nil {
		ends = h.ends()
		if last, inStep, ok := h.Outset(q.Waited, n.clock.Now()); ok {
			ends.Last, ends.Fresh = last, ends.Fresh && inStep
		}
	}
	return ends, nil
}

func (h *held) ends() reading.Ends {
	ends := reading.Ends{Known: h.Serving(), Fresh: h.fresh()}
	ends.Expired, ends.Last = h.Machine.Verdicts().Bounds()
	ends.Eras = h.Machine.Eras()
	return ends
}

// endsOf returns the first fresh answer of a shard's replicas, or else the furthest.
func (n *Node) endsOf(shard int, waited time.Duration) reading.Ends {
	q := endsQuery{shard, waited}
	best, _ := n.tellEnds(n.life, q)
	if best.Fresh {
		return best
	}
	ctx, cancel := context.WithTimeout(n.life, slowWait)
	defer cancel()
	peers := slices.DeleteFunc(n.replicasOf(shard), func(p *peer) bool { return p == nil })
	answers := make(chan reading.Ends, len(peers))
	for _, p := range peers {
		go func() {
			attempt, stop := p.link.WhileLively(ctx)
			defer stop()
			ends, _ := askEnds.Call(attempt, n.calls, p.address, q) // Without an answer, nothing is known.
			answers <- ends
		}()
	}
	for range peers {
		ends := <-answers
		if ends.Fresh {
			return ends
		}
		if ends.Last > best.Last {
			best.Last, best.Eras = ends.Last, ends.Eras
		}
		best.Expired, best.Known = max(best.Expired, ends.Expired), best.Known || ends.Known
	}
	return best
}
