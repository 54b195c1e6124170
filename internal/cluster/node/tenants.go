package node

import (
	"context"
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/cluster/node/quota"
	"github.com/skewmon/skewmon/internal/store/shard"
)

var footprintCall = shardCall[none, footprint]{"footprint", quickWait}

// footprint is what a replica of a shard takes of a disk.
type footprint struct {
	shard.Footprint
	Shard int
	// PartedAt has Machine.PartedAt for each shard that a split made.
	PartedAt []uint64
	// Logged is the size of a peer's log. Until its next checkpoint that has expired entries, which a newcomer copies too.
	Logged uint64
	// Budget is a peer's quota.Sizes.Node, or 0 if it has none.
	Budget uint64
}

func (h *held) footprint(v *view) footprint {
	f := footprint{Footprint: h.Machine.Footprint(), Shard: h.shard, PartedAt: make([]uint64, len(v.roster.Shards))}
	for child, seats := range v.roster.Shards {
		if seats.Split != nil {
			f.PartedAt[child] = h.Machine.PartedAt(child)
		}
	}
	return f
}

func (h *held) tellFootprint(context.Context, none) (footprint, error) {
	f := h.footprint(h.n.view.Load())
	f.Logged = uint64(h.Replica.Status().LogBytes)
	if sizes := h.sizes.Load(); sizes != nil {
		f.Budget = sizes.Node
	}
	return f, nil
}

// tenant is a replica as it counts on its node's volume.
type tenant struct {
	footprint
	// stays says that it is not moving away. awaited says that it has yet to catch up, so the footprint is a peer's.
	stays, awaited bool
	// copied is the size of its log meanwhile.
	copied uint64
}

func (h *held) tenant(v *view) tenant {
	t := tenant{stays: slices.Contains(v.roster.Shards[h.shard].Holders, h.id)}
	if peers := h.expected.Load(); peers != nil && t.stays && !h.Serving() {
		t.footprint, t.awaited, t.copied = *peers, true, uint64(h.Replica.Status().LogBytes)
	} else {
		t.footprint = h.footprint(v)
	}
	return t
}

// tenantsBeside lists the node's replicas of all other shards.
func (v *view) tenantsBeside(shard int) (others []tenant) {
	for _, h := range v.held {
		if h != nil && h.shard != shard {
			others = append(others, h.tenant(v))
		}
	}
	return others
}

func only(tenants []tenant, keep func(tenant) bool) []tenant {
	return slices.DeleteFunc(slices.Clone(tenants), func(t tenant) bool { return !keep(t) })
}

func (v *view) historiesOf(tenants []tenant) (all quota.Histories) {
	for i, t := range tenants {
		parted := make([]uint64, len(tenants))
		for j, other := range tenants {
			if j != i {
				parted[j] = v.partedAt(t.footprint, other.footprint)
			}
		}
		all.Of, all.PartedAt = append(all.Of, t.Footprint), append(all.PartedAt, parted)
	}
	return all
}

// partedAt returns the byte up to which two shards have one history.
func (v *view) partedAt(a, b footprint) uint64 {
	ours, theirs := v.roster.Lineage(a.Shard), v.roster.Lineage(b.Shard)
	child := slices.Min(slices.DeleteFunc(slices.Concat(ours, theirs), func(shard int) bool {
		return slices.Contains(ours, shard) && slices.Contains(theirs, shard)
	}))
	if at := min(a.partedFrom(child), b.partedFrom(child)); at > 0 || v.roster.Shards[child].Split == nil {
		return at
	}
	return a.PartedBy(b.Footprint)
}

func (f footprint) partedFrom(child int) uint64 {
	if child >= len(f.PartedAt) {
		return math.MaxUint64 // Its node had yet to hear of that split.
	}
	return f.PartedAt[child]
}
