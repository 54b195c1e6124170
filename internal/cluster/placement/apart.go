package placement

import "slices"

// These compare a roster with a newer one of its cluster.

// AloneBeside reports whether r is of a lone node, and the newer one has had others.
func (r *Roster) AloneBeside(newer *Roster) bool { return r.LastID == 1 && newer.LastID > 1 }

// SplitBy lists r's shards that have a running child in the newer one, which r lacks.
func (r *Roster) SplitBy(newer *Roster) (parents []int) {
	for child := len(r.Shards); child < newer.Born(); child++ {
		if split := newer.Shards[child].Split; split != nil && split.Parent < len(r.Shards) {
			parents = append(parents, split.Parent)
		}
	}
	return parents
}

// MovedBy lists r's shards that have a voter in the newer one, which r does not know as a member.
func (r *Roster) MovedBy(newer *Roster) (shards []int) {
	for shard, seats := range newer.Shards[:min(len(r.Shards), len(newer.Shards))] {
		if slices.ContainsFunc(outside(seats.Holders, seats.Coming), func(id uint64) bool { return id > r.LastID }) {
			shards = append(shards, shard)
		}
	}
	return shards
}
