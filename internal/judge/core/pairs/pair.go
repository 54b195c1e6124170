package pairs

import (
	"cmp"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core/clock"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/join"
	"github.com/skewmon/skewmon/internal/judge/core/kernel"
	"github.com/skewmon/skewmon/internal/judge/core/timeline"
	"github.com/skewmon/skewmon/internal/judge/core/trial"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// pairRule is a rule over neighbours, or over the pairs of a small group.
//
// Each edge belongs to the end that has more of them. In a step, an owner indexes its own spells
// once, and its partners probe that index. Only the owner's task writes to an edge.
type pairRule struct {
	kernel.Roster
	classReach rules.Class
	// By member: the edges that it owns, all its partners, and the owners of all its edges.
	edges            [][]edge
	partners, owners [][]int32
	// due has the owners that must run, and moved the members whose marks have.
	due   kernel.Set
	moved []int32
}

// edge is one predicate.
type edge struct {
	partner int32
	// flipped says that the partner is the predicate's first process. busy, waits and wait are copies of the line's.
	flipped, busy, waits bool
	// declared is the label up to which bounds did not confirm epsilon.
	declared int64
	reach    int64
	wait     timeline.Wait
	// line is nil while it is idle.
	line      *timeline.Line[pair]
	predicate *verdict.Predicate
	// link has the owner as its first process.
	link *rules.Link
}

// pair names a spell of an edge's owner, and one of the partner.
type pair struct {
	a, b int64
	// partnerFirst says that the partner's began first.
	partnerFirst bool
}

func newPairRule(base kernel.Roster) *pairRule {
	return &pairRule{Roster: base, classReach: base.NewMatcher().Reach()}
}

func (r *pairRule) Admit(process int32, t *column.Track, slot int) kernel.Seat {
	s := r.Roster.Admit(process, t, slot)
	r.edges, r.partners, r.owners = append(r.edges, nil), append(r.partners, []int32{s.Member}), append(r.owners, nil)
	for other := int32(0); r.Over == rules.Pairs && other < s.Member; other++ {
		if e, ok := r.edgeInGroup(s.Member, other); ok {
			e.predicate = r.NewPredicate(r.names(s.Member, &e))
			r.connect(s.Member, e)
		}
	}
	return s
}

// edgeInGroup returns the edge of two members of a group, if they make a predicate.
// That names listed processes first, in their order, and then the others by name.
func (r *pairRule) edgeInGroup(owner, partner int32) (e edge, ok bool) {
	a, b := r.Members[owner].Track.Name, r.Members[partner].Track.Name
	i, j := uint(slices.Index(r.Processes, a)), uint(slices.Index(r.Processes, b))
	return edge{partner: partner, flipped: j < i || j == i && b < a, declared: column.Dawn, link: r.linkOf(a, b)}, r.Groups.Pairs(a, b)
}

// linkOf returns nil if the rule knows nothing of two processes.
func (r *pairRule) linkOf(a, b string) *rules.Link {
	if link := r.LinkOf(a, b); link.Edge.Shape != "" || link.First != 0 && link.First != rules.RoleA|rules.RoleB {
		return &link
	}
	return nil
}

func (r *pairRule) names(owner int32, e *edge) []string {
	names := []string{r.Members[owner].Track.Name, r.Members[e.partner].Track.Name}
	if e.flipped {
		slices.Reverse(names)
	}
	return names
}

// named returns the predicate of a large group's edge, which comes and goes.
func (r *pairRule) named(owner int32, e *edge) *verdict.Predicate {
	return timeline.Named(r.Name, r.names(owner, e), r.Env.Rules.Epsilon)
}

// Connect makes the edges of a topology, whose processes must all have been admitted.
func (r *pairRule) Connect() {
	graph, members, degree := r.Env.Rules.GraphOf(r.Rule), map[string]int32{}, map[string]int{}
	for m := range r.Everyone {
		members[r.Members[m].Track.Name] = m
	}
	for _, ends := range graph.Edges {
		degree[ends[0]]++
		degree[ends[1]]++
	}
	for _, ends := range graph.Edges {
		a, b := ends[0], ends[1]
		flipped := degree[b] > 2*degree[a] || degree[a] <= 2*degree[b] && members[b] < members[a]
		if flipped {
			a, b = b, a
		}
		r.connect(members[a], edge{partner: members[b], flipped: flipped, declared: column.Dawn, predicate: r.NewPredicate(ends[:]), link: r.linkOf(a, b)})
	}
}

func (r *pairRule) connect(owner int32, e edge) {
	if len(r.edges[owner]) == 0 {
		r.owners[owner] = append(r.owners[owner], owner)
	}
	r.edges[owner], r.owners[e.partner] = append(r.edges[owner], e), append(r.owners[e.partner], owner)
	r.partners[owner], r.partners[e.partner] = append(r.partners[owner], e.partner), append(r.partners[e.partner], owner)
}

func (r *pairRule) Plan(chunks []int32) (_ []int32, more bool) {
	r.moved = r.moved[:0]
	for chunk := range int32(len(r.Behind)) {
		for m := range r.Behind.In(chunk) {
			r.moved = append(r.moved, m)
		}
		r.Behind[chunk] = 0
	}
	for _, m := range r.moved {
		watermark, mark := r.Watermark(m), &r.Marks[m]
		if mark.New = watermark; watermark-mark.Old > kernel.Slice {
			mark.New = r.Stride(max(mark.Old, min(mark.Begin, watermark)), watermark, slices.Values(r.partners[m]))
		}
		if mark.New < watermark {
			r.Behind.Add(m)
			more = true
		}
		for _, owner := range r.owners[m] {
			r.due.Add(owner)
		}
	}
	return r.due.Chunks(chunks), more
}

func (r *pairRule) Run(shared *kernel.Worker, chunk int32) {
	w := kernel.Scratch(shared, newWorker)
	r.prefetch(w, chunk)
	var waiting uint32
	for owner := range r.due.In(chunk) {
		w.beginOwner()
		for i := range r.edges[owner] {
			e := &r.edges[owner][i]
			if r.visit(w, owner, e); e.waits {
				waiting |= 1 << (owner % kernel.ChunkSize)
			}
		}
	}
	r.due[chunk] = waiting
}

// prefetch fetches the newest spells of each member that has a window in a chunk.
func (r *pairRule) prefetch(w *worker, chunk int32) {
	w.ids = w.ids[:0]
	for owner := range r.due.In(chunk) {
		a := &r.Marks[owner]
		for i := range r.edges[owner] {
			partner := r.edges[owner][i].partner
			if b := &r.Marks[partner]; min(a.Old, b.Old) < min(a.New, b.New) {
				w.fetch(owner)
				w.fetch(partner)
			}
		}
	}
	for depth := range column.Depths {
		for _, m := range w.ids {
			r.Members[m].Track.PrefetchView(r.Members[m].Slot, depth)
		}
	}
	for _, m := range w.ids {
		w.fetched[m/kernel.ChunkSize] = 0
	}
}

func (w *worker) fetch(m int32) {
	if w.fetched.Add(m) {
		w.ids = append(w.ids, m)
	}
}

func (r *pairRule) Commit() {
	for _, m := range r.moved {
		r.Marks[m].Old = r.Marks[m].New
	}
}

// beginOwner forgets what the edges of the owner before have shared.
func (w *worker) beginOwner() {
	w.index.Reset()
	w.viewed = event.Range{Lo: column.Dusk}
}

// visit judges an edge's window.
func (r *pairRule) visit(w *worker, owner int32, e *edge) {
	a, b := &r.Marks[owner], &r.Marks[e.partner]
	begin, limit := max(a.Begin, b.Begin), min(a.Limit, b.Limit)
	from, to := max(min(a.Old, b.Old), begin), min(a.New, b.New)
	w.findings = w.findings[:0]
	if from < to {
		r.find(w, &r.Members[owner], &r.Members[e.partner], e, from, to)
	} else if !e.waits || !e.wait.Over(r.Env.Now()) {
		return
	}
	if len(w.findings) == 0 && (!e.busy || e.waits && !e.wait.Over(r.Env.Now())) && to < limit && timeline.Second(to) <= from {
		return
	}
	if e.line == nil {
		e.line = w.newLine()
		e.line.Reset(max(begin, timeline.Second(from)))
	}
	if e.predicate == nil {
		e.predicate = r.named(owner, e)
	}
	t := &w.Turn
	t.Predicate, t.To, t.Limit, t.Declared, t.Now = e.predicate, to, limit, e.declared, r.Env.Now()
	w.court.a, w.court.b, w.court.flipped = r.Members[owner].Track, r.Members[e.partner].Track, e.flipped
	if r.Lasts {
		t.Reach = e.reach
	}
	e.line.Run(t, &w.court, w.findings)
	if e.busy, e.waits, e.wait = e.line.Busy(), e.line.Waits(), e.line.Wait(); e.line.Idle(max(begin, timeline.Second(to))) {
		w.lines, e.line = append(w.lines, e.line), nil
	}
}

func (w *worker) newLine() *timeline.Line[pair] {
	last := len(w.lines) - 1
	if last < 0 {
		return &timeline.Line[pair]{}
	}
	line := w.lines[last]
	w.lines = w.lines[:last]
	return line
}

// find is the pair kernel. It sets w.findings to those of a window.
func (r *pairRule) find(w *worker, a, b *kernel.Member, e *edge, from, to int64) {
	const viewSlack = int64(time.Millisecond)
	epsilon := w.Trial.Epsilon
	window := join.Window{From: from, To: to, Reach: 1}
	// The reach follows from the clocks of the pages, and which pages are needed from the reach.
	for again := true; again; again = from-window.Reach <= max(w.a.From, w.b.From) && max(w.a.From, w.b.From) > column.Dawn {
		if since := from - window.Reach; since < w.viewed.Lo || to > w.viewed.Hi {
			// A hub's view spans several pages, and is worth keeping for its other edges.
			since -= viewSlack
			w.Reader.View(a.Track, a.Slot, since, to, &w.a)
			w.viewed.Lo, w.viewed.Hi = since, w.a.Starts[len(w.a.Starts)-1]
		}
		w.Reader.View(b.Track, b.Slot, from-window.Reach, to, &w.b)
		window.Reach = max(window.Reach, clock.Reach(w.a.Hull, w.b.Hull, epsilon, w.Trial.Refute))
	}
	e.reach = window.Reach
	if !clock.Confirmed(w.a.Hull, w.b.Hull, epsilon) {
		e.declared = to
	}
	if w.a.Wild || w.b.Wild {
		w.hits = join.Merge(w.hits[:0], &w.a, &w.b, window, r.classReach)
	} else {
		w.hits = w.index.Join(w.hits[:0], &w.a, &w.b, window, r.classReach)
	}
	w.Work.Hits += len(w.hits)
	w.prefetchHits()
	w.hits = w.dropParted(w.hits)
	if clock.Troubled(w.a.Hull, w.b.Hull, epsilon) {
		w.findSkew(from, to)
	}
	w.findGaps(&w.a, from, to)
	w.findGaps(&w.b, from, to)
	for _, hit := range w.hits {
		r.evaluate(w, e, hit)
	}
	if len(w.findings) > 1 {
		// Doubts come first.
		slices.SortFunc(w.findings, func(x, y timeline.Finding[pair]) int {
			if x.From != y.From {
				return cmp.Compare(x.From, y.From)
			}
			return cmp.Or(cmp.Compare(y.Reason, x.Reason), cmp.Compare(x.Witness.a, y.Witness.a), cmp.Compare(x.Witness.b, y.Witness.b), cmp.Compare(x.To, y.To))
		})
	}
}

func (w *worker) prefetchHits() {
	if len(w.hits) == 0 {
		return
	}
	first, last := w.hits[0], w.hits[0]
	for _, h := range w.hits[1:] {
		first.A, first.B, last.A, last.B = min(first.A, h.A), min(first.B, h.B), max(last.A, h.A), max(last.B, h.B)
	}
	for depth := range column.Depths + 1 {
		w.a.Prefetch(int(first.A), int(last.A-first.A), depth)
		w.b.Prefetch(int(first.B), int(last.B-first.B), depth)
	}
}

// dropParted drops the hits whose spells do not overlap, and whose later one began after a message from the other's end.
// Trials would refute them too, but with wide bounds most hits are such.
func (w *worker) dropParted(hits []join.Hit) []join.Hit {
	kept := hits[:0]
	for _, h := range hits {
		a, b := int(h.A), int(h.B)
		if w.a.Starts[a+1] <= h.From && w.b.HeardOfEnd(b, &w.a, a) || w.b.Starts[b+1] <= h.From && w.a.HeardOfEnd(a, &w.b, b) {
			continue
		}
		kept = append(kept, h)
	}
	return kept
}

// findSkew finds a window's skew. It drops the hits within that, and adds the spells that are in force where it ends.
func (w *worker) findSkew(from, to int64) {
	w.Skews(&w.skews, &w.a, &w.b, from-1, to)
	for _, doubt := range w.skews.Doubted {
		if doubt.Hi > from {
			w.findings = append(w.findings, timeline.Finding[pair]{From: max(doubt.Lo, from), To: doubt.Hi, Reason: verdict.Skew})
		}
	}
	w.hits = slices.DeleteFunc(w.hits, func(h join.Hit) bool { return kernel.Within(w.skews.Skewed, h.From) })
	for _, skew := range w.skews.Skewed {
		if skew.Hi > from {
			w.findings = append(w.findings, timeline.Finding[pair]{From: max(skew.Lo, from), To: skew.Hi, Reason: verdict.Skew, Overrides: true})
		}
		if a, b := w.a.At(skew.Hi), w.b.At(skew.Hi); skew.Hi < to && max(w.a.Starts[a], w.b.Starts[b]) < skew.Hi {
			w.hits = append(w.hits, join.Hit{From: skew.Hi, A: int32(a), B: int32(b)})
		}
	}
}

func (w *worker) findGaps(v *column.View, from, to int64) {
	if v.GapUntil <= from {
		return
	}
	for i, end := v.Between(from, to); i < end; i++ {
		if _, known := v.State(i); !known && max(v.Starts[i], from) < v.Starts[i+1] {
			w.findings = append(w.findings, timeline.Finding[pair]{From: max(v.Starts[i], from), To: min(v.Starts[i+1], to), Reason: verdict.Gap})
		}
	}
}

// evaluate is test 1.
func (r *pairRule) evaluate(w *worker, e *edge, hit join.Hit) {
	a, b := int(hit.A), int(hit.B)
	x, known := w.a.State(a)
	y, alsoKnown := w.b.State(b)
	if !known || !alsoKnown {
		return
	}
	holds, err := r.holds(w, e, x, y)
	if !holds && (err == nil || min(w.a.Starts[a+1], w.b.Starts[b+1]) <= hit.From) {
		return
	}
	w.findings = append(w.findings, timeline.Finding[pair]{})
	f := &w.findings[len(w.findings)-1]
	f.From, f.Witness = hit.From, pair{w.a.First + int64(a), w.b.First + int64(b), w.b.Starts[b] < w.a.Starts[a]}
	if !holds {
		f.Reason, f.Message = verdict.Error, err.Error()
	}
}

func (r *pairRule) holds(w *worker, e *edge, a, b event.State) (holds bool, err error) {
	matcher := w.Reader.Matcher(r.Index)
	if e.link == nil {
		return matcher.Pair(a, b)
	}
	holds, _, err = matcher.EvaluateOn(*e.link, a, b)
	return holds, err
}

// pairCourt tries the candidates of one edge.
type pairCourt struct {
	*worker
	a, b      *column.Track
	flipped   bool
	intervals [2]column.Interval
	cited     [2]*column.Interval
}

func (c *pairCourt) Try(f *timeline.Finding[pair], _ bool) (trial.Result, []*column.Interval) {
	c.Work.Trials++
	x, y := &c.intervals[0], &c.intervals[1]
	c.Reader.Interval(c.a, f.Witness.a, x)
	c.Reader.Interval(c.b, f.Witness.b, y)
	if !c.ClipPair(c.a, c.b, x, y, f.From) {
		return trial.Result{Kind: trial.NearMiss}, nil
	}
	if c.cited = [2]*column.Interval{x, y}; c.flipped {
		c.cited = [2]*column.Interval{y, x}
	}
	if f.Witness.partnerFirst {
		x, y = y, x
	}
	return c.Trial.Try(x, y), c.cited[:]
}

func (c *pairCourt) End(w *pair) (label int64, grows bool) {
	a, aClosed := c.Reader.End(c.a, w.a)
	b, bClosed := c.Reader.End(c.b, w.b)
	return min(a, b), (!aClosed || a > b) && (!bClosed || b > a)
}

func (c *pairCourt) Parts(w *pair, parts []timeline.Part) []timeline.Part {
	a, b := timeline.Part{Track: c.a, First: w.a, Last: w.a}, timeline.Part{Track: c.b, First: w.b, Last: w.b}
	if c.flipped {
		a, b = b, a
	}
	return append(parts, a, b)
}
