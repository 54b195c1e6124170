package node

import (
	"context"
	"slices"

	"github.com/skewmon/skewmon/internal/cluster/node/tenancy"
)

// footprint is what a peer tells of its replica.
type footprint = tenancy.Space

var footprintCall = shardCall[none, tenancy.Space]{"footprint", quickWait}

func (h *held) tellFootprint(context.Context, none) (tenancy.Space, error) {
	f := h.footprint(h.n.view.Load())
	f.Logged = uint64(h.Replica.Status().LogBytes)
	if sizes := h.sizes.Load(); sizes != nil {
		f.Budget = sizes.Node
	}
	return f, nil
}

func (h *held) tenant(v *view) tenancy.Tenant {
	t := tenancy.Tenant{Stays: slices.Contains(v.roster.Shards[h.shard].Holders, h.id)}
	if peers := h.expected.Load(); peers != nil && t.Stays && !h.Serving() {
		t.Space, t.Awaited, t.Copied = *peers, true, uint64(h.Replica.Status().LogBytes)
	} else {
		t.Space = h.footprint(v)
	}
	return t
}

// tenantsBeside lists the node's replicas of all other shards.
func (v *view) tenantsBeside(shard int) (others []tenancy.Tenant) {
	for _, h := range v.held {
		if h != nil && h.shard != shard {
			others = append(others, h.tenant(v))
		}
	}
	return others
}

func (h *held) footprint(v *view) tenancy.Space { return tenancy.SpaceOf(h.Machine, h.shard, v.roster) }
