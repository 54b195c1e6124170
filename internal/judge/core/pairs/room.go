package pairs

import (
	"slices"

	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// All the members of a group may match at once, as when each starts with the same default. Their pairs are then
// too many for one step, and for any memory. See journal/bugs/all-pairs-match-at-once.md.

// mostLive is how many pairs of a group may have timelines, of 1.3 KB each, before members are crowded out. Tests lower it.
var mostLive = 1 << 19

const (
	// mostMet is after how many pairs a step takes no more members.
	mostMet = 1 << 15
	// fewPartners is how many new pairs a member may always make, so that a crowd hides no violation elsewhere.
	fewPartners = 16
)

const crowdedOut = "this state may match so many others that the rule has no room for their pairs"

// move is the rule's, and can be taken back.
func (g *group) move(m int32, to int64) (more bool) {
	if to > g.start(m) {
		g.unmoved = append(g.unmoved[:len(g.moved)], g.seats[m])
	}
	return g.rule.move(m, to)
}

// keepMoves leaves all but the first members that have moved to a later step. None of the rest may have been surveyed.
func (g *group) keepMoves(n int) {
	for i := n; i < len(g.moved); i++ {
		m, was := g.moved[i], g.unmoved[i]
		switch now := g.seats[m]; {
		case was.present && !now.present:
			g.present++
		case now.present && !was.present:
			g.present--
		}
		if now := g.seats[m]; now.settled != was.settled && now.published == was.published {
			g.crossings--
		}
		if g.Marks[m].Old == column.Dawn {
			g.current.Remove(m)
		}
		g.seats[m], g.Marks[m].New = was, g.Marks[m].Old
		g.Behind.Add(m)
	}
	g.moved = g.moved[:n]
}

// staysCrowded reports whether the spell of g.view that has crowded a member out lasts through its window. It then need meet nobody.
func (g *group) staysCrowded(m int32, reach int64) bool {
	member, v := &g.members[m], &g.view
	if member.crowded == column.Dusk {
		if end := v.Starts[v.At(g.start(m)-1)+1]; end < g.Marks[m].New {
			member.crowded = end + reach + 1
		}
	}
	return member.crowded == column.Dusk
}

// full reports whether there is no room for more pairs. Those that are only in doubt do not count at first, since
// they may be so for want of room.
func (g *group) full() bool {
	pairs := len(g.live) + len(g.met)
	return g.large && (pairs-g.doubted >= mostLive || pairs >= 2*mostLive)
}

// seeker is a member that is being looked up. Its meetings are those of g.met from first on, and its spells that have any end at until.
type seeker struct {
	member int32
	first  int
	until  int64
	// If the group is full, it counts the pairs that have no timeline yet.
	full  bool
	count int
	fresh [fewPartners + 1]pairKey
}

func (s *seeker) crowded() bool { return s.count > fewPartners }

// meet is meetDuring for one that is not yet crowded out.
func (g *group) meet(s *seeker, other int32, lo, hi int64) {
	before := len(g.met)
	if g.meetDuring(s.member, other, lo, hi); !s.full || len(g.met) == before {
		return
	}
	if key := g.met[before]; g.live[key] == nil && !slices.Contains(s.fresh[:s.count], key) {
		s.fresh[s.count], s.count = key, s.count+1
	}
}

// doubtCrowded takes back the meetings of a member that is crowded out. A pair finds a violation only as it begins,
// so the member is in doubt until a reach after the spells that had them.
func (g *group) doubtCrowded(s *seeker, reach int64) {
	m, member := s.member, &g.members[s.member]
	if s.crowded() {
		g.met, g.passedOver, member.crowded = g.met[:s.first], g.passedOver+len(g.Members)/64, max(member.crowded, s.until+reach+1)
		if s.until >= g.Marks[m].New {
			member.crowded = column.Dusk
		}
	}
	window := event.Range{Lo: g.start(m), Hi: g.Marks[m].New}
	if member.crowded <= window.Lo {
		return
	}
	// It comes before the window's other troubles, of which an exact one would leave some pairs clear.
	found := []trouble{{Trouble: verdict.Trouble{Range: event.Range{Lo: window.Lo, Hi: member.crowded}, Reason: verdict.Error, Message: crowdedOut}}}
	others := g.troublesFrom(m, window.Lo)
	found, member.troubles = append(found, others...), member.troubles[:len(member.troubles)-len(others)]
	if len(others) > 0 && others[0].Lo < window.Lo {
		member.troubles = append(member.troubles, others[0])
		member.troubles[len(member.troubles)-1].Hi = window.Lo
	}
	g.addTroubles(m, found, window)
}
