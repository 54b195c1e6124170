package placement

import (
	"cmp"
	"maps"
	"slices"
)

// A hub has over hubDegree neighbours, and hubFactor times as many as the median process.
const (
	hubDegree = 32
	hubFactor = 8
)

// partitionAroundHubs is partition for a topology that may have hubs. A hub makes
// all its neighbours look close to each other, which would scatter the rest. So the
// rest is cut without it, and it then joins a part that has the fewest hubs.
func partitionAroundHubs(edges [][2]string, parts int) (homes map[string]int, hubs map[string]bool) {
	g := newGraph(edges)
	found, hubs := g.hubs(), map[string]bool{}
	for _, v := range found {
		hubs[g.names[v]] = true
	}
	// A process that has only hubs for neighbours does belong beside them.
	woven := map[string]bool{}
	for v, name := range g.names {
		woven[name] = !hubs[name] && slices.ContainsFunc(g.links[v], func(w int) bool { return !hubs[g.names[w]] })
	}
	homes = partition(slices.DeleteFunc(slices.Clone(edges), func(e [2]string) bool {
		return hubs[e[0]] && (woven[e[1]] || hubs[e[1]]) || hubs[e[1]] && woven[e[0]]
	}), parts)
	g.placeHubs(found, homes, parts)
	return homes, hubs
}

// hubs lists them, largest first.
func (g *graph) hubs() []int {
	all := g.vertices()
	slices.SortStableFunc(all, func(a, b int) int { return cmp.Compare(len(g.links[b]), len(g.links[a])) })
	for i, v := range all {
		if len(g.links[v]) <= max(hubDegree, hubFactor*len(g.links[all[len(all)/2]])) {
			return all[:i]
		}
	}
	return nil
}

// aroundHubs counts the processes within two edges of a hub.
func (g *graph) aroundHubs() int {
	near := map[int]bool{}
	for _, hub := range g.hubs() {
		for _, v := range g.links[hub] {
			near[v] = true
		}
	}
	for _, v := range slices.Collect(maps.Keys(near)) {
		for _, w := range g.links[v] {
			near[w] = true
		}
	}
	return len(near)
}

// placeHubs gives each hub the part with the most of its neighbours, among those
// with the fewest hubs.
func (g *graph) placeHubs(hubs []int, homes map[string]int, parts int) {
	taken := make([]int, parts)
	for _, v := range hubs {
		neighbours, best := make([]int, parts), 0
		for _, w := range g.links[v] {
			if home, placed := homes[g.names[w]]; placed {
				neighbours[home]++
			}
		}
		for part := range parts {
			if cmp.Or(taken[part]-taken[best], neighbours[best]-neighbours[part]) < 0 {
				best = part
			}
		}
		homes[g.names[v]] = best
		taken[best]++
	}
}
