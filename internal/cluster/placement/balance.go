package placement

import (
	"cmp"
	"slices"
)

const (
	// A node is too busy at this multiple of the mean load.
	tooBusy = 1.25
	// A swap must cut that node's load to this share, since it copies two replicas.
	worthwhile = 0.9
)

// Balance swaps one replica of the busiest node for a lighter one of another node,
// given each shard's load. It returns r itself if the nodes are even enough, if
// no swap that has room is worth its cost, or while shards are moving.
func (r *Roster) Balance(load []float64, room Room) *Roster {
	borne, busiest := r.overloaded(load)
	if busiest == 0 {
		return r
	}
	best, peak := r, worthwhile*borne[busiest]
	swaps := func(id uint64, out, in int) bool {
		return room.takes(outside(shardsOn(r.holders(), id), []int{out}), in)
	}
	for heavy, from := range r.Shards {
		for light, to := range r.Shards {
			if !slices.Contains(from.Holders, busiest) || slices.Contains(to.Holders, busiest) {
				continue
			}
			for _, other := range outside(to.Holders, from.Holders) {
				shift := load[heavy] - load[light]
				after := max(borne[busiest]-shift, borne[other]+shift)
				if after < peak && swaps(busiest, heavy, light) && swaps(other, light, heavy) {
					best, peak = r.next(), after
					best.Shards[heavy], best.Shards[light] = from.exchange(busiest, other), to.exchange(other, busiest)
				}
			}
		}
	}
	return best
}

// overloaded returns each node's load, and the one that is too busy, or 0. None is while shards are moving.
func (r *Roster) overloaded(load []float64) (borne map[uint64]float64, busiest uint64) {
	borne, total, nodes := map[uint64]float64{}, 0.0, r.staying()
	for shard, seats := range r.Shards {
		for _, id := range seats.Holders {
			borne[id] += load[shard]
			total += load[shard]
		}
	}
	busiest = slices.MaxFunc(nodes, func(a, b uint64) int { return cmp.Compare(borne[a], borne[b]) })
	if r.underWay() > 0 || borne[busiest] <= tooBusy*total/float64(len(nodes)) {
		return borne, 0
	}
	return borne, busiest
}

// TooLarge returns the heaviest shard of a node that is too busy, for when no swap would help.
// A split cannot be undone, so it also needs room for another shard.
func (r *Roster) TooLarge(load []float64) (shard int, found bool) {
	_, busiest := r.overloaded(load)
	if busiest == 0 || r.Fixed || len(r.Shards) >= min(r.Nodes()*mostPerNode/Replicas, MaxShards) {
		return 0, false
	}
	for each, seats := range r.Shards {
		if slices.Contains(seats.Holders, busiest) && (!found || load[each] > load[shard]) {
			shard, found = each, true
		}
	}
	return shard, found
}

// WorthSplitting reports whether a shard with so many processes would make two that do more than copy each other.
func (l *Layout) WorthSplitting(processes int) bool {
	return processes >= 2*max(processesPerShard, newGraph(l.set.AllEdges()).aroundHubs())
}

func (s Seats) exchange(leaving, coming uint64) Seats {
	holders := slices.Clone(s.Holders)
	holders[slices.Index(holders, leaving)] = coming
	return s.give(holders)
}
