package placement

import "slices"

// These compare a roster with a newer one of its cluster.

// AloneBeside reports whether r is of a lone node, and the newer one has had others.
func (r *Roster) AloneBeside(newer *Roster) bool { return r.LastID == 1 && newer.LastID > 1 }

// ChildrenBy lists a shard's running children in the newer one, which r lacks.
func (r *Roster) ChildrenBy(newer *Roster, parent int) (children []int) {
	for child := len(r.Shards); child < newer.Born(); child++ {
		if split := newer.Shards[child].Split; split != nil && split.Parent == parent {
			children = append(children, child)
		}
	}
	return children
}

// SplitBy lists r's shards that have ChildrenBy it.
func (r *Roster) SplitBy(newer *Roster) (parents []int) {
	for parent := range r.Shards {
		if len(r.ChildrenBy(newer, parent)) > 0 {
			parents = append(parents, parent)
		}
	}
	return parents
}

// Seating returns the same version, as if a shard had just the given holders.
func (r *Roster) Seating(shard int, holders []uint64) *Roster {
	seated := *r
	seated.Shards = slices.Clone(r.Shards)
	seats := &seated.Shards[shard]
	seats.Holders, seats.Coming, seats.Leaving = holders, nil, nil
	return &seated
}

// Strangers lists a shard's voters in the newer one, to which r has not given it. For a lone
// node, even those that are still coming count: with their roster it would pass for a cluster.
func (r *Roster) Strangers(newer *Roster, shard int) []uint64 {
	if shard >= min(len(r.Shards), len(newer.Shards)) {
		return nil
	}
	seats := newer.Shards[shard]
	if r.AloneBeside(newer) {
		seats.Coming = nil
	}
	return outside(outside(seats.Holders, seats.Coming), r.Shards[shard].All())
}

// MovedBy lists r's shards that have Strangers.
func (r *Roster) MovedBy(newer *Roster) (shards []int) {
	for shard := range r.Shards {
		if len(r.Strangers(newer, shard)) > 0 {
			shards = append(shards, shard)
		}
	}
	return shards
}

// LeftBy lists r's shards that can save some of their processes' events without any of r's holders, by
// the newer one. They have split, or their Strangers are a quorum.
func (r *Roster) LeftBy(newer *Roster) []int {
	minor := func(shard int) bool { return len(r.Strangers(newer, shard)) <= len(newer.Shards[shard].Holders)/2 }
	return append(r.SplitBy(newer), slices.DeleteFunc(r.MovedBy(newer), minor)...)
}

// ChangedAlikeBy reports whether two newer ones give a shard the same Strangers and the same children.
func (r *Roster) ChangedAlikeBy(a, b *Roster, shard int) bool {
	strangers := r.Strangers(a, shard)
	return a.Cluster == b.Cluster && slices.Equal(r.ChildrenBy(a, shard), r.ChildrenBy(b, shard)) &&
		slices.Equal(strangers, r.Strangers(b, shard)) && slices.Equal(a.Addresses(strangers), b.Addresses(strangers))
}

// Excludes reports whether a node with the other roster cannot join a cluster that has gone on with r.
func (r *Roster) Excludes(other *Roster) bool {
	return len(other.Shards) > len(r.Shards) || other.Version > r.Version && len(r.LeftBy(other)) > 0
}
