package oracle

import (
	"fmt"
	"slices"
	"strings"
)

// separation is how far apart an edge's channels must be.
func separation(e [2]int) int { return (e[0] + e[1]) % 3 }

// isWriter and isReader divide the processes into two groups, which have the last writer in common.
func (x *Execution) isWriter(process int) bool { return process <= x.Processes/2 }
func (x *Execution) isReader(process int) bool { return process >= x.Processes/2 }

func (x *Execution) appendLinkRules(text []byte) []byte {
	if !x.Links {
		return text
	}
	var edges, writers, readers []string
	for _, e := range x.edges {
		edges = append(edges, fmt.Sprintf("[%s, %s, {separation: %d}]", name(e[0]), name(e[1]), separation(e)))
	}
	for p := range x.Processes {
		if x.isWriter(p) {
			writers = append(writers, name(p))
		}
		if x.isReader(p) {
			readers = append(readers, name(p))
		}
	}
	return fmt.Appendf(text, `  - {name: close, over: neighbours, topology: radio, when: math.abs(a.channel - b.channel) < edge.separation}
  - {name: confused, over: neighbours, hops: 2, when: a.channel == b.channel}
  - {name: dirty, over: pairs, a: [%s], b: [%s, 'spare-*'], when: a.channel == 2 * b.channel}
topologies: {radio: [%s]}
`, strings.Join(writers, ", "), strings.Join(readers, ", "), strings.Join(edges, ", "))
}

func (x *Execution) predicatesOnLinks() (list []predicate) {
	if !x.Links {
		return nil
	}
	add := func(rule string, a, b int, holds func([]int) bool) {
		list = append(list, predicate{rule: rule, processes: []string{name(a), name(b)}, allows: present, holds: holds})
	}
	around := make([][]int, x.Processes)
	for _, e := range x.edges {
		add("close", e[0], e[1], func(c []int) bool { return max(c[0]-c[1], c[1]-c[0]) < separation(e) })
		around[e[0]], around[e[1]] = append(around[e[0]], e[1]), append(around[e[1]], e[0])
	}
	for b := range x.Processes {
		for a := range b {
			if slices.ContainsFunc(around[a], func(between int) bool { return slices.Contains(around[b], between) }) {
				add("confused", a, b, equal)
			}
			if x.isWriter(a) && x.isReader(b) {
				add("dirty", a, b, func(c []int) bool { return c[0] == 2*c[1] })
			}
		}
	}
	return list
}
