package placement

import (
	"fmt"
	"testing"

	"github.com/skewmon/skewmon/internal/model/rules"
)

// A shard publishes its quiet pairs by their members' places, and never asks who owns each.
func TestAPairsOwnerFollowsFromItsPlaces(t *testing.T) {
	const towers = 400
	set := withHubs(hexagons(20, 20), towers, 2)
	set.Rules = append(set.Rules, rules.Rule{Name: "any", Over: rules.Pairs, Patterns: []string{"t*"}})
	layout, owners := NewLayout(NewPlan(set, 5), set), map[[2]int]int{}
	for i := range towers + 50 {
		for j := range towers + 50 {
			a, b := fmt.Sprint("t", i), fmt.Sprint("t", j)
			places, owner := [2]int{layout.Place(a), layout.Place(b)}, layout.Owner("any", []string{a, b})
			if before, seen := owners[places]; seen && before != owner {
				t.Fatalf("shard %d owns %s and %s, and shard %d others of their places", owner, a, b, before)
			}
			owners[places] = owner
		}
	}
}
