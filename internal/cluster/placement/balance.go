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
// no swap is worth its cost, or while shards are moving.
func (r *Roster) Balance(load []float64) *Roster {
	borne, total, nodes := map[uint64]float64{}, 0.0, r.staying()
	for shard, seats := range r.Shards {
		for _, id := range seats.Holders {
			borne[id] += load[shard]
			total += load[shard]
		}
	}
	busiest := slices.MaxFunc(nodes, func(a, b uint64) int { return cmp.Compare(borne[a], borne[b]) })
	if r.Moving() > 0 || borne[busiest] <= tooBusy*total/float64(len(nodes)) {
		return r
	}
	best, peak := r, worthwhile*borne[busiest]
	for heavy, from := range r.Shards {
		for light, to := range r.Shards {
			if !slices.Contains(from.Holders, busiest) || slices.Contains(to.Holders, busiest) {
				continue
			}
			for _, other := range outside(to.Holders, from.Holders) {
				shift := load[heavy] - load[light]
				if after := max(borne[busiest]-shift, borne[other]+shift); after < peak {
					best, peak = r.next(), after
					best.Shards[heavy], best.Shards[light] = from.exchange(busiest, other), to.exchange(other, busiest)
				}
			}
		}
	}
	return best
}

func (s Seats) exchange(leaving, coming uint64) Seats {
	holders := slices.Clone(s.Holders)
	holders[slices.Index(holders, leaving)] = coming
	return s.give(holders)
}
