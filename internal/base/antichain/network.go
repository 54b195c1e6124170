package antichain

import "math"

// network has a node for the end of each item, which the source feeds with its weight, and one for its
// start, which drains as much. Flow passes freely from an end to the starts that follow it, and from a start
// to its own end. A least cut then leaves a heaviest antichain with only its ends on the source's side.
//
// A new link leaves the flow valid, so each search for an antichain goes on from the last.
type network struct {
	// arcs come in pairs, each beside its reverse. out lists those that leave each node.
	arcs []arc
	out  [][]int
	// depth is a node's distance from the source plus one, or 0. tried counts the arcs that it has used up at that depth.
	depth, tried []int
}

type arc struct {
	to   int
	room int64
}

const (
	source, sink = 0, 1
	unlimited    = math.MaxInt64
)

func startOf(item int) int { return 2 + 2*item }
func endOf(item int) int   { return 3 + 2*item }

func newNetwork(items []Item) *network {
	nodes := startOf(len(items))
	n := &network{out: make([][]int, nodes), depth: make([]int, nodes), tried: make([]int, nodes)}
	// Most nodes never have more arcs than these.
	const room = 4
	shared := make([]int, room*nodes)
	for node := range n.out {
		n.out[node] = shared[room*node : room*node : room*(node+1)]
	}
	n.arcs = make([]arc, 0, room*nodes)
	latest := map[int]int{}
	for i, item := range items {
		n.add(source, endOf(i), item.Weight)
		n.add(startOf(i), sink, item.Weight)
		n.add(startOf(i), endOf(i), unlimited)
		if before, ok := latest[item.Owner]; ok {
			n.link(before, i)
		}
		latest[item.Owner] = i
	}
	return n
}

func (n *network) add(from, to int, room int64) {
	n.out[from], n.out[to] = append(n.out[from], len(n.arcs)), append(n.out[to], len(n.arcs)+1)
	n.arcs = append(n.arcs, arc{to, room}, arc{from, 0})
}

// link records that item i precedes item j.
func (n *network) link(i, j int) { n.add(endOf(i), startOf(j), unlimited) }

// antichain returns a heaviest one under the links so far. The flow is found by Dinitz's method.
func (n *network) antichain(items []Item) (chosen []Item) {
	for n.survey() {
		for sent := int64(1); sent > 0; {
			sent = n.push(source, unlimited)
		}
	}
	for i, item := range items {
		if n.depth[endOf(i)] > 0 && n.depth[startOf(i)] == 0 {
			chosen = append(chosen, item)
		}
	}
	return chosen
}

// survey sets the depths, and reports whether more can reach the sink.
func (n *network) survey() bool {
	clear(n.depth)
	clear(n.tried)
	n.depth[source] = 1
	for queue := []int{source}; len(queue) > 0; queue = queue[1:] {
		from := queue[0]
		for _, i := range n.out[from] {
			if a := n.arcs[i]; a.room > 0 && n.depth[a.to] == 0 {
				n.depth[a.to], queue = n.depth[from]+1, append(queue, a.to)
			}
		}
	}
	return n.depth[sink] > 0
}

// push sends up to most along one shortest path to the sink, and returns how much.
func (n *network) push(from int, most int64) int64 {
	if from == sink {
		return most
	}
	for ; n.tried[from] < len(n.out[from]); n.tried[from]++ {
		i := n.out[from][n.tried[from]]
		a := &n.arcs[i]
		if a.room == 0 || n.depth[a.to] != n.depth[from]+1 {
			continue
		}
		if sent := n.push(a.to, min(most, a.room)); sent > 0 {
			a.room -= sent
			n.arcs[i^1].room += sent
			return sent
		}
	}
	return 0
}
