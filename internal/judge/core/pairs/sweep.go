package pairs

import (
	"slices"

	"github.com/skewmon/skewmon/internal/judge/core/clock"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/kernel"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// sweep publishes the spans of all pairs but some, which are in order.
func (g *group) sweep(apart []pairKey) {
	all, from := g.newGroupClear(), g.sweptFrom(g.current.all)
	all.AllBut = true
	// There a place is one of Env.Place together with some roles. A member whose roles have changed is shown once for each.
	type place struct {
		of    int32
		roles rules.Role
	}
	var shown []int32
	var places []place
	for m := range g.around(from) {
		for within, roles := range g.rolesOf(m) {
			member, ok := g.describe(m, from, within)
			if !ok || within.Hi < from {
				continue
			}
			own := place{g.members[m].place, roles}
			if !slices.Contains(places, own) {
				places = append(places, own)
			}
			member.Rank, member.Place, member.Troubles = g.members[m].rank, int32(slices.Index(places, own)), g.toldDuring(m, from, member.To)
			g.members[m].basis.rest(&member)
			all.Members, shown = append(all.Members, member), append(shown, m)
		}
	}
	all.Places, all.Owned = len(places), nil
	for _, a := range places {
		for _, b := range places {
			all.Owned = append(all.Owned, ways(a.roles, b.roles) != 0 && g.ownsPlaces(a.of, b.of))
		}
	}
	for _, key := range apart {
		a, b := key.members()
		for i, _ := slices.BinarySearch(shown, a); i < len(shown) && shown[i] == a; i++ {
			for j, _ := slices.BinarySearch(shown, b); j < len(shown) && shown[j] == b; j++ {
				all.Pairs = append(all.Pairs, [2]int32{int32(i), int32(j)})
			}
		}
	}
	slices.SortFunc(all.Pairs, verdict.ComparePairs)
	if n := len(all.Members); n*(n-1)/2 > len(all.Pairs) {
		g.Env.EmitGroup(all)
	}
	g.endSweep(g.current.all)
	g.retire(from)
	g.forget()
	g.renewEra()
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
			g.filled = g.filled && g.Marks[m].Old <= absence.Lo+kernel.Passing && !absence.Unlisted
			g.release(m)
			g.current.Remove(m)
			*member = newMember
		}
	}
	if len(g.Released) > 0 {
		g.placeAll()
	}
	g.listExact()
}
