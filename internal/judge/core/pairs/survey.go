package pairs

import (
	"maps"
	"slices"

	"github.com/skewmon/skewmon/internal/judge/core/clock"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/kernel"
	"github.com/skewmon/skewmon/internal/judge/core/timeline"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// leftAt returns the label from which a process is no member, or Dusk.
func (r *rule) leftAt(m int32) int64 {
	if absence := r.Members[m].Absent(); absence != nil {
		return absence.Lo
	}
	return column.Dusk
}

// begins returns the label at which a member does, or else the earliest at which it may.
func (r *rule) begins(m int32) int64 {
	if begin := r.Marks[m].Begin; begin < column.Dusk {
		return begin
	}
	return max(r.Members[m].Since, r.Env.Expired())
}

// describeEdge sets an entry to that of an edge, and reports whether it has any time left to publish.
func (r *rule) describeEdge(entry *kernel.Entry, e *edge) bool {
	a, b := e.owner, e.partner
	if e.flipped {
		a, b = b, a
	}
	begin := r.begin(e)
	entry.Members, entry.Predicate, entry.Begun = append(entry.Members[:0], a, b), nil, begin < column.Dusk
	entry.Until = min(r.limit(e), e.terms.last().Hi, r.leftAt(a), r.leftAt(b))
	reached := min(max(begin, min(r.Marks[a].New, r.Marks[b].New)), entry.Until)
	switch {
	case !entry.Begun:
		since := max(e.terms.begin(), r.Members[a].Since, r.Members[b].Since, r.Env.Expired())
		entry.Standing = timeline.Quiet(since, since)
	case e.line == nil:
		entry.Standing = timeline.Quiet(max(begin, min(r.seats[a].published, r.seats[b].published)), reached)
	default:
		if e.line.owes {
			reached = min(reached, e.line.seen)
		}
		entry.Predicate, entry.Standing = e.line.predicate, e.line.Standing(reached, func(label int64) bool { return r.holdsAt(e, label) })
		if !e.line.clear && e.line.endedAt == column.Dusk && entry.Until < column.Dusk {
			// Its last span has yet to come.
			entry.StopAt(entry.Until - 1)
		}
		if e.line.turn > 0 {
			entry.StopAt(e.line.seen)
		}
	}
	if entry.Begun && r.parting(e) {
		entry.StopAt(entry.Until - 1)
	}
	return entry.Begun && e.line != nil || entry.Published < entry.Until
}

// parting reports whether a member has left, and saved states that may match its last one have yet to be judged.
func (r *rule) parting(e *edge) bool {
	left := min(r.leftAt(e.owner), r.leftAt(e.partner))
	if left >= min(r.limit(e), e.terms.last().Hi) {
		return false
	}
	saved := func(m int32) int64 { return r.beyond(m, min(r.Env.Watermark(r.Members[m].Process), r.Until)) }
	_, searched := r.windowWithTail(e.owner, e.partner)
	return searched < min(saved(e.owner), saved(e.partner), left+clock.MostReach(r.epsilon)) || e.line != nil && e.line.Blocked()
}

func (r *rule) holdsAt(e *edge, label int64) bool {
	a, known := r.StateAt(e.owner, label)
	b, alsoKnown := r.StateAt(e.partner, label)
	if !known || !alsoKnown {
		return false
	}
	holds, err := r.holds(r.Env.Reader(), e.terms.last().link, a, b)
	return holds && err == nil
}

// Survey implements kernel.Kernel.
func (g *graph) Survey(s *kernel.Survey) {
	var entry kernel.Entry
	for i := range g.edges {
		if g.describeEdge(&entry, &g.edges[i]) {
			s.Visit(&entry)
		}
	}
}

// Needs implements kernel.Kernel.
func (g *graph) Needs(visit func(timeline.Need)) {
	for _, i := range g.waiting {
		g.edges[i].line.Needs(visit)
	}
}

// Needs implements kernel.Kernel.
func (g *group) Needs(visit func(timeline.Need)) {
	for _, key := range g.waiting {
		g.live[key].line.Needs(visit)
	}
}

// Survey implements kernel.Kernel.
func (g *group) Survey(s *kernel.Survey) {
	var entry kernel.Entry
	for _, key := range slices.Sorted(maps.Keys(g.live)) {
		if g.describeEdge(&entry, g.live[key]) {
			s.Visit(&entry)
		}
	}
	active, awaiting := g.rollCall()
	if len(active) > g.Env.LargeGroup {
		g.surveyCrowd(s, slices.DeleteFunc(active, func(m int32) bool { return g.leftAt(m) < column.Dusk }))
		return
	}
	all := slices.Concat(active, awaiting)
	for i, a := range active {
		for _, b := range all[i+1:] {
			if !g.isPair(a, b) || g.live[keyOf(a, b)] != nil {
				continue
			}
			if e := g.edgeOf(keyOf(a, b)); g.describeEdge(&entry, &e) {
				g.addTold(&entry, a)
				g.addTold(&entry, b)
				s.Visit(&entry)
			}
		}
	}
}

// rollCall lists the members that have time left to publish, and the leavers that only wait for one of those.
func (g *group) rollCall() (active, awaiting []int32) {
	slowest := int64(column.Dusk)
	for m := range g.Everyone {
		published := max(g.seats[m].published, g.begins(m))
		switch {
		case g.Marks[m].Begin == column.Dusk && !g.Members[m].NamingAt(column.Dusk).Listed:
		case published >= g.leftAt(m):
			awaiting = append(awaiting, m)
		default:
			active, slowest = append(active, m), min(slowest, published)
		}
	}
	return active, slices.DeleteFunc(awaiting, func(m int32) bool { return g.leftAt(m) <= slowest })
}

// addTold takes into a quiet entry the troubles of a member that no sweep has published yet, or that last.
func (g *group) addTold(entry *kernel.Entry, m int32) {
	for _, t := range g.troublesFrom(m, entry.Published-1) {
		if t.exact || t.Lo >= entry.Reached {
			continue
		}
		entry.Decided, entry.Troubled = min(entry.Decided, max(t.Lo, entry.Published)), max(entry.Troubled, t.Hi)
		if t.Hi >= entry.Reached {
			entry.Status, entry.Reason, entry.Message = verdict.Uncertain, t.Reason, t.Message
		}
	}
}

// surveyCrowd counts each member's quiet pairs by kinds of partner, so that it takes no time for each pair.
func (g *group) surveyCrowd(s *kernel.Survey, present []int32) {
	type kind struct {
		example     int32
		all, silent int
	}
	var kinds []kind
	var isPresent kernel.Set
	for _, m := range present {
		i := slices.IndexFunc(kinds, func(k kind) bool {
			return g.members[k.example].place == g.members[m].place && g.newestRoles(k.example) == g.newestRoles(m)
		})
		if i < 0 {
			i, kinds = len(kinds), append(kinds, kind{example: m})
		}
		isPresent.Add(m)
		kinds[i].all++
		if s.Silent.Has(m) {
			kinds[i].silent++
		}
	}
	// counted has the pairs that have entries of their own.
	counted := make([]kind, len(g.members))
	leaveOut := func(m, partner int32) {
		counted[m].all++
		if s.Silent.Has(partner) {
			counted[m].silent++
		}
	}
	for key := range g.live {
		if a, b := key.members(); isPresent.Has(a) && isPresent.Has(b) {
			leaveOut(a, b)
			leaveOut(b, a)
		}
	}
	pairs := func(a, b int32) bool {
		return ways(g.newestRoles(a), g.newestRoles(b)) != 0 && g.ownsPlaces(g.members[a].place, g.members[b].place)
	}
	entry := kernel.Entry{Crowd: true}
	for _, m := range present {
		if pairs(m, m) {
			leaveOut(m, m)
		}
		entry.Pairs, entry.SilentPairs = -counted[m].all, -counted[m].silent
		for _, k := range kinds {
			if pairs(m, k.example) {
				entry.Pairs, entry.SilentPairs = entry.Pairs+k.all, entry.SilentPairs+k.silent
			}
		}
		mark, begin := &g.Marks[m], g.begins(m)
		entry.Members, entry.Begun, entry.Until = append(entry.Members[:0], m), mark.Begin < column.Dusk, mark.Limit
		entry.Standing = timeline.Quiet(max(begin, g.seats[m].published), max(begin, mark.New))
		g.addTold(&entry, m)
		if entry.Pairs > 0 {
			s.Visit(&entry)
		}
	}
}
