package pairs

import (
	"cmp"
	"slices"
	"sort"
	"strings"

	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/kernel"
	"github.com/skewmon/skewmon/internal/judge/core/timeline"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// trouble is a time in which a member may make any of its pairs uncertain.
//
// In a large group it is told: one verdict names the member, and each of its pairs is uncertain wherever it has no violation.
// In a small one it is exact: each pair is searched, and says what it finds.
type trouble struct {
	verdict.Trouble
	exact bool
}

// survey notes the clocks and troubles of a member's window. It leaves the window's spells in g.view, and returns its reaches.
func (g *group) survey(m int32) (reaches [tiers]int64) {
	window := event.Range{Lo: g.start(m), Hi: g.Marks[m].New}
	reaches = g.viewWindow(m)
	reach := max(reaches[sharp], reaches[vague], g.reach(g.view.Hull, g.view.Hull))
	found := g.surveyed[:0]
	if window.Lo < g.forgotten {
		// Its partners of that time may be gone.
		lost := event.Range{Lo: window.Lo, Hi: min(window.Hi, g.forgotten)}
		found = append(found, trouble{Trouble: verdict.Trouble{Range: lost, Reason: verdict.Gap}})
	}
	found = g.findErrors(found, m, window)
	found = g.findSkew(found, m, window)
	g.gaps = g.appendGaps(g.planner, g.gaps[:0], m, &g.view, window, reach)
	for _, gap := range g.gaps {
		found = append(found, trouble{verdict.Trouble{Range: gap, Reason: verdict.Gap}, !g.large})
	}
	g.surveyed = found
	if len(found) > 0 {
		g.addTroubles(m, found, window)
	}
	g.noteChanges(m, window)
	g.meetExact(m, window)
	return reaches
}

func (g *group) noteChanges(m int32, window event.Range) {
	member := &g.members[m]
	member.changed = max(member.changed, g.Marks[m].Begin, g.view.Starts[g.view.At(window.Hi-1)])
	if n := len(member.troubles); n > 0 {
		member.changed = max(member.changed, member.troubles[n-1].Hi)
	}
	member.changed = max(member.changed, min(g.Members[m].NamingAt(window.Hi).From, window.Hi))
	for _, absence := range g.absencesFrom(m, window.Lo) {
		member.changed = max(member.changed, min(absence.Hi, window.Hi))
	}
}

// findSkew appends the times at which a member's clock is not among the good ones.
func (g *group) findSkew(found []trouble, m int32, window event.Range) []trouble {
	g.covers = g.view.Covers(g.covers[:0], window.Lo, window.Hi)
	for i := range g.covers {
		cover := &g.covers[i]
		during, hull := event.Range{Lo: max(cover.From, window.Lo), Hi: min(cover.To, window.Hi)}, cover.Hull()
		eras := g.eras.during(during.Lo, during.Hi)
		if admitClock(eras, &hull, g.epsilon) {
			g.members[m].basis.noteAmong(eras, &hull, g.epsilon, during.Hi)
			continue
		}
		g.members[m].basis.declared = during.Hi
		found = g.appendSkew(found, m, during)
	}
	for _, r := range g.view.Misdated {
		if r.Lo < window.Hi && r.Hi > window.Lo {
			during := event.Range{Lo: max(r.Lo, window.Lo), Hi: min(r.Hi, window.Hi)}
			found = append(found, trouble{verdict.Trouble{Range: during, Reason: verdict.Skew}, !g.large})
		}
	}
	return found
}

// appendSkew makes no exact trouble of the time for which a member is away. A large group whose members have
// all left would otherwise have each of its pairs searched, since it is then a small one.
func (g *group) appendSkew(found []trouble, m int32, during event.Range) []trouble {
	if g.large {
		return append(found, trouble{Trouble: verdict.Trouble{Range: during, Reason: verdict.Skew}})
	}
	for stay := range g.stays(m, during.Lo, during.Hi) {
		if part := (event.Range{Lo: max(during.Lo, stay.Lo), Hi: min(during.Hi, stay.Hi)}); part.Lo < part.Hi {
			found = append(found, trouble{verdict.Trouble{Range: part, Reason: verdict.Skew}, true})
		}
	}
	return found
}

// findErrors appends the times at which a member's state fails with almost any partner's. Other errors are their
// pairs', which the index finds. A pair finds one only as it begins, so one that is told stays so even if the group shrinks.
func (g *group) findErrors(found []trouble, m int32, window event.Range) []trouble {
	v, member := &g.view, &g.members[m]
	for i, end := v.Between(window.Lo+1, window.Hi); i < end; i++ {
		if member.sound && v.Starts[i] < window.Lo && v.Starts[i] <= member.changed {
			continue
		}
		if member.sound = false; !g.large && (v.Starts[i] >= window.Lo || !g.failsAlone(m, window.Lo-1)) {
			break
		}
		message := g.failure(m, i)
		if member.sound = message == ""; message != "" {
			during := event.Range{Lo: max(v.Starts[i], window.Lo), Hi: min(v.Starts[i+1], window.Hi)}
			found = append(found, trouble{Trouble: verdict.Trouble{Range: during, Reason: verdict.Error, Message: message}})
		}
	}
	return found
}

// unkeyed is the class of every state that may match, if the condition has no equality.
const unkeyed = rules.Wild + 1

// failure returns the error of one of the spells of g.view, if it lies with that state alone.
func (g *group) failure(m int32, spell int) string {
	v, roles := &g.view, g.seats[m].roles
	class := v.Classes[spell]
	if class != rules.Wild && class != unkeyed {
		return ""
	}
	state, _ := v.State(spell)
	if message := g.lacks(state, roles); message != "" || roles != rules.RoleA|rules.RoleB {
		return message
	}
	// Some errors, such as a division by a difference, come only from the pair. A missing field never does.
	_, err := g.planner.Reader.Matcher(g.Index).Pair(state, state)
	if err != nil && (class == rules.Wild || strings.HasPrefix(err.Error(), "no such key")) {
		return err.Error()
	}
	return ""
}

// lacks returns the error of a state that has no field without which the condition cannot hold.
func (g *group) lacks(state event.State, roles rules.Role) string {
	key := shapeAs{state.Shape, roles}
	message, known := g.lacking[key]
	if !known {
		const mostShapes = 1 << 10
		if len(g.lacking) >= mostShapes {
			clear(g.lacking)
		}
		message, _ = g.required.Failure(state, roles)
		g.lacking[shapeAs{strings.Clone(state.Shape), roles}] = message
	}
	return message
}

type shapeAs struct {
	shape string
	roles rules.Role
}

// addTroubles extends a member's by those of its window. Where several cover a time, the first counts.
func (g *group) addTroubles(m int32, found []trouble, window event.Range) {
	member := &g.members[m]
	from := max(g.seats[m].published, g.Marks[m].Begin)
	if n := len(member.troubles); n > 0 {
		from = max(from, member.troubles[n-1].Hi)
	}
	for _, t := range layered(found, from, window.Hi) {
		n := len(member.troubles) - 1
		if n >= 0 && member.troubles[n].continuedBy(t) {
			member.troubles[n].Hi = t.Hi
		} else {
			member.troubles = append(member.troubles, t)
		}
		if t.exact && !slices.Contains(g.exact, m) {
			g.exact = append(g.exact, m)
		}
	}
}

func (t trouble) continuedBy(next trouble) bool {
	return t.Hi == next.Lo && t.Reason == next.Reason && t.Message == next.Message && t.exact == next.exact
}

// layered returns in order the parts of some troubles that lie in a window, and under none that is listed before them.
func layered(troubles []trouble, from, to int64) (parts []trouble) {
	var taken []event.Range
	for len(troubles) > 0 {
		// Troubles of one reason overlap only if they are alike.
		n := 1
		for n < len(troubles) && troubles[n].Reason == troubles[0].Reason && troubles[n].exact == troubles[0].exact {
			n++
		}
		layer := troubles[:n]
		slices.SortStableFunc(layer, func(a, b trouble) int { return cmp.Compare(a.Lo, b.Lo) })
		reached := from
		for _, t := range layer {
			first := sort.Search(len(taken), func(i int) bool { return taken[i].Hi > t.Lo })
			for part := range kernel.Outside(taken[first:], max(t.Lo, reached), min(t.Hi, to)) {
				parts = append(parts, t)
				parts[len(parts)-1].Range = part
			}
			reached = max(reached, t.Hi)
		}
		slices.SortFunc(parts, func(a, b trouble) int { return cmp.Compare(a.Lo, b.Lo) })
		taken, troubles = taken[:0], troubles[n:]
		for _, t := range parts {
			taken = append(taken, t.Range)
		}
	}
	return parts
}

// troublesFrom returns those of a member that last beyond a label.
func (g *group) troublesFrom(m int32, label int64) []trouble {
	all := g.members[m].troubles
	return all[sort.Search(len(all), func(i int) bool { return all[i].Hi > label }):]
}

// meetExact has a member's pairs searched where either has an exact trouble. That includes its last instant, at which what is in force is found again.
func (g *group) meetExact(m int32, window event.Range) {
	for _, other := range g.exact {
		span := event.Range{Lo: column.Dusk}
		for _, t := range g.troublesFrom(other, window.Lo-1) {
			if t.Lo >= window.Hi {
				break
			}
			if t.exact {
				span = event.Range{Lo: min(span.Lo, t.Lo), Hi: t.Hi}
			}
		}
		switch {
		case span.Lo == column.Dusk:
		case other == m:
			g.meetEveryone(m, span.Lo, span.Hi)
		default:
			g.meetDuring(m, other, span.Lo, span.Hi)
		}
	}
}

func (g *group) listExact() {
	g.exact = g.exact[:0]
	for m := range g.members {
		if slices.ContainsFunc(g.members[m].troubles, func(t trouble) bool { return t.exact }) {
			g.exact = append(g.exact, int32(m))
		}
	}
}

// toldDuring returns a member's troubles that are told, and have some of a window.
func (g *group) toldDuring(m int32, from, to int64) (told []verdict.Trouble) {
	for _, t := range g.troublesFrom(m, from) {
		if t.Lo >= to {
			break
		}
		if !t.exact {
			told = append(told, t.Trouble)
		}
	}
	return told
}

// toldUntil returns how far a member's told troubles go on from a label, without a break.
func (g *group) toldUntil(m int32, label int64) int64 {
	for _, t := range g.troublesFrom(m, label) {
		if t.exact || t.Lo > label {
			break
		}
		label = t.Hi
	}
	return label
}

// isTold reports whether a finding is a doubt that the troubles of an edge's members stand for.
func (g *group) isTold(e *edge, f *finding) bool {
	if f.Reason == verdict.None {
		return false
	}
	if f.To == 0 {
		return g.failsAlone(e.owner, f.From) || g.failsAlone(e.partner, f.From)
	}
	// The part of a gap that is widened back into an earlier window may differ by the reach.
	from, _ := g.window(e.owner, e.partner)
	for from = max(from, f.From); from < f.To; {
		next := max(g.toldUntil(e.owner, from), g.toldUntil(e.partner, from))
		if next == from {
			return false
		}
		from = next
	}
	return true
}

// failsAlone reports whether a member's error at a label is told. It then is for as long as the state lasts.
func (g *group) failsAlone(m int32, label int64) bool {
	later := g.troublesFrom(m, label)
	return len(later) > 0 && later[0].Lo <= label && later[0].Reason == verdict.Error && !later[0].exact
}

// findTroubles adds those of an edge's members that are told, and that its timeline has not had.
func (g *group) findTroubles(w *worker, e *edge) {
	_, to := g.window(e.owner, e.partner)
	to = min(to, w.cut)
	for _, m := range [...]int32{e.owner, e.partner} {
		if e.line.seen >= to {
			return
		}
		for _, t := range g.toldDuring(m, e.line.seen, to) {
			w.findings = append(w.findings, finding{From: t.Lo, To: min(t.Hi, to), Reason: t.Reason, Message: t.Message})
		}
	}
}

// tellTroubles makes the verdicts of whole members that go with a sweep.
func (g *group) tellTroubles() {
	for m := range g.current.all {
		s := &g.seats[m]
		if s.settled == s.published || len(g.members[m].troubles) == 0 || !g.mayPair(m) {
			continue
		}
		for _, t := range g.toldDuring(m, s.published, s.settled) {
			for stay := range g.stays(m, max(t.Lo, s.published), t.Hi) {
				end := min(t.Hi, stay.Hi, g.Marks[m].Limit)
				v := verdict.Verdict{Status: verdict.Uncertain, Reason: t.Reason, Message: t.Message}
				v.From, v.To, v.Ended = max(t.Lo, stay.Lo, s.published), min(end, s.settled), end <= s.settled
				if v.From < v.To {
					v.Predicate = timeline.Named(verdict.MemberRule(g.Name, g.Env.Shard)+g.Suffix, []string{g.Members[m].Track.Name}, g.Env.Rules.Epsilon)
					g.told = append(g.told, v)
				}
			}
		}
	}
}
