package node

import (
	"context"
	"errors"
	"slices"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/cluster/node/host"
	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/cluster/transport"
	"github.com/skewmon/skewmon/internal/store/shard"
)

// askDigest is no shardCall, since a replica that does not serve must answer too.
const askDigest = transport.Method[addressed[host.Question], host.Answer]("digest")

func (n *Node) tellDigest(_ context.Context, q addressed[host.Question]) (host.Answer, error) {
	if h := n.view.Load().replica(q.Shard); h != nil {
		return h.Answer(q.Request), nil
	}
	return host.Answer{}, nil
}

// askReplicas puts a question to the shard's other replicas that are in touch, and have the same history.
func (h *held) askReplicas(ctx context.Context, q host.Question) map[uint64]host.Answer {
	ctx, cancel := h.n.briefly(ctx, quickWait)
	defer cancel()
	v := h.n.view.Load()
	ids, answers := v.roster.Shards[h.shard].All(), map[uint64]host.Answer{}
	for i, answer := range inParallel(len(ids), func(i int) (a host.Answer) {
		if p := v.peers[ids[i]]; p != nil && p.link.State().Lively && v.sharesHistory(h.shard, ids[i]) {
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

// digestMark takes the sender's place in a message that holds a digest, and no part of Raft's. No member has that ID.
const digestMark = 0

// tellReplicas sends a digest down the links to the shard's other replicas.
func (h *held) tellReplicas(d shard.Digest) {
	v := h.n.view.Load()
	message := appendDigest(varint.AppendUints(nil, uint64(h.shard), digestMark), h.id, d)
	for _, id := range h.seats(v).All() {
		if p := v.peers[id]; p != nil {
			p.link.Send(message)
		}
	}
}

func appendDigest(b []byte, from uint64, d shard.Digest) []byte {
	return varint.AppendUints(b, from, uint64(d.Judge), d.Verdicts, uint64(d.Sum))
}

// hearDigest reads what appendDigest wrote. A node that has lost its seat confirms nothing.
func (h *held) hearDigest(v *view, r *varint.Reader) {
	from := r.Uint()
	d := shard.Digest{Judge: int(r.Uint()), Verdicts: r.Uint(), Sum: uint32(r.Uint())}
	if r.Err() == nil && from != h.id && slices.Contains(h.seats(v).All(), from) && !h.n.shuns(v, h.shard, from) {
		h.Told(d)
	}
}

// alone reports whether the shard has no other replica, but for those that are still being made.
func (h *held) alone() bool {
	seats := h.seats(h.n.view.Load())
	return seats.Has(h.id) && !slices.ContainsFunc(seats.All(), func(id uint64) bool { return id != h.id && seats.Has(id) })
}

// seats is empty while the view does not know the shard.
func (h *held) seats(v *view) placement.Seats {
	if v.roster == nil || h.shard >= len(v.roster.Shards) {
		return placement.Seats{}
	}
	return v.roster.Shards[h.shard]
}

// confirmedEnd returns the ordinal of the newest verdict, once the replica has
// caught up and another has confirmed it. It gives up in time for another to be asked.
func (h *held) confirmedEnd(ctx context.Context) (int64, error) {
	ctx, cancel := context.WithTimeout(ctx, electionWait)
	defer cancel()
	if err := h.catchUp(ctx); err != nil {
		return 0, err
	}
	end := resolve(h.Machine.Verdicts(), atNewest)
	if h.AwaitConfirmed(ctx, uint64(end)) != nil {
		return 0, errUnconfirmed
	}
	return end, nil
}

var errUnconfirmed = errors.New("no second replica has reached its newest verdicts")

// sharesHistory reports whether a member's copy of a shard is known to have the same history as the node's.
// A replica that has only just been started is not yet in the view, and asks all.
func (v *view) sharesHistory(shard int, id uint64) bool {
	h := v.replica(shard)
	return h == nil || h.Replica.SharesHistory(id)
}
