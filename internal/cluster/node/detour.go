package node

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/skewmon/skewmon/internal/clock/socktime"
	"github.com/skewmon/skewmon/internal/cluster/transport"
	"github.com/skewmon/skewmon/internal/serve/api"
)

// Health is judged for each shard. A node that has lost touch with one shard's leader keeps its SDK
// clients, since their other processes are saved, and sends that shard's elsewhere. One whose
// replicas are all of no use still passes HTTP requests on to the others.

const (
	// cutOffAfter outlasts an election, which should move nobody.
	cutOffAfter = 500 * time.Millisecond
	// The other replicas are asked at most every detourEvery, and their answer holds for detourLasts.
	detourEvery = 100 * time.Millisecond
	detourLasts = time.Second
)

// detour holds instants: since when the direct way has been found shut, or 0,
// when another was last looked for, and when one was found.
type detour struct{ lostAt, askedAt, foundAt atomic.Int64 }

// open reports whether find has lately succeeded. It never blocks.
func (d *detour) open(find func() bool) bool {
	now := socktime.Now()
	if asked := d.askedAt.Load(); now-asked >= int64(detourEvery) && d.askedAt.CompareAndSwap(asked, now) {
		go func() {
			if find() {
				d.foundAt.Store(socktime.Now())
			}
		}()
	}
	found := d.foundAt.Load()
	return found != 0 && now-found < int64(detourLasts)
}

// cutOff reports whether the replica is out of touch while another is not. It never blocks.
// A shard that has no quorum anywhere must not have its clients passed from node to node. Nor must a replica
// that is about to be handed the shard send them away, since they would then try it only as a last resort.
func (h *held) cutOff() bool {
	d := &h.detour
	if h.Ready() || h.LogOnly() {
		if d.lostAt.Load() != 0 {
			d.lostAt.Store(0)
		}
		return false
	}
	if now := socktime.Now(); d.lostAt.CompareAndSwap(0, now) || now-d.lostAt.Load() < int64(cutOffAfter) {
		return false
	}
	return d.open(func() bool {
		return slices.ContainsFunc(h.n.replicasOf(h.shard), func(p *peer) bool {
			if p == nil || !p.link.State().Lively {
				return false
			}
			_, err := progressCall.askAt(h.n.life, h.n, p, addressed[none]{Shard: h.shard})
			return err == nil
		})
	})
}

// relays reports whether the node knows the cluster as it is, and has some shard within reach.
func (n *Node) relays() bool {
	v := n.view.Load()
	return v.id != 0 && v.layout != nil && *n.obstacle.Load() == "" && n.inEarshot() && n.relaying.open(func() bool {
		return slices.Contains(inParallel(len(v.held), func(shard int) bool { return n.reaches(n.life, shard) }), true)
	})
}

const askReaches = transport.Method[int, bool]("reaches")

func (n *Node) tellReaches(ctx context.Context, shard int) (bool, error) {
	return shard < len(n.view.Load().held) && n.reaches(ctx, shard), nil
}

// Stranded implements api.Backend.
func (n *Node) Stranded() bool {
	return n.stranded.open(func() bool {
		v := n.view.Load()
		return slices.Contains(inParallel(len(v.held), func(shard int) bool { return n.aloneLacks(v, shard) }), true)
	})
}

// aloneLacks reports whether a broken link keeps this node from a shard that a peer can reach.
func (n *Node) aloneLacks(v *view, shard int) bool {
	lost := func(p *peer) bool { return p != nil && !p.link.State().Lively }
	if heard := slices.DeleteFunc(n.replicasOf(shard), lost); len(heard) == len(v.roster.Shards[shard].All()) || n.reaches(n.life, shard) {
		return false
	}
	// Each look asks one peer, so that a shard's outage costs a large cluster little.
	others := slices.DeleteFunc(slices.Collect(maps.Values(v.peers)), func(p *peer) bool { return p == nil || lost(p) })
	if len(others) == 0 {
		return false
	}
	ctx, cancel := context.WithTimeout(n.life, detourLasts)
	defer cancel()
	reached, err := askReaches.Call(ctx, n.calls, others[rand.IntN(len(others))].address, shard)
	return err == nil && reached && !n.reaches(n.life, shard)
}

// learnInTime is learn for a request, which must not wait for ever on the node's own disk.
func (n *Node) learnInTime(ctx context.Context, fresh news) error {
	learnt := make(chan struct{})
	go func() {
		defer close(learnt)
		n.learn(fresh)
	}()
	select {
	case <-learnt:
		return nil
	case <-ctx.Done():
		return api.Errorf(api.CodeNoQuorum, "this node is still taking in a change to the cluster; ask another")
	}
}
