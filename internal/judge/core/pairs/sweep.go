package pairs

import (
	"slices"

	"github.com/skewmon/skewmon/internal/judge/core/clock"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/kernel"
)

// sweep publishes the spans of all pairs but some, which are in order.
func (g *group) sweep(apart []pairKey) {
	all, from := g.newGroupClear(), g.sweptFrom(g.current.all)
	all.AllBut = true
	var shown, examples []int32
	// There a place is one of Env.Place together with some roles.
	places := map[[2]int32]int32{}
	for m := range g.around(from) {
		member, ok := g.describe(m, from, always, g.goesOn(m))
		if !ok {
			continue
		}
		place := [2]int32{g.members[m].place, int32(g.seats[m].roles)}
		if _, known := places[place]; !known {
			places[place], examples = int32(len(examples)), append(examples, m)
		}
		member.Rank, member.Place, member.Troubles = g.members[m].rank, places[place], g.toldDuring(m, from, member.To)
		g.members[m].basis.rest(&member)
		all.Members, shown = append(all.Members, member), append(shown, m)
	}
	all.Places, all.Owned = len(examples), nil
	for _, a := range examples {
		for _, b := range examples {
			all.Owned = append(all.Owned, g.ways(a, b) != 0 && g.ownsPlaces(g.members[a].place, g.members[b].place))
		}
	}
	for _, key := range apart {
		a, b := key.members()
		i, hasA := slices.BinarySearch(shown, a)
		j, hasB := slices.BinarySearch(shown, b)
		if hasA && hasB {
			all.Pairs = append(all.Pairs, [2]int32{int32(i), int32(j)})
		}
	}
	if n := len(all.Members); n*(n-1)/2 > len(all.Pairs) {
		g.Env.EmitGroup(all)
	}
	g.endSweep(g.current.all)
	g.retire(from)
	g.forget()
	g.renewEra()
}

// goesOn reports whether the rule's next version has a member too, once that has reached the end of this one.
func (g *group) goesOn(m int32) bool {
	return g.Until < column.Dusk && g.GoesOn(g.NewPredicate([]string{g.Members[m].Track.Name}))
}

// forget lets go of what only a member could need whose events are from before the history that is kept.
func (g *group) forget() {
	before := g.Env.Expired()
	if before <= g.forgotten {
		return
	}
	for m := range g.Everyone {
		if s := &g.seats[m]; g.pending(m) < column.Dusk {
			before = min(before, max(s.published, min(g.Marks[m].Begin, g.pending(m))))
		}
	}
	if before <= g.forgotten {
		return
	}
	g.forgotten = before
	g.eras = g.eras.from(before - clock.MostReach(g.epsilon))
	var needed kernel.Set
	for key := range g.live {
		a, b := key.members()
		needed.Add(a)
		needed.Add(b)
	}
	for m := range g.Everyone {
		member := &g.members[m]
		member.troubles = slices.DeleteFunc(member.troubles, func(t trouble) bool { return t.Hi < before })
		absence := g.Members[m].Absent()
		// What the index has of it is then out of every window's reach.
		gone := absence != nil && g.pending(m) == column.Dusk && absence.Lo+2*clock.MostReach(g.epsilon) < before
		if gone && !member.queued && needed.Add(m) {
			// The index may have newer spells of one whose track goes on.
			g.filled = g.filled && !absence.Unlisted
			g.release(m)
			g.current.Remove(m)
			*member = newMember
		}
	}
	g.listExact()
}
