package pairs

import (
	"cmp"
	"maps"
	"slices"

	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/kernel"
	"github.com/skewmon/skewmon/internal/judge/core/timeline"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// group is a rule over the pairs of a group. It keeps nothing for a quiet pair.
//
// Plan takes each member that moves by itself. It notes that member's troubles, and looks its spells up in an index,
// which says whose may match them. Run visits just those pairs.
type group struct {
	*rule
	members []member
	// ranks has the places of the names in listed, from 1.
	ranks  map[string]int32
	listed *rules.Rule
	// owned is by two places, of each of which examples has a name or nothing. Both are nil if the judge has every pair.
	owned    []bool
	examples []string
	// terms is by the roles that an edge's owner may have.
	terms [rules.RoleA | rules.RoleB + 1]*terms

	index
	backlog backlog
	current current
	eras    eras
	// reached is the latest label at which any member has been.
	reached int64
	// large says that the troubles which this step finds are told.
	large bool
	// exact lists the members that have troubles which each pair must find for itself.
	exact []int32

	// live has the edges that are not quiet, and waiting those whose timelines wait.
	live    map[pairKey]*edge
	waiting []pairKey
	// doubted is how many of live had neither a violation nor a wait at the last sweep.
	doubted int

	// met lists the pairs that must be searched in this step. The members that it has crowded out cost as much as passedOver more.
	met        []pairKey
	passedOver int
	visits     []visit
	// told has the verdicts of whole members that the step publishes.
	told []verdict.Verdict

	// planner is scratch memory for Plan.
	planner  *kernel.Worker
	behind   []int32
	unmoved  []seat
	view     column.View
	covers   []column.Cover
	gaps     []event.Range
	surveyed []trouble
	// lacking remembers what required says.
	required rules.Required
	lacking  map[shapeAs]string
}

// member is what a group knows of one, besides its seat.
type member struct {
	// place is that of Env.Place.
	rank, place int32
	// basis holds for all its quiet pairs.
	basis basis
	// troubles is in order, and none overlaps another.
	troubles []trouble
	// vague has, in order, its windows in that tier, as far back as the index.
	vague []event.Range
	// changed is the latest label, up to its mark, at which a spell or a stay of it began, or a trouble ended.
	changed int64
	// crowded is how far it is in doubt for want of room. That is Dusk while the spell at its mark is the cause.
	crowded int64
	// long is its newest spell, if the index keeps that as a long one.
	long *longSpell
	// sound says that the spell at its mark is known not to fail by itself.
	sound bool
	// active says that it has moved since the index last chose its horizon.
	active bool
	// queued says that it is in the backlog.
	queued bool
}

// pairKey has the lower of two members, which owns their edge, above the other.
type pairKey uint64

var newMember = member{basis: measured, changed: column.Dawn, crowded: column.Dawn}

func keyOf(a, b int32) pairKey          { return pairKey(min(a, b))<<32 | pairKey(max(a, b)) }
func (k pairKey) members() (a, b int32) { return int32(k >> 32), int32(k) }

// visit is a copy of an edge for one step. Unless it is to be searched, only its timeline has work.
type visit struct {
	edge
	search bool
}

// visitsInChunk is how many make a task.
const visitsInChunk = 64

func newGroup(r *rule) *group {
	r.quiet = true
	g := &group{rule: r, index: newIndex(r.classReach), live: map[pairKey]*edge{}, required: r.Required(), lacking: map[shapeAs]string{}}
	for ways := range g.terms {
		g.terms[ways] = &terms{[]period{{Range: always}}}
		if role := rules.Role(ways); role == rules.RoleA || role == rules.RoleB {
			g.terms[ways].periods[0].link = &rules.Link{First: role}
		}
	}
	g.terms[0].periods[0].Hi = column.Dawn
	g.current.retired, g.reached = column.Dawn, column.Dawn
	g.planner = &kernel.Worker{}
	g.planner.Trial.Epsilon = r.epsilon
	return g
}

// Admit implements kernel.Kernel.
func (g *group) Admit(m kernel.Member) kernel.Seat {
	s := g.rule.Admit(m)
	g.members = put(g.members, s.Member, member{rank: g.rankOf(m.Track.Name), basis: measured, changed: column.Dawn, crowded: column.Dawn})
	g.place(s.Member)
	return s
}

func (g *group) rankOf(name string) int32 {
	if g.listed != g.Rule {
		g.listed, g.ranks = g.Rule, map[string]int32{}
		for i, name := range g.Processes {
			g.ranks[name] = int32(i + 1)
		}
	}
	return g.ranks[name]
}

// Amend implements kernel.Kernel. A member keeps its rank, so that its pairs keep the order of their names.
func (g *group) Amend(at int64) {
	for m := range g.Everyone {
		if g.Members[m].Since == at {
			g.members[m].rank = g.rankOf(g.Members[m].Track.Name)
		}
		if roles := allRoles(g.Members[m].Namings); roles != g.seats[m].roles {
			// The index has its spells by their roles.
			g.seats[m].roles, g.filled, g.members[m].sound = roles, false, false
		}
	}
}

// edgeOf returns that of a quiet pair.
func (g *group) edgeOf(key pairKey) edge {
	a, b := key.members()
	name := func(m int32) *verdict.Member {
		return &verdict.Member{Name: g.Members[m].Track.Name, Rank: g.members[m].rank}
	}
	return edge{owner: a, partner: b, flipped: name(b).Precedes(name(a)), terms: g.termsOf(a, b), basis: measured}
}

// Plan implements kernel.Kernel.
func (g *group) Plan(chunks []int32) (_ []int32, more bool) {
	g.planner.Reader = g.Env.Reader()
	g.heldBack = g.holdBack(g.waitingEdges)
	more = g.moveAndMeet()
	g.planSweep(more)
	g.listVisits()
	if g.sweeping {
		g.tellTroubles()
	}
	for chunk := 0; chunk*visitsInChunk < len(g.visits) || chunk == 0 && len(g.told) > 0; chunk++ {
		chunks = append(chunks, int32(chunk))
	}
	return chunks, more
}

// meetDuring has two members' window searched, if they are a pair and it touches some time.
func (g *group) meetDuring(a, b int32, lo, hi int64) {
	from, to := g.window(a, b)
	if g.hasTail(a, b) {
		from, to = g.windowWithTail(a, b)
	}
	if from = max(from, g.forgotten); from < to && lo < to && hi >= from && g.isPair(a, b) && !g.unlisted(a, from, to) && !g.unlisted(b, from, to) {
		g.met = append(g.met, keyOf(a, b))
	}
}

// rests reports whether two members' window can have nothing that the one before had not, and no timeline follows them.
// Where no index serves the condition, every two idle members would otherwise be searched in each window.
func (g *group) rests(a, b int32) bool {
	from, _ := g.window(a, b)
	return max(g.members[a].changed, g.members[b].changed, g.forgotten) < from && (len(g.live) == 0 || g.live[keyOf(a, b)] == nil)
}

// meetEveryone is meetDuring for each partner of a member.
func (g *group) meetEveryone(m int32, lo, hi int64) {
	for other := range g.around(max(lo, g.start(m))) {
		g.meetDuring(m, other, lo, hi)
	}
}

// listVisits lists, in order, the pairs that have met and the timelines that must run.
func (g *group) listVisits() {
	for _, key := range g.waiting {
		if g.live[key].line.owes {
			g.met = append(g.met, key)
		}
	}
	slices.Sort(g.met)
	g.met = slices.Compact(g.met)
	keys := slices.Clone(g.met)
	if g.sweeping {
		keys = slices.AppendSeq(keys, maps.Keys(g.live))
	}
	for _, key := range g.waiting {
		if e := g.live[key]; e.line.wait.Over(g.Env.Now(), &g.Terms) || e.line.wait.ForWindow() && g.hasWindow(e) {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	met := g.met
	for _, key := range slices.Compact(keys) {
		v := visit{search: len(met) > 0 && met[0] == key}
		if v.search {
			met = met[1:]
		}
		if e := g.live[key]; e != nil {
			v.edge = *e
			v.terms = g.termsOf(key.members())
		} else {
			v.edge = g.edgeOf(key)
		}
		g.visits = append(g.visits, v)
	}
	g.met, g.passedOver = g.met[:0], 0
}

// Run implements kernel.Kernel.
func (g *group) Run(shared *kernel.Worker, chunk int32) {
	w := workerOf(shared)
	if chunk == 0 {
		w.Turn.Out.Verdicts = append(w.Turn.Out.Verdicts, g.told...)
	}
	visits := g.visits[chunk*visitsInChunk:]
	visits = visits[:min(len(visits), visitsInChunk)]
	for i := range visits {
		if visits[i].search {
			g.want(w, &visits[i].edge)
		}
	}
	w.fetch()
	for i := range visits {
		g.visit(w, &visits[i].edge, visits[i].search)
	}
}

func (g *group) visit(w *worker, e *edge, search bool) {
	if w.forget(); search {
		absorbs := g.absorbs(w, e)
		if absorbs > column.Dawn && len(g.troublesFrom(e.owner, e.line.seen))+len(g.troublesFrom(e.partner, e.line.seen)) > 0 {
			absorbs = column.Dawn
		}
		g.find(w, e, absorbs, column.Dusk)
	}
	if e.line == nil {
		if w.cut == column.Dusk && !slices.ContainsFunc(w.findings, func(f finding) bool { return !g.isTold(e, &f) }) {
			return
		}
		g.raise(e)
	}
	// Its windows are not all searched, so for those it has what its members' quiet pairs have.
	e.basis.include(g.members[e.owner].basis)
	e.basis.include(g.members[e.partner].basis)
	g.findTroubles(w, e)
	g.publish(w, e)
}

// Commit implements kernel.Kernel.
func (g *group) Commit() {
	var apart []pairKey
	if g.sweeping {
		g.doubted = 0
	}
	for i := range g.visits {
		e := &g.visits[i].edge
		if e.line == nil {
			continue
		}
		key := keyOf(e.owner, e.partner)
		if g.sweeping {
			apart = append(apart, key)
		}
		if g.keep(key, e); g.sweeping && !e.line.waits && e.line.Covered() < e.line.seen && g.live[key] != nil {
			g.doubted++
		}
	}
	g.waiting = slices.DeleteFunc(g.waiting, func(key pairKey) bool {
		e := g.live[key]
		if e != nil && !e.line.waits {
			e.line.listed = false
		}
		return e == nil || !e.line.waits
	})
	g.noteArrears(g.waitingEdges)
	clear(g.visits)
	g.visits, g.told = g.visits[:0], g.told[:0]
	if g.sweeping {
		g.sweep(apart)
	}
	g.commitMarks()
	g.trim()
}

// keep stores an edge that has a timeline, unless a sweep lets it be quiet.
func (g *group) keep(key pairKey, e *edge) {
	kept := g.live[key]
	switch {
	case g.sweeping && g.mayQuieten(e):
		delete(g.live, key)
	case kept == nil:
		g.live[key] = new(*e)
	default:
		*kept = *e
	}
	if e.line.waits && !e.line.listed {
		e.line.listed, g.waiting = true, append(g.waiting, key)
	}
}

// Pending implements kernel.Kernel.
func (g *group) Pending(yield func(member int32, label int64, waits bool)) {
	pendingArrears(g.waitingEdges, yield)
	type slowest struct{ label, awaited int64 }
	byPlace := slices.Repeat([]slowest{{column.Dusk, column.Dusk}}, max(len(g.examples), 1))
	for m := range g.Everyone {
		if s, label := &byPlace[g.members[m].place], g.pending(m); label == column.Dawn {
			s.awaited = min(s.awaited, g.Members[m].Since)
		} else {
			s.label = min(s.label, label)
		}
	}
	for m := range g.Everyone {
		label, awaited := int64(column.Dusk), int64(column.Dusk)
		for place, s := range byPlace {
			if g.ownsPlaces(g.members[m].place, int32(place)) {
				label, awaited = min(label, s.label, max(g.pending(m), g.Marks[m].Begin)), min(awaited, s.awaited)
			}
		}
		if awaited < column.Dusk {
			yield(m, max(awaited, g.Members[m].Since), true)
		}
		if absence := g.Members[m].Absent(); absence != nil && g.searchedUntil(absence) <= label {
			label = column.Dusk
		}
		yield(m, max(label, g.Marks[m].Begin), false)
	}
}

// Lines implements kernel.Kernel.
func (g *group) Lines(yield func(timeline.Status)) {
	for _, key := range slices.SortedFunc(maps.Keys(g.live), cmp.Compare) {
		l := g.live[key].line
		yield(l.status())
	}
}
