package pairs

import (
	"iter"
	"slices"
	"sort"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/join"
	"github.com/skewmon/skewmon/internal/judge/core/kernel"
	"github.com/skewmon/skewmon/internal/judge/core/timeline"
	"github.com/skewmon/skewmon/internal/model/event"
)

// A window's length does not bound its work: two bursts within reach of each other meet as the product of their sizes.
// So one visit searches only as far as mostMeetings allow. The edge's line then owes the rest, from line.seen on,
// and pays in the steps that follow. Its members stand still meanwhile, so their backlog shows.

// mostMeetings is how many pairs of spells within reach a visit may have at the full pace.
const mostMeetings = 1 << 18

// mostEvaluating is what the hits among those may cost, in estimated nanoseconds.
const mostEvaluating = int(20 * time.Millisecond)

// affordable returns how far a viewed window can be searched in this step. No label parts the spells that begin at one,
// so if those are too many, it also returns which of the owner's have their turn. The line then stays at that label.
func (r *rule) affordable(w *worker, e *edge, window event.Range) (to int64, turn event.Range) {
	most, resumes := int(mostMeetings*r.Pace/kernel.Slice), e.line != nil && e.line.turn > 0 && e.line.searched() == window.Lo
	if w.turn = 0; len(w.a.Classes)*len(w.b.Classes) <= most && !resumes {
		return window.Hi, turn
	}
	firstA, endA := w.a.Between(window.Lo-w.reach, window.Hi)
	firstB, endB := w.b.Between(window.Lo-w.reach, window.Hi)
	x, y := w.a.Starts[firstA:endA], w.b.Starts[firstB:endB]
	if !resumes && (len(x)*len(y) <= most || fewMeet(x, y, w.reach, most)) {
		return window.Hi, turn
	}
	endA, endB = firstA+column.Search(x, window.Lo+1), firstB+column.Search(y, window.Lo+1)
	oldA, oldB := column.Search(w.a.Starts[:endA], window.Lo)-firstA, column.Search(w.b.Starts[:endB], window.Lo)-firstB
	if resumes {
		firstA = max(firstA, int(e.line.turn-w.a.First))
	} else if (endA-firstA)*(endB-firstB)-oldA*oldB <= max(most, endA-firstA+endB-firstB) {
		if to = cut(x, y, window, w.reach, most); to < window.Hi && r.fewAlike(w, window, most) {
			if to = window.Hi; !fewMeet(x, y, w.reach, most*unlikeMeetings) {
				to = cut(x, y, window, w.reach, most*unlikeMeetings)
			}
		}
		return to, turn
	}
	turn = event.Range{Lo: int64(firstA), Hi: int64(min(firstA+most/max(endB-firstB, 1)+1, endA))}
	if turn.Hi < int64(endA) {
		w.turn, w.cut = w.a.First+turn.Hi, window.Lo
	}
	return window.Lo + 1, turn
}

// unlikeMeetings is how many times as many meetings a visit may have if few can be hits. An index passes over the rest.
// Two hubs would otherwise take several steps for each slice of a backlog, and all their other edges would wait.
const unlikeMeetings = 32

// fewAlike reports whether at most so many pairs of a viewed window's spells have classes that meet, whatever their times.
func (r *rule) fewAlike(w *worker, window event.Range, most int) bool {
	if w.a.Wild || w.b.Wild || r.classReach > 0 || r.keyer.HasItems() {
		return false
	}
	var counts [1 << 10]int32
	first, end := w.a.Between(window.Lo-w.reach, window.Hi)
	for _, class := range w.a.Classes[first:end] {
		counts[int(class)%len(counts)]++
	}
	first, end = w.b.Between(window.Lo-w.reach, window.Hi)
	for _, class := range w.b.Classes[first:end] {
		most -= int(counts[int(class)%len(counts)])
	}
	return most >= 0
}

// joinTurn is join for some of the owner's spells.
func (r *rule) joinTurn(w *worker, e *edge, span join.Window, turn event.Range) {
	whole := w.a
	w.a.First, w.a.Starts, w.a.Classes = whole.First+turn.Lo, whole.Starts[turn.Lo:turn.Hi+1], whole.Classes[turn.Lo:turn.Hi]
	w.resetIndexes()
	r.join(w, e, span)
	w.resetIndexes()
	w.a = whole
	for i := range w.hits {
		w.hits[i].A += int32(turn.Lo)
	}
}

// cut takes two sides' starts, and returns the label of about the first spell that would make too many meetings, unless that begins the window. Otherwise it returns the window's end.
func cut(x, y []int64, window event.Range, reach int64, most int) int64 {
	// Each side's spells from first on are within reach, and those before next have begun.
	type side struct {
		starts      []int64
		first, next int
		// stride is how many it takes at once.
		stride int
	}
	var sides [2]side
	for i, starts := range [...][]int64{x, y} {
		sides[i] = side{starts, 0, sort.Search(len(starts), func(n int) bool { return starts[n] >= window.Lo }), min(1+len(starts)/128, 8)}
	}
	for meetings := 0; ; {
		own, other := &sides[0], &sides[1]
		if own.next == len(own.starts) || other.next < len(other.starts) && other.starts[other.next] < own.starts[own.next] {
			own, other = other, own
		}
		if own.next == len(own.starts) {
			return window.Hi
		}
		at := own.starts[own.next]
		for other.first+other.stride < other.next && other.starts[other.first+other.stride] < at-reach {
			other.first += other.stride
		}
		taken := min(own.stride, len(own.starts)-own.next)
		if meetings += taken * (other.next - other.first); meetings > most && at > window.Lo {
			return at
		}
		own.next += taken
	}
}

// fewMeet reports whether it is plain from a few labels that at most so many pairs of spells are within reach.
// A backlog's windows are long, but each spell meets few. A hub has many within any reach, but its partner has few to meet them.
func fewMeet(few, many []int64, reach int64, most int) bool {
	const parts = 8
	if len(few) > len(many) {
		few, many = many, few
	}
	step, stride, first, end := len(few)/parts+1, len(many)/(4*parts)+1, 0, 0
	for i := 0; i < len(few) && most >= 0; i += step {
		from, to := few[i]-reach, int64(column.Dusk)
		if i+step < len(few) {
			to = few[i+step] + reach
		}
		for first+stride < len(many) && many[first+stride] < from {
			first += stride
		}
		for end < len(many) && many[end] <= to {
			end += stride
		}
		most -= min(step, len(few)-i) * (min(end, len(many)) - first)
	}
	return most >= 0
}

// dropLatest keeps about so many of the hits, and all of the earliest label. It returns where the window then ends.
func (w *worker) dropLatest(most int, end int64) int64 {
	labels := make([]int64, len(w.hits))
	for i, h := range w.hits {
		labels[i] = h.From
	}
	slices.Sort(labels)
	if at := max(labels[most], labels[0]+1); at <= labels[len(labels)-1] {
		w.hits, w.cut = slices.DeleteFunc(w.hits, func(h join.Hit) bool { return h.From >= at }), at
		return at
	}
	return end
}

// holdBack takes out of Behind the members of the edges that owe, and returns them.
func (r *rule) holdBack(waiting iter.Seq[*edge]) (held []int32) {
	if r.solvent {
		return nil
	}
	for e := range waiting {
		for _, m := range [...]int32{e.owner, e.partner} {
			if e.line.inArrears() && r.Behind.Has(m) {
				r.Behind.Remove(m)
				held = append(held, m)
			}
		}
	}
	return held
}

// noteArrears ends a step in which some members were held back.
func (r *rule) noteArrears(waiting iter.Seq[*edge]) {
	for _, m := range r.heldBack {
		r.Behind.Add(m)
	}
	r.Owes, r.heldBack = len(r.heldBack) > 0, nil
	for e := range waiting {
		r.Owes = r.Owes || e.line.inArrears()
	}
	r.solvent = !r.Owes
}

// pendingArrears gives the members of the edges that owe, and from where.
func pendingArrears(waiting iter.Seq[*edge], yield func(member int32, label int64, waits bool)) {
	for e := range waiting {
		if e.line.owes {
			yield(e.owner, e.line.searched(), false)
			yield(e.partner, e.line.searched(), false)
		}
	}
}

func (l *line) status() timeline.Status {
	s := l.Status(l.predicate)
	s.Holds = s.Holds || l.owes
	return s
}

func (g *graph) waitingEdges(yield func(*edge) bool) {
	for _, i := range g.waiting {
		if !yield(&g.edges[i]) {
			return
		}
	}
}

func (g *group) waitingEdges(yield func(*edge) bool) {
	for _, key := range g.waiting {
		if !yield(g.live[key]) {
			return
		}
	}
}
