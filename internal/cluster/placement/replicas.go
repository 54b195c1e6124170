package placement

import (
	"cmp"
	"slices"

	"github.com/skewmon/skewmon/internal/model/rules"
)

// Replicas is the number of replicas of a shard, given that many nodes.
const Replicas = 3

const (
	// A node gets a replica for every coresPerShard, up to mostPerNode.
	coresPerShard = 2
	mostPerNode   = 8
	// processesPerShard is the fewest processes worth a shard of their own. A smaller
	// shard spends most of its time on copies of its neighbours.
	processesPerShard = 500
	// A lone shard copies nothing, and judges up to processesAlone sooner than several do: see journal/decisions/how-many-shards.md.
	processesAlone = 1500
	// A node of up to fewCores has none to spare for those copies, so it needs more.
	fewCores, processesPerTightShard = 4, 1500
)

// DefaultShards picks the shard count of a new cluster. Every node gets a
// replica. Part of a replica's work stays on one core, so larger nodes get several,
// if there are enough processes to keep them busy. Every shard may come to copy the
// processes around the hubs, so it needs more of its own than those.
func DefaultShards(nodes, cores int, set *rules.Set) int {
	trios, least := (nodes+Replicas-1)/Replicas, processesPerShard
	processes := countProcesses(set)
	if trios == 1 && processes <= processesAlone {
		return 1
	}
	if cores <= fewCores {
		least = processesPerTightShard
	}
	least = max(least, newGraph(set.AllEdges()).aroundHubs())
	perNode := max(1, min(cores/coresPerShard, mostPerNode, processes/trios/least))
	return min(trios*perNode, MaxShards)
}

func countProcesses(set *rules.Set) int {
	named := map[string]bool{}
	for _, edge := range set.AllEdges() {
		named[edge[0]], named[edge[1]] = true, true
	}
	for _, rule := range set.Rules {
		for _, process := range rule.Processes {
			named[process] = true
		}
	}
	return len(named)
}

// Spread returns the nodes of each shard, with its preferred leader first. It
// starts from the current sets, which may be nil, drops the nodes that are not
// listed, and moves as few replicas as evens out the rest. Shard 0 of a new
// cluster gets the first nodes. A node that is down gets a replica only if no other can take it, since the move would wait for it.
// A replica that must move goes where the least would expire, and any other only where there is room.
func Spread[Node comparable](current [][]Node, nodes []Node, room Room, down ...Node) [][]Node {
	sets, held := make([][]Node, len(current)), map[Node]int{}
	var short []int
	for shard, set := range current {
		for _, node := range set {
			if slices.Contains(nodes, node) {
				sets[shard] = append(sets[shard], node)
				held[node]++
			}
		}
		if len(sets[shard]) < min(Replicas, len(nodes)) {
			short = append(short, shard)
		}
	}
	// The largest have the least choice.
	slices.SortStableFunc(short, func(a, b int) int { return cmp.Compare(room.fill(nil, b), room.fill(nil, a)) })
	for _, shard := range short {
		excess := func(node Node) float64 { return max(room.fill(shardsOn(sets, node), shard), 1) }
		for len(sets[shard]) < min(Replicas, len(nodes)) {
			node := slices.MinFunc(preferUp(outside(nodes, sets[shard]), down), func(a, b Node) int {
				return cmp.Or(cmp.Compare(excess(a), excess(b)), cmp.Compare(held[a], held[b]))
			})
			sets[shard] = append(sets[shard], node)
			held[node]++
		}
	}
	for moved := true; moved; {
		moved = moveOne(sets, nodes, down, held, room)
	}
	leads := map[Node]int{}
	for _, set := range sets {
		i := slices.Index(set, least(set, leads))
		set[0], set[i] = set[i], set[0]
		leads[set[0]]++
	}
	return sets
}

// moveOne moves a replica from the fullest node that can give one to the emptiest that is up and has room for it, if that helps.
func moveOne[Node comparable](sets [][]Node, nodes, down []Node, held map[Node]int, room Room) bool {
	givers := slices.SortedStableFunc(slices.Values(nodes), func(a, b Node) int { return cmp.Compare(held[b], held[a]) })
	takers := slices.SortedStableFunc(slices.Values(preferUp(nodes, down)), func(a, b Node) int { return cmp.Compare(held[a], held[b]) })
	for _, from := range givers {
		for _, to := range takers {
			if held[from]-held[to] < 2 {
				break
			}
			beside := shardsOn(sets, to)
			for _, shard := range slices.Backward(outside(shardsOn(sets, from), beside)) {
				if room.takes(beside, shard) {
					sets[shard][slices.Index(sets[shard], from)] = to
					held[from]--
					held[to]++
					return true
				}
			}
		}
	}
	return false
}

// preferUp leaves out the nodes that are down, unless all are.
func preferUp[Node comparable](nodes, down []Node) []Node {
	if up := outside(nodes, down); len(up) > 0 {
		return up
	}
	return nodes
}

func least[Node comparable](nodes []Node, count map[Node]int) Node {
	return slices.MinFunc(nodes, func(a, b Node) int { return cmp.Compare(count[a], count[b]) })
}

func outside[Node comparable](nodes, set []Node) []Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(node Node) bool { return slices.Contains(set, node) })
}
