package programs

import (
	"slices"

	"github.com/skewmon/skewmon/lab"
)

func init() {
	lab.Register("independent-set", func(s lab.Setup) (lab.Program, error) { return independent{s.Neighbours}, nil })
}

// independent is a maximal independent set. A tower joins if no neighbour is a member. Of two
// neighbours that both are, only the higher leaves, or they could leave and join together for ever.
type independent struct{ neighbours [][]int }

var member = lab.State{1}

func (independent) Fields() []string                 { return []string{"member"} }
func (independent) Conflict() string                 { return "a.member == 1 && b.member == 1" }
func (independent) Arbitrary(t *lab.Tower) lab.State { return lab.State{t.Rand.Int32N(2)} }
func (independent) Step(t *lab.Tower) lab.State      { return lab.State{1 - t.State[0]} }

func (independent) Enabled(t *lab.Tower) bool {
	if t.State != member {
		return !slices.Contains(t.View, member)
	}
	for i, n := range t.Neighbours {
		if n < t.ID && t.View[i] == member {
			return true
		}
	}
	return false
}

func (p independent) Legitimate(all []lab.State) bool {
	for tower, neighbours := range p.neighbours {
		covered := slices.ContainsFunc(neighbours, func(n int) bool { return all[n] == member })
		if covered == (all[tower] == member) {
			return false
		}
	}
	return true
}
