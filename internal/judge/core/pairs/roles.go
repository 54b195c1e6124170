package pairs

import (
	"iter"
	"slices"

	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/kernel"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
)

// A change of the groups a and b may give a member other roles. Those of its pairs that can then be read in other ways end,
// and begin again if there is any way left. The rest go on.

func allRoles(namings []kernel.Naming) (roles rules.Role) {
	for _, n := range namings {
		roles |= n.Roles
	}
	return roles
}

// ways returns the roles that one member may have against another, given those of each. With none they make no predicate.
func ways(own, other rules.Role) rules.Role { return own & rules.Link{First: other}.Reversed().First }

// rolesOf yields, in order, the times for which a member has the same roles. They cover all time, since its absences are kept apart.
func (g *group) rolesOf(m int32) iter.Seq2[event.Range, rules.Role] {
	return func(yield func(event.Range, rules.Role) bool) {
		from, roles := int64(column.Dawn), rules.Role(0)
		for _, n := range g.Members[m].Namings {
			if n.Roles == 0 || n.Roles == roles {
				continue
			}
			if roles != 0 {
				if !yield(event.Range{Lo: from, Hi: n.From}, roles) {
					return
				}
				from = n.From
			}
			roles = n.Roles
		}
		yield(event.Range{Lo: from, Hi: column.Dusk}, roles)
	}
}

// newestRoles returns a member's.
func (g *group) newestRoles(m int32) (newest rules.Role) {
	for _, roles := range g.rolesOf(m) {
		newest = roles
	}
	return newest
}

// termsOf returns the times for which two members are a pair, as far as their roles go. If they never are, that is g.terms[0].
func (g *group) termsOf(a, b int32) *terms {
	if x, y := g.Members[a].Namings, g.Members[b].Namings; len(x) == 1 && len(y) == 1 {
		return g.terms[ways(x[0].Roles, y[0].Roles)]
	}
	var periods []period
	var last rules.Role
	for own, ownRoles := range g.rolesOf(a) {
		for other, otherRoles := range g.rolesOf(b) {
			both, how := event.Range{Lo: max(own.Lo, other.Lo), Hi: min(own.Hi, other.Hi)}, ways(ownRoles, otherRoles)
			switch n := len(periods) - 1; {
			case both.Lo >= both.Hi || how == 0:
			case how == last && periods[n].Hi == both.Lo:
				periods[n].Hi = both.Hi
			default:
				periods, last = append(periods, period{both, g.terms[how].periods[0].link}), how
			}
		}
	}
	if len(periods) == 0 || periods[0].Range == always {
		return g.terms[last]
	}
	return &terms{periods}
}

// unlisted reports whether a change of the rules has left a member out for all of a window.
func (g *group) unlisted(m int32, from, to int64) bool {
	return slices.ContainsFunc(g.absencesFrom(m, to), func(a kernel.Absence) bool { return a.Unlisted && a.Lo <= from })
}
