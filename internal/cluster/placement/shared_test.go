package placement

import (
	"reflect"
	"testing"
)

func TestLargeRulesAreLaidOutOnceForEachPlan(t *testing.T) {
	t.Parallel()
	set := hexagons(140, 140)
	hashed := func(shards int) *Layout { return NewLayout(&Plan{Version: planVersion, Shards: shards}, set) }
	first, again, other := hashed(3), hashed(3), hashed(4)
	if reflect.ValueOf(first.acrossEdges).Pointer() != reflect.ValueOf(again.acrossEdges).Pointer() {
		t.Errorf("%d edges were laid out twice", len(set.AllEdges()))
	}
	for _, l := range []*Layout{again, other} {
		for _, edge := range set.AllEdges() {
			for _, end := range edge {
				if owner := l.Owner("", edge[:]); l.Home(end) != owner && !l.Copies(owner, end) {
					t.Fatalf("shard %d of %d owns %v, and does not copy %s", owner, l.Shards, edge, end)
				}
			}
		}
	}
}
