package pairs

import (
	"cmp"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/judge/core/clock"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/join"
	"github.com/skewmon/skewmon/internal/judge/core/kernel"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// search adds the candidates and doubts of a window to w.findings. If the predicate begins there, so do the spells in force.
func (r *rule) search(w *worker, e *edge, link *rules.Link, window event.Range, begins bool) {
	w.reach = r.view(w, e, window)
	to, turn := r.affordable(w, e, window)
	if to < window.Hi {
		window.Hi, w.cut = to, min(w.cut, to)
	}
	e.basis.note(&w.clocks, window.Hi)
	span := join.Window{From: window.Lo, To: window.Hi, Reach: w.reach}
	troubled := w.clocks.Troubled()
	gapless := max(w.a.GapUntil, w.b.GapUntil) <= window.Lo-w.reach
	calm := gapless && !troubled
	if calm && w.reach > r.epsilon && r.Env.Rules.Refute {
		span.Reach = w.narrow(span)
	}
	if gapless && turn.Hi == 0 && span.Reach > 4*r.epsilon {
		span.Reach = max(unheard(&w.a, &w.b, span, r.epsilon), unheard(&w.b, &w.a, span, r.epsilon))
	}
	if w.absorbs > window.Lo && turn.Hi == 0 && calm {
		span.From = r.leap(w, e, link, span)
	}
	sifted := turn.Hi == 0 && calm && r.joinByMessages(w, span)
	switch {
	case turn.Hi > 0:
		r.joinTurn(w, e, span, turn)
	case !sifted:
		r.join(w, e, span)
	}
	if len(w.hits) == 0 && !begins && calm {
		return
	}
	if len(w.hits) > r.mostHits {
		window.Hi = w.dropLatest(r.mostHits, window.Hi)
	}
	w.fetchHits(e, window)
	if !sifted {
		w.dropParted()
	}
	w.fetchSpells()
	if begins {
		w.hitInForce(window.Lo)
	}
	if troubled {
		w.findSkew(window, begins)
	}
	widening := w.reach
	if troubled {
		// What skew blurs is uncertain already.
		widening = min(widening, max(w.clocks.Reach(r.Env.Rules.Refute), 1))
	}
	w.gaps = r.appendGaps(w.Worker, w.gaps[:0], e.owner, &w.a, window, widening)
	w.gaps = r.appendGaps(w.Worker, w.gaps, e.partner, &w.b, window, widening)
	for _, gap := range w.gaps {
		w.findings = append(w.findings, finding{From: gap.Lo, To: gap.Hi, Reason: verdict.Gap})
	}
	// Findings are far larger, and are then mostly in order already.
	slices.SortFunc(w.hits, func(x, y join.Hit) int {
		if x.From != y.From {
			return cmp.Compare(x.From, y.From)
		}
		return cmp.Or(int(x.A-y.A), int(x.B-y.B))
	})
	for _, hit := range w.hits {
		r.evaluate(w, link, hit)
	}
}

// narrow returns a window's reach by the clocks of only the events within it. Those of the
// views are of whole pages, so one late frame would widen a second's worth of joins.
func (w *worker) narrow(span join.Window) int64 {
	const fewSpells = 4
	var a, b clock.Errors
	from := span.From - span.Reach
	if first, end := w.a.Between(from, span.To); end-first <= fewSpells || !w.a.Errors(from, span.To, &a) || !w.b.Errors(from, span.To, &b) {
		return span.Reach
	}
	return max(min(span.Reach, a.Overlap(&b)), 1)
}

// join sets w.hits to those of the views.
func (r *rule) join(w *worker, e *edge, span join.Window) {
	switch {
	case r.keyer.HasItems() && max(w.a.Starts[w.a.At(span.To-1)], w.b.Starts[w.b.At(span.To-1)]) < span.From:
		// A hit begins with one of its spells, so lists that stay the same need no look.
		w.hits = w.hits[:0]
	case w.a.Wild || w.b.Wild || r.keyer.HasItems():
		roles := [2]rules.Role{r.seats[e.owner].roles, r.seats[e.partner].roles}
		w.hits = w.keyIndex.Join(w.hits[:0], r.keyer, &w.a, &w.b, roles, span)
	default:
		w.hits = w.index.Join(w.hits[:0], &w.a, &w.b, span, r.classReach)
	}
	// A search that finds nothing is work too.
	w.Work.Hits += 1 + len(w.hits)
}

// joinByMessages is join less the hits that a message between the two parts, if that is the quicker way. It reports whether it was.
// An evaluation that fails is a finding even for such a hit, so the rule must have none.
func (r *rule) joinByMessages(w *worker, span join.Window) (done bool) {
	if !r.equates || w.a.Wild || w.b.Wild {
		return false
	}
	if w.hits, done = w.talk.Join(w.hits[:0], &w.a, &w.b, span); done {
		w.Work.Hits += 1 + len(w.hits)
	}
	return done
}

// view sets w.a and w.b to the spells that a window may need and w.clocks to theirs, and returns its reach.
func (r *rule) view(w *worker, e *edge, window event.Range) (reach int64) {
	const slack = int64(time.Millisecond)
	if w.owner != e.owner {
		w.owner, w.viewed = e.owner, event.Range{Lo: column.Dusk}
		w.resetIndexes()
	}
	// The reach follows from the clocks of the pages, and which pages are needed from the reach.
	for reach = 1; ; {
		since := window.Lo - reach
		if since < w.viewed.Lo || window.Hi > w.viewed.Hi {
			// A hub's view spans several pages, and is worth keeping for its other edges.
			r.viewOf(w.Reader, e.owner, since-slack, window.Hi, &w.a)
			w.viewed = event.Range{Lo: since - slack, Hi: w.a.Starts[len(w.a.Starts)-1]}
		}
		r.viewOf(w.Reader, e.partner, since, window.Hi, &w.b)
		reach = max(reach, r.reachAt(&w.clocks, w.a.Hull, w.b.Hull))
		if covered := max(w.a.From, w.b.From); window.Lo-reach > covered || covered == column.Dawn {
			return reach
		}
	}
}

func (w *worker) resetIndexes() {
	w.index.Reset()
	w.keyIndex.Reset()
}

// unheard returns a reach for the spells of a view that begin in a window, beyond which they had heard of the other's ends.
// Doubted clocks reach for up to half a second, and processes that talk then refute nearly all their hits.
// It asks at every few spells, of an end that was well before. Neither view may have a gap, and so a restart.
func unheard(v, other *column.View, span join.Window, epsilon int64) (reach int64) {
	starts, ends, heard := v.Starts[:len(v.Classes)], other.Starts[1:], 0
	// An answer from before the window stands in for a first one that is missed.
	for i := column.Search(starts, span.From-epsilon); i < len(starts) && starts[i] < span.To && reach < span.Reach; {
		if n := column.Search(ends[:len(ends)-1], starts[i]-3*epsilon/2); n > heard && v.HeardOfEnd(i, other, n-1) {
			heard = n
		}
		if i = column.Search(starts, starts[i]+epsilon/2+1); starts[i-1] >= span.From {
			reach = max(reach, starts[i-1]-ends[heard])
		}
	}
	return min(max(reach, 1), span.Reach)
}

// dropParted drops the hits whose spells do not overlap, and whose later one began after a message from the other's end.
// Trials would refute them too, but with wide bounds most hits are such.
func (w *worker) dropParted() {
	// Which ended first, and whether it was heard of, come at random. So this does not branch on them.
	views, kept := [2]*column.View{&w.a, &w.b}, 0
	for _, h := range w.hits {
		spells := [2]int{int(h.A), int(h.B)}
		ends := [2]int64{w.a.Starts[h.A+1], w.b.Starts[h.B+1]}
		first := varint.Bit(ends[1] < ends[0], 1) & 1
		heard := views[first^1].HeardOfEnd(spells[first^1], views[first], spells[first])
		w.hits[kept] = h
		kept += int(1 ^ varint.Bit(heard, 1)&varint.Bit(ends[first] <= h.From, 1))
	}
	w.hits = w.hits[:kept]
}

// hitInForce adds the spells that are in force at a label, unless the join has them since one begins there.
func (w *worker) hitInForce(label int64) {
	a, b := w.a.At(label), w.b.At(label)
	if max(w.a.Starts[a], w.b.Starts[b]) < label {
		w.hits = append(w.hits, join.Hit{From: label, A: int32(a), B: int32(b)})
	}
}

// findSkew finds a window's skew. It drops the hits within that, and adds the spells that are in force where it ends.
func (w *worker) findSkew(window event.Range, begins bool) {
	from := window.Lo
	if !begins {
		// Skew may have ended just where the window before did.
		from--
	}
	w.Skews(&w.skews, &w.a, &w.b, from, window.Hi)
	w.hits = slices.DeleteFunc(w.hits, func(h join.Hit) bool { return kernel.Within(w.skews.Skewed, h.From) })
	add := func(r event.Range, overrides bool) {
		if r.Hi > window.Lo {
			w.findings = append(w.findings, finding{From: max(r.Lo, window.Lo), To: r.Hi, Reason: verdict.Skew, Overrides: overrides})
		}
	}
	for _, doubt := range w.skews.Doubted {
		add(doubt, false)
	}
	for _, skew := range w.skews.Skewed {
		add(skew, true)
		if skew.Hi < window.Hi {
			w.hitInForce(skew.Hi)
		}
	}
}

// evaluate is test 1.
func (r *rule) evaluate(w *worker, link *rules.Link, hit join.Hit) {
	a, b := int(hit.A), int(hit.B)
	x, known := w.a.State(a)
	y, alsoKnown := w.b.State(b)
	if !known || !alsoKnown {
		return
	}
	holds, err := r.holds(w.Reader, link, x, y)
	if !holds && (err == nil || min(w.a.Starts[a+1], w.b.Starts[b+1]) <= hit.From) {
		return
	}
	w.findings = append(w.findings, finding{})
	f := &w.findings[len(w.findings)-1]
	f.From, f.Witness = hit.From, witness{w.a.First + int64(a), w.b.First + int64(b), w.b.Starts[b] < w.a.Starts[a]}
	if !holds {
		f.Reason, f.Message = verdict.Error, err.Error()
	}
}

func (r *rule) holds(reader *column.Reader, link *rules.Link, a, b event.State) (holds bool, err error) {
	matcher := reader.Matcher(r.Index)
	if link == nil {
		return matcher.Pair(a, b)
	}
	holds, _, err = matcher.EvaluateOn(*link, a, b)
	return holds, err
}
