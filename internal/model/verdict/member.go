package verdict

import (
	"slices"
	"strconv"
	"strings"
)

// A member of a large group that has a Trouble, or leaves with its clock in doubt, has that said once, in a span that names only
// the member and stands for all its pairs. Several shards may judge those, and each says it under a name of
// its own, so none can be out of order with another. The pairs' own spans follow from a GroupClear.

const memberInfix = "/via/" + Anything + "/"

// MemberRule is the name under which a shard publishes the doubts of a rule's members.
func MemberRule(rule string, shard int) string { return rule + memberInfix + strconv.Itoa(shard) }

// IsMember reports whether a predicate stands for all the pairs of one member.
func IsMember(rule string, processes []string) bool {
	return len(processes) == 1 && strings.Contains(rule, memberInfix)
}

// Selection is the spans of a GroupClear that one reader gets.
type Selection struct {
	// Wanted is for GroupClear.Spans.
	Wanted  []int32
	accepts func(*Verdict) bool
	// told has the members whose own spans are enough for the reader.
	told map[string]*Member
}

// Select takes a filter that, if it accepts a pair, accepts one of the two members as a predicate by itself. A reader of
// clear spans gets each pair's whole time. Any other gets a pair's doubt only if it misses that of the member.
func (g *GroupClear) Select(accepts func(*Verdict) bool) Selection {
	wanted := func(like Verdict) []int32 {
		return g.Wanted(func(p *Predicate) bool {
			like.Predicate = p
			return accepts(&like)
		})
	}
	s := Selection{Wanted: wanted(Verdict{Status: Clear}), accepts: accepts}
	if len(s.Wanted) > 0 || !g.HasDoubt() && g.mostTroubles() == 0 {
		return s
	}
	for _, reason := range TroubleReasons {
		s.Wanted = append(s.Wanted, wanted(Verdict{Status: Uncertain, Reason: reason})...)
	}
	slices.Sort(s.Wanted)
	s.Wanted, s.told = slices.Compact(s.Wanted), map[string]*Member{}
	for _, i := range s.Wanted {
		if m := &g.Members[i]; m.hasOwnSpans() {
			s.told[m.Name] = m
		}
	}
	if !slices.ContainsFunc(g.Members, func(m Member) bool { return m.hasOwnSpans() && s.told[m.Name] == nil }) {
		s.Wanted = nil
	}
	return s
}

func (m *Member) hasOwnSpans() bool { return m.hasDoubt() || len(m.Troubles) > 0 }

// knows reports whether a member's own span tells the reader of a pair's doubt.
func (s *Selection) knows(member string, doubt *Verdict) bool {
	m, time := s.told[member], doubt.From
	if m == nil {
		return false
	}
	if own, _ := m.TroubleAt(time, doubt.To); own.Reason == doubt.Reason {
		return true
	}
	for i := 0; doubt.Reason == Skew && i < m.Stints(); i++ {
		if i == len(m.Earlier) || time < m.Stint(i+1).Since {
			return m.Stint(i).Doubted && m.Stint(i).DoubtFrom <= time
		}
	}
	return false
}

// Shows reports whether the reader gets one of the wanted members' spans.
func (s *Selection) Shows(v *Verdict) bool {
	return s.accepts(v) && !s.knows(v.Processes[0], v) && !s.knows(v.Processes[1], v)
}
