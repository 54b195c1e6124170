package pairs

import (
	"iter"

	"github.com/skewmon/skewmon/internal/model/event"
)

// Judged implements kernel.Kernel.
func (g *graph) Judged(m int32, during event.Range, visit func(processes []string, part event.Range)) bool {
	for _, in := range g.incident[m] {
		g.judged(&g.edges[in.edge], during, visit)
	}
	return true
}

// Judged implements kernel.Kernel.
func (g *group) Judged(m int32, during event.Range, visit func(processes []string, part event.Range)) bool {
	var partners []int32
	for other := range g.around(during.Lo) {
		for range g.stays(other, during.Lo, during.Hi) {
			partners = append(partners, other)
			break
		}
	}
	if len(partners) > g.Env.LargeGroup {
		return false
	}
	for _, other := range partners {
		if g.isPair(m, other) {
			g.judged(new(g.edgeOf(keyOf(m, other))), during, visit)
		}
	}
	return true
}

// judged gives the parts of some time in which an edge was a predicate, and has been searched.
func (r *rule) judged(e *edge, during event.Range, visit func(processes []string, part event.Range)) {
	during.Hi = min(during.Hi, r.Marks[e.owner].Old, r.Marks[e.partner].Old)
	for part := range r.together(e, during) {
		visit(r.predicateOf(e).Processes, part)
	}
}

// together yields the parts of some time in which both of an edge's processes are members, up to the end of its last period.
// A graph forgets the earlier periods once they are searched.
func (r *rule) together(e *edge, during event.Range) iter.Seq[event.Range] {
	return func(yield func(event.Range) bool) {
		for own := range r.stays(e.owner, during.Lo, during.Hi) {
			for other := range r.stays(e.partner, during.Lo, during.Hi) {
				part := event.Range{Lo: max(during.Lo, own.Lo, other.Lo), Hi: min(during.Hi, own.Hi, other.Hi, e.terms.last().Hi)}
				if part.Lo < part.Hi && !yield(part) {
					return
				}
			}
		}
	}
}
