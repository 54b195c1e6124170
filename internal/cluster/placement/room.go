package placement

import "slices"

// Both halves of a split keep their parent's history, so even counts of replicas can hide very uneven bytes.
// A move that only evens out the nodes is therefore put off for as long as it would expire history.

// Room says how full a node would be with replicas of just the given shards. Nil says that any fit.
type Room func(shards []int) Fill

// Fill is a part of what a node may keep, so past 1 it would expire some.
type Fill struct {
	All float64
	// Recent counts only the time of which no shard has expired anything. A node's shards grow until
	// they fill its budget, so no move would ever be made if it had to keep what is older too.
	Recent float64
}

// takes reports whether a shard may move in beside some others without being ordered to.
func (room Room) takes(beside []int, shard int) bool {
	return room == nil || len(beside) == 0 || room(append(slices.Clip(beside), shard)).Recent <= 1
}

// fill returns that of a node with one more shard.
func (room Room) fill(beside []int, shard int) float64 {
	if room == nil {
		return 0
	}
	return room(append(slices.Clip(beside), shard)).All
}

// provenRoom is a Room for when no sizes are known. Shards fit together if some member holds them all.
func (r *Roster) provenRoom(shards []int) Fill {
	strangers := len(shards)
	for _, m := range r.Members {
		strangers = min(strangers, len(outside(shards, shardsOn(r.holders(), m.ID))))
	}
	return Fill{float64(1 + strangers), float64(1 + strangers)}
}

// shardsOn lists those of which a node is to hold a replica.
func shardsOn[Node comparable](sets [][]Node, node Node) (shards []int) {
	for shard, set := range sets {
		if slices.Contains(set, node) {
			shards = append(shards, shard)
		}
	}
	return shards
}
