package pairs

import (
	"slices"

	"github.com/skewmon/skewmon/internal/judge/core/clock"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/kernel"
	"github.com/skewmon/skewmon/internal/judge/core/timeline"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// graph is a rule over neighbours.
//
// An edge belongs to the end that has far more of them. Edges are sorted by owner, and a task is a chunk of them,
// so most owners index their spells once in a step, and a hub's edges spread over the cores.
type graph struct {
	*rule
	wiring
	// connecting is set while a new wiring is being made. No mark moves meanwhile.
	connecting *connector
	// steady has, by member, what spares its quiet edges a visit.
	steady []steadiness
	// due has the edges to visit, and chunks lists its chunks that are not empty.
	due    kernel.Set
	chunks []int32
	// waiting lists the edges whose timelines do.
	waiting []int32

	behind []int32
	view   column.View
}

// steadiness is a function of a member's track and seat as they are now.
type steadiness struct {
	known bool
	// After the label since, no spell or stay has begun and the state is known. hull covers the clocks.
	since int64
	hull  clock.Hull
}

func newGraph(r *rule) *graph {
	g := &graph{rule: r}
	g.Rewire(r.Env.Rules.GraphOf(r.Rule), column.Dawn)
	return g
}

// Admit implements kernel.Kernel.
func (g *graph) Admit(process int32, t *column.Track, slot int) kernel.Seat {
	s := g.rule.Admit(process, t, slot)
	g.steady, g.incident = put(g.steady, s.Member, steadiness{}), put(g.incident, s.Member, nil)
	return s
}

// Plan implements kernel.Kernel.
func (g *graph) Plan(chunks []int32) (_ []int32, more bool) {
	if g.connecting != nil && !g.connect(connectStep) {
		return chunks, true
	}
	g.behind = g.takeBehind(g.behind[:0])
	for _, m := range g.behind {
		g.steady[m].known = false
	}
	for _, m := range slices.DeleteFunc(g.behind, g.caughtUp) {
		more = g.move(m, g.stride(m)) || more
	}
	for _, m := range g.moved {
		for _, i := range g.incident[m] {
			if g.needsVisit(&g.edges[i]) {
				g.visit(i)
			}
		}
	}
	for _, i := range g.waiting {
		if g.edges[i].line.wait.Over(g.Env.Now()) {
			g.visit(i)
		}
	}
	g.planSweep(more)
	slices.Sort(g.chunks)
	return append(chunks, g.chunks...), more
}

// stride returns how far a member moves in this step.
func (g *graph) stride(m int32) int64 {
	from := g.start(m)
	return g.Stride(from, g.Watermark(m), func(yield func(int32) bool) {
		if !yield(m) {
			return
		}
		for _, i := range g.incident[m] {
			partner := g.edges[i].owner ^ g.edges[i].partner ^ m
			if g.Watermark(partner) > from && g.steadiness(partner).since >= from && !yield(partner) {
				return
			}
		}
	})
}

func (g *graph) steadiness(m int32) *steadiness {
	s := &g.steady[m]
	if s.known {
		return s
	}
	v, newest := &g.view, g.Members[m].Track.Watermark()
	g.viewOf(g.Env.Reader(), m, newest, newest, v)
	// A gap is widened by less than that.
	gapUntil := min(v.GapUntil, column.Dusk) + clock.MostReach(g.epsilon)
	*s = steadiness{true, max(v.Starts[len(v.Classes)-1], v.From, gapUntil, g.Marks[m].Begin), *v.Hull}
	return s
}

// needsVisit reports whether an edge has a window in which something may be found, or must be published.
func (g *graph) needsVisit(e *edge) bool {
	from, to := g.window(e.owner, e.partner)
	if max(from, e.terms.begin()) >= to || from > e.terms.last().Hi {
		return false
	}
	if e.line != nil || !g.mayBeQuiet(e) {
		return true
	}
	// A candidate lies where one of its spells begins.
	a, b := g.steadiness(e.owner), g.steadiness(e.partner)
	if max(a.since, b.since, e.terms.begin()) >= from || clock.Troubled(&a.hull, &b.hull, g.epsilon) {
		return true
	}
	e.basis.note(&a.hull, &b.hull, g.epsilon, to)
	return false
}

// mayBeQuiet reports whether a sweep can speak for an edge.
func (g *graph) mayBeQuiet(e *edge) bool { return g.quiet && len(e.terms.periods) == 1 }

func (g *graph) visit(i int32) {
	chunk := i / kernel.ChunkSize
	if int(chunk) >= len(g.due) || g.due[chunk] == 0 {
		g.chunks = append(g.chunks, chunk)
	}
	g.due.Add(i)
}

func (g *graph) isDue(i int32) bool {
	return int(i/kernel.ChunkSize) < len(g.due) && g.due[i/kernel.ChunkSize]>>(i%kernel.ChunkSize)&1 != 0
}

// Run implements kernel.Kernel.
func (g *graph) Run(shared *kernel.Worker, chunk int32) {
	w := workerOf(shared)
	for i := range g.due.In(chunk) {
		if e := &g.edges[i]; g.hasWindow(e) {
			w.want(e)
		}
	}
	g.prefetch(w)
	for i := range g.due.In(chunk) {
		e := &g.edges[i]
		g.find(w, e)
		if e.line == nil && (len(w.findings) > 0 || !g.mayBeQuiet(e)) {
			g.raise(e)
		}
		if e.line == nil {
			continue
		}
		g.publish(w, e)
		if periods := e.terms.periods; len(periods) > 1 && periods[1].Lo < e.line.seen {
			e.terms = &terms{periods[1:]}
		}
	}
}

// Commit implements kernel.Kernel.
func (g *graph) Commit() {
	g.waiting = slices.DeleteFunc(g.waiting, g.isDue)
	for _, chunk := range g.chunks {
		for i := range g.due.In(chunk) {
			if l := g.edges[i].line; l != nil && l.waits {
				g.waiting = append(g.waiting, i)
			}
		}
		g.due[chunk] = 0
	}
	g.chunks = g.chunks[:0]
	if g.sweeping {
		g.sweep()
	}
	g.commitMarks()
}

// batch is the quiet edges of a sweep that one verdict.GroupClear can stand for.
type batch struct {
	likeness
	*verdict.GroupClear
	// index has each member's there plus one, or -1 if it has no span.
	index []int32
}

type likeness struct {
	period period
	basis  basis
	goesOn bool
}

// sweep publishes the quiet edges' spans, and lets edges with nothing to report become quiet.
func (g *graph) sweep() {
	var batches []*batch
	from := g.sweptFrom(g.Everyone)
	for i := range g.edges {
		e := &g.edges[i]
		a, b := &g.seats[e.owner], &g.seats[e.partner]
		published, settled := min(a.published, b.published), min(a.settled, b.settled)
		switch {
		case e.line != nil:
			if g.mayBeQuiet(e) && g.mayQuieten(e) {
				e.line = nil
			}
		case settled <= published || published > e.terms.last().Hi:
		case !g.mayBeQuiet(e):
			g.raise(e)
		default:
			like := g.likenessOf(e, published, settled)
			n := slices.IndexFunc(batches, func(b *batch) bool { return b.likeness == like })
			if n < 0 {
				n, batches = len(batches), append(batches, &batch{like, g.newGroupClear(), make([]int32, len(g.seats))})
			}
			g.addTo(batches[n], e, from)
		}
	}
	for _, b := range batches {
		if len(b.Pairs) > 0 {
			g.Env.EmitGroup(b.GroupClear)
		}
	}
	g.endSweep(g.Everyone)
}

func (g *graph) likenessOf(e *edge, from, to int64) likeness {
	like := likeness{period: period{Range: e.terms.last().Range}, basis: measured}
	switch {
	case e.basis.declared > from:
		like.basis.declared = column.Dusk
	case e.basis.reported > from:
		like.basis.reported = column.Dusk
	}
	like.goesOn = to >= g.Until && g.Until < column.Dusk && g.GoesOn(g.predicateOf(e))
	return like
}

func (g *graph) addTo(b *batch, e *edge, from int64) {
	pair := [2]int32{e.owner, e.partner}
	for i, m := range pair {
		if b.index[m] == 0 {
			b.index[m] = -1
			if member, ok := g.describe(m, from, b.period.Range, b.goesOn); ok {
				b.basis.rest(&member)
				b.Members = append(b.Members, member)
				b.index[m] = int32(len(b.Members))
			}
		}
		pair[i] = b.index[m] - 1
	}
	if e.flipped {
		pair = [2]int32{pair[1], pair[0]}
	}
	if min(pair[0], pair[1]) >= 0 {
		b.Pairs = append(b.Pairs, pair)
	}
}

// Pending implements kernel.Kernel.
func (g *graph) Pending(yield func(member int32, label int64)) {
	for m := range g.Everyone {
		label := int64(column.Dusk)
		if g.connecting != nil {
			label = g.pending(m)
		}
		for _, i := range g.incident[m] {
			e := &g.edges[i]
			// Nothing is searched before both have begun.
			from := max(min(g.pending(e.owner), g.pending(e.partner)), e.terms.begin())
			if from < e.terms.last().Hi {
				label = min(label, from)
			}
		}
		yield(m, label)
	}
}

// Lines implements kernel.Kernel.
func (g *graph) Lines(yield func(timeline.Status)) {
	for i := range g.edges {
		if l := g.edges[i].line; l != nil {
			yield(l.Status(l.predicate))
		}
	}
}
