package node

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/skewmon/skewmon/internal/cluster/node/tenancy"
	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/store/shard"
)

// room tells placement what fits on a node. It asks the shards once, and only if a move is considered.
func (n *Node) room(ctx context.Context) placement.Room {
	survey := sync.OnceValue(func() placement.Room { return n.askFootprints(ctx) })
	return func(shards []int) placement.Fill { return survey()(shards) }
}

// askFootprints takes a shard that does not answer to fill a node, so that nothing is put beside it without need.
func (n *Node) askFootprints(ctx context.Context) placement.Room {
	ctx, cancel := n.briefly(ctx, 2*quickWait)
	defer cancel()
	v, budget := n.view.Load(), n.diskFlags().Unmeasured().Node
	answered := make([]bool, len(v.roster.Shards))
	tenants := inParallel(len(answered), func(i int) tenancy.Tenant {
		f, err := footprintCall.ask(ctx, n, i, false)
		f.Shard, answered[i] = i, err == nil
		return tenancy.Tenant{Space: f}
	})
	for _, t := range tenants {
		budget = min(budget, cmp.Or(t.Budget, budget))
	}
	all := tenancy.Histories(v.roster, tenants)
	keeps, reach := float64(max(shard.Keeps(budget), 1)), all.Reach()
	return func(shards []int) placement.Fill {
		known := slices.DeleteFunc(slices.Clone(shards), func(i int) bool { return i >= len(answered) || !answered[i] })
		some, unknown := all.Only(known), float64(len(shards)-len(known))
		return placement.Fill{All: unknown + float64(some.Stored())/keeps, Recent: unknown + float64(some.Within(reach))/keeps}
	}
}
