package node

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/model/rules"
)

func TestEachHolderIsSuggestedForAThirdOfAChainWhoeverLeads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		set := &rules.Set{Rules: []rules.Rule{{Name: "near", Over: rules.Neighbours}}}
		for i := range 8 {
			set.Edges = append(set.Edges, [2]string{fmt.Sprint(i), fmt.Sprint(i + 1)})
		}
		s, roster := sink{new(Node)}, placement.Found(1, []string{"a:1", "b:1", "c:1"}, 1)
		s.n.view.Store(&view{roster: roster, layout: placement.NewLayout(placement.NewPlan(set, 1), set)})
		suggestions := func() (nodes []string) {
			for i := range 9 {
				nodes = append(nodes, s.Suggest(fmt.Sprint(i)))
			}
			return nodes
		}
		suggestions()
		synctest.Wait()
		before := suggestions()
		if runs := slices.Compact(slices.Clone(before)); !slices.Equal(slices.Sorted(slices.Values(runs)), []string{"a:1", "b:1", "c:1"}) {
			t.Errorf("the chain is sent to %v", before)
		}
		slices.Reverse(roster.Shards[0].Holders)
		if after := suggestions(); !slices.Equal(after, before) || s.Suggest("stranger") != "" {
			t.Errorf("under another leader it is sent to %v, not %v, and a stranger to %q", after, before, s.Suggest("stranger"))
		}
	})
}
