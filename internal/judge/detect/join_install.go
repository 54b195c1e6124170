package detect

import (
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// plan begins a change of rules.
func (d *Detector) plan(set *rules.Set, from int64) installation {
	in := installation{Detector: d, from: from, old: map[identity]*predicate{}, kept: map[*rule]bool{}}
	for j := range d.joins {
		in.kept[j.rule] = d.outlasts(j, set, from)
	}
	all, _ := d.allRules()
	for _, r := range all {
		in.kept[r] = in.kept[r] || d.exempt(r)
	}
	edges := 0
	for i := range set.Rules {
		edges += len(set.GraphOf(&set.Rules[i]).Edges)
	}
	in.wideNet = edges > mostEdges || edges > dozeAbove && dense(set.AllEdges())
	return in
}

// A join saves memory and idle time, but costs more for each event than a few pairs do. So a
// sparse topology has one only if its pairs would take over about 100 MB.
const mostEdges = 200_000

// dense reports whether the processes have more neighbours, on average, than those of a group that needs no join.
func dense(edges [][2]string) bool {
	names := map[string]bool{}
	for _, e := range edges {
		names[e[0]], names[e[1]] = true, true
	}
	return 2*len(edges) > fewGuests*len(names)
}

// joinEdges gives a rule over neighbours a join, if it needs one. It reports whether
// its pairs begin quiet, which those of a fresh version do.
func (in *installation) joinEdges(r *rule, edges [][2]string, fresh bool) bool {
	if r.join == nil && !in.wideNet {
		return false
	}
	in.prepare(r)
	in.connectEdges(r.join, edges)
	return fresh && in.startQuiet(r)
}

// joinGroup does the same for a rule over pairs.
func (in *installation) joinGroup(r *rule, everyone []*track.Track, fresh bool) bool {
	if r.join == nil && len(r.members) <= fewGuests && len(r.group.Patterns) == 0 {
		return false
	}
	in.prepare(r)
	for _, t := range everyone {
		in.guestOf(r, t)
	}
	r.join.departed = in.from
	return fresh && len(r.members) > fewGuests && in.startQuiet(r)
}

func (in *installation) prepare(r *rule) {
	r.rank()
	if r.join == nil {
		r.join = newJoin(r, in.nextID)
		in.nextID++
		// A group that has grown may have pairs from before.
		for p := range in.live {
			if body, two := p.body.(*pair); two && p.rule == r && p.parked {
				in.introduce(body)
			} else if p.rule == r && !p.parked {
				in.list(p)
			}
		}
	}
	r.join.changed = in.from
	for _, g := range r.join.guests {
		g.Rank = r.ranks[g.Name]
	}
}

func (r *rule) rank() {
	r.ranks = map[string]int32{}
	for i, name := range r.group.Processes {
		r.ranks[name] = int32(i + 1)
	}
}

// inOrder names a pair of the group.
func (r *rule) inOrder(a, b string) []string {
	if r.join != nil && (&verdict.Member{Name: b, Rank: r.ranks[b]}).Precedes(&verdict.Member{Name: a, Rank: r.ranks[a]}) {
		a, b = b, a
	}
	return []string{a, b}
}

// startQuiet lets a fresh version's pairs begin quiet, except those that follow a predicate.
func (in *installation) startQuiet(r *rule) bool {
	j := r.join
	if j.graph != nil && slices.ContainsFunc(in.closing, func(old *rule) bool { return old.name == r.name }) {
		return false
	}
	for _, g := range j.guests {
		if j.paired(g) {
			g.startQuiet(in.from, 0)
		}
	}
	j.irregular = slices.DeleteFunc(j.irregular, func(g *guest) bool { return !g.loose })
	for _, g := range j.guests {
		g.irregular = g.irregular && g.loose
	}
	for _, p := range slices.Collect(in.live) {
		if tracks := p.body.tracks(); p.name.Rule == r.name && len(tracks) == 2 && !p.open() && in.old[p.identity()] == p {
			if a, b := in.watchersOf(tracks[0]).guestIn(r), in.watchersOf(tracks[1]).guestIn(r); a != nil && b != nil && j.adjacent(a, b) {
				in.claim(r, j.name(a, b))
			}
		}
	}
	for _, g := range j.guests {
		switch g.absorb(in.Detector); {
		case !g.track.Silenced():
		case slices.ContainsFunc(in.watchersOf(g.track).guests, func(old *guest) bool { return old.lapsed && old.rule.name == r.name }):
			g.loosenInTurn(in.Detector)
		default:
			in.loosen(g)
		}
	}
	return true
}

// joinsQuietly lets the pairs of a pattern's new member begin quiet, and reports whether it could.
func (a *admission) joinsQuietly(r *rule, g *tenure) bool {
	j, w := r.join, a.watchersOf(a.track)
	raised := func(each reader) bool {
		older := w.guestIn(each.rule)
		return each.rule.name == r.name && (older == nil || older.loose || each.rule == r)
	}
	// A history may come member by member, so that each has left before the next is heard of.
	if !a.joinOf(r, g) || len(g.members) <= fewGuests && len(j.guests) < outgrown {
		return false
	}
	if !a.afresh(r) || a.since < max(a.judged, j.forgotten) || slices.ContainsFunc(w.readers, raised) {
		return false
	}
	if len(g.members) == outgrown && g == &r.tenure {
		a.quietenFirst(r)
	}
	own, from := a.guestOf(r, a.track), a.pairedFrom(g)
	if !j.paired(own) {
		return true
	}
	partners := a.irregularPartners(r, g)
	for _, other := range partners {
		// What is raised in this version must be in the older ones, and follow them.
		if a.raiseClosing(r.name, a.track, other) {
			a.heads = nil
		}
	}
	own.startQuiet(from, a.first)
	if j.decided != math.MinInt64 {
		// Under churn, some first event is always yet to be ready. That must not keep all who have ever left.
		own.Since = max(from, min(a.since, j.decided)-memberGrace)
		own.From, own.To = own.Since, own.Since
	}
	a.pairWithAll(r, g, own, partners)
	return true
}

// afresh reports whether nothing from before a process's latest stint concerns its pairs under a rule.
func (p *presence) afresh(r *rule) bool {
	n := len(p.earlier)
	return !slices.ContainsFunc(p.gaps, func(g gap) bool { return g.until > p.since }) && (n == 0 || p.since >= p.earlier[n-1].until+r.reach())
}

// pairedFrom returns the label from which a stint's pairs in a group judge.
func (s *stint) pairedFrom(g *tenure) int64 {
	if s.first > 0 {
		return max(g.since, s.since)
	}
	return g.since
}

// pairWithAll gives a quiet member the predicates that it needs all the same.
func (a *admission) pairWithAll(r *rule, g *tenure, own *guest, partners []*track.Track) {
	for _, other := range partners {
		a.pairWith(r, g, other)
	}
	for _, p := range a.running(a.track) {
		// What is raised in an older version must be in this one.
		if body, two := p.body.(*pair); two && p.rule != r && p.rule.name == r.name {
			if other := a.watchersOf(body.track[1-slices.Index(body.track[:], a.track)]).guestIn(r); other != nil && quiet(own, other) {
				a.pairWith(r, g, other.track)
			}
		}
	}
}

// irregularPartners lists those whose guests do not stand for all the time that they may share with the new member.
func (a *admission) irregularPartners(r *rule, g *tenure) (partners []*track.Track) {
	j, since := r.join, a.since-r.reach()
	var departures []departure
	// In a backlog, most of a group may have left before the rest is heard of.
	if max(a.returnedFrom, j.departed) >= since || j.until != forever {
		departures = a.departuresSince(since)
	}
	for _, gone := range departures {
		switch t := gone.track; {
		case t == a.track || !g.matches(t):
		case gone.until != a.watchersOf(t).until:
			// It has returned since.
			if other := a.watchersOf(t).guestIn(r); other == nil || !other.spans(gone.until) {
				partners = append(partners, t)
			}
		case gone.until <= j.departed || j.until != forever:
			// Its guest may have gone, or it may have begun after this version's end and had none.
			a.guestOf(r, t)
		}
	}
	for _, other := range j.irregular {
		if other.track == a.track || !other.loose && other.regularFrom() < since {
			continue
		}
		if a.mayMeet(r, g, other) {
			partners = append(partners, other.track)
		}
	}
	return withoutRepeats(append(partners, a.staggered(r, g)...))
}

// mayMeet reports whether a guest is a member at about the time of the new one's first event, or later.
func (a *admission) mayMeet(r *rule, g *tenure, other *guest) bool {
	return other.Rank > 0 || a.watchersOf(other.track).until >= a.since-r.reach() && g.matches(other.track)
}

// joinOf reports whether a group is the one whose quiet pairs its rule's join holds.
func (d *Detector) joinOf(r *rule, g *tenure) bool {
	return r.join != nil && (g == &r.tenure || g.since == r.since && slices.Contains(d.closing, r))
}

// loosenNamed comes before the new process gets predicates under a name. Any that it has must run in turn with those.
func (a *admission) loosenNamed(name string) {
	if slices.ContainsFunc(a.watchersOf(a.track).guests, func(g *guest) bool { return g.rule.name == name && !g.loose }) {
		a.Detector.loosenNamed(a.track, name)
		a.heads = nil
	}
}

// restoreJoins works out what a checkpoint leaves out.
func (d *Detector) restoreJoins(current bool) {
	all, _ := d.allRules()
	for _, r := range all {
		if r.join == nil {
			continue
		}
		if r.join.graph != nil && slices.Contains(d.rules, r) {
			d.connectEdges(r.join, r.pairing.graph.Edges)
		}
		if slices.Contains(d.rules, r) || slices.Contains(d.closing, r) {
			r.rank()
		}
		d.findOwned(r.join)
		if !current && len(d.departures) > 0 {
			r.join.departed = d.departures[len(d.departures)-1].latest
		}
		if !current && r.slab.Distance.HasFamilies() {
			// A failure of History is kept, and Step reports it.
			_ = d.store.Guard(r.join.refileBands)
		}
	}
}
