package placement

// Regions cuts each shard's part of the topology into one region for each of its replicas, with short borders.
// A process that has no neighbour in its own shard is in none.
func (l *Layout) Regions() map[string]uint8 {
	inner := make([][][2]string, l.Shards)
	for _, edge := range l.set.AllEdges() {
		if home := l.Home(edge[0]); home == l.Home(edge[1]) {
			inner[home] = append(inner[home], edge)
		}
	}
	regions := map[string]uint8{}
	for _, edges := range inner {
		parts, _ := partitionAroundHubs(edges, Replicas)
		for process, part := range parts {
			regions[process] = uint8(part)
		}
	}
	return regions
}
