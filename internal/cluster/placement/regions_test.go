package placement

import "testing"

func TestRegionsAreEvenAndKeepMostNeighboursTogether(t *testing.T) {
	for _, shards := range []int{1, 2} {
		set := hexagons(24*shards, 25)
		layout := NewLayout(NewPlan(set, shards), set)
		regions, sizes, together := layout.Regions(), map[[2]int]int{}, 0
		place := func(process string) [2]int { return [2]int{layout.Home(process), int(regions[process])} }
		for process := range regions {
			sizes[place(process)]++
		}
		for _, edge := range set.AllEdges() {
			if place(edge[0]) == place(edge[1]) {
				together++
			}
		}
		if len(sizes) != Replicas*shards || 100*together < 85*len(set.AllEdges()) {
			t.Errorf("%d shards have %d regions, which hold %d of %d edges", shards, len(sizes), together, len(set.AllEdges()))
		}
		for region, size := range sizes {
			if size < 190 || size > 210 {
				t.Errorf("region %v of %d shards has %d processes", region, shards, size)
			}
		}
	}
}

func TestWithoutATopologyThereAreNoRegions(t *testing.T) {
	set := hexagons(0, 0)
	if regions := NewLayout(NewPlan(set, 1), set).Regions(); len(regions) > 0 {
		t.Errorf("the regions are %v", regions)
	}
}
