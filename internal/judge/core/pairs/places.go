package pairs

import (
	"maps"
	"slices"
)

// place notes a member's. Whether this judge has a pair is asked once for each two places.
func (g *group) place(m int32) {
	if g.Env.Owns == nil || g.Vacant(m) {
		return
	}
	name, places := g.Members[m].Track.Name, g.Env.Places
	if g.owned == nil {
		g.owned, g.examples = make([]bool, places*places), make([]string, places)
	}
	p := int(g.Env.Place(name))
	g.members[m].place = int32(p)
	if g.examples[p] != "" {
		return
	}
	g.examples[p] = name
	for q, other := range g.examples {
		owns := other != "" && g.Env.Owns([]string{name, other})
		g.owned[p*places+q], g.owned[q*places+p] = owns, owns
	}
}

// ownsPlaces reports whether this judge has the pairs of two.
func (g *group) ownsPlaces(p, q int32) bool {
	return g.owned == nil || g.owned[int(p)*len(g.examples)+int(q)]
}

// mayPair reports whether this judge has any pair of a member's place. If not, it has the member only as a relay.
func (g *group) mayPair(m int32) bool {
	p, places := int(g.members[m].place), len(g.examples)
	return g.owned == nil || slices.Contains(g.owned[p*places:(p+1)*places], true)
}

// placeAll notes everyone's anew. Only the places of present members may count, as after a restore.
func (g *group) placeAll() {
	g.owned, g.examples = nil, nil
	for m := range g.Everyone {
		g.members[m].place = 0
		g.place(m)
	}
}

// Divide implements kernel.Divisible.
func (g *group) Divide() {
	g.placeAll()
	maps.DeleteFunc(g.live, func(_ pairKey, e *edge) bool {
		return !g.ownsPlaces(g.members[e.owner].place, g.members[e.partner].place)
	})
	g.waiting = slices.DeleteFunc(g.waiting, func(key pairKey) bool { return g.live[key] == nil })
}

// isPair reports whether two members make a predicate of this judge.
func (g *group) isPair(a, b int32) bool {
	return a != b && g.termsOf(a, b) != g.terms[0] && g.ownsPlaces(g.members[a].place, g.members[b].place)
}
