// Package tenancy accounts for the replicas that share a node's volume, and may share history from before a split.
package tenancy

import (
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/cluster/node/quota"
	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/store/shard"
)

// Space is what a replica of a shard takes of a disk.
type Space struct {
	shard.Footprint
	Shard int
	// PartedAt has Machine.PartedAt for each shard that a split made.
	PartedAt []uint64
	// Logged is the size of a peer's log. Until its next checkpoint that has expired entries, which a newcomer copies too.
	Logged uint64
	// Budget is a peer's quota.Sizes.Node, or 0 if it has none.
	Budget uint64
}

// SpaceOf describes a replica of a shard.
func SpaceOf(m *shard.Machine, id int, roster *placement.Roster) Space {
	f := Space{Footprint: m.Footprint(), Shard: id, PartedAt: make([]uint64, len(roster.Shards))}
	for child, seats := range roster.Shards {
		if seats.Split != nil {
			f.PartedAt[child] = m.PartedAt(child)
		}
	}
	return f
}

// Tenant is a replica as it counts on its node's volume.
type Tenant struct {
	Space
	// Stays says that it is not moving away. Awaited says that it has yet to catch up, so the Space is a peer's.
	Stays, Awaited bool
	// Copied is the size of its log meanwhile.
	Copied uint64
}

func only(tenants []Tenant, keep func(Tenant) bool) []Tenant {
	return slices.DeleteFunc(slices.Clone(tenants), func(t Tenant) bool { return !keep(t) })
}

// Histories says how much of their histories the tenants have in common.
func Histories(roster *placement.Roster, tenants []Tenant) (all quota.Histories) {
	for i, t := range tenants {
		parted := make([]uint64, len(tenants))
		for j, other := range tenants {
			if j != i {
				parted[j] = PartedAt(roster, t.Space, other.Space)
			}
		}
		all.Of, all.PartedAt = append(all.Of, t.Footprint), append(all.PartedAt, parted)
	}
	return all
}

// PartedAt returns the byte up to which two shards have one history.
func PartedAt(roster *placement.Roster, a, b Space) uint64 {
	ours, theirs := roster.Lineage(a.Shard), roster.Lineage(b.Shard)
	child := slices.Min(slices.DeleteFunc(slices.Concat(ours, theirs), func(shard int) bool {
		return slices.Contains(ours, shard) && slices.Contains(theirs, shard)
	}))
	if at := min(a.partedFrom(child), b.partedFrom(child)); at > 0 || roster.Shards[child].Split == nil {
		return at
	}
	return a.PartedBy(b.Footprint)
}

func (f Space) partedFrom(child int) uint64 {
	if child >= len(f.PartedAt) {
		return math.MaxUint64 // Its node had yet to hear of that split.
	}
	return f.PartedAt[child]
}
