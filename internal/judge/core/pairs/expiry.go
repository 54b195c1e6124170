package pairs

import (
	"iter"
	"maps"

	"github.com/skewmon/skewmon/internal/judge/core/column"
)

// Partners yields the members with which one has an edge.
func (g *graph) Partners(m int32) iter.Seq[int32] {
	return func(yield func(int32) bool) {
		for _, in := range g.incident[m] {
			if !yield(in.partner) {
				return
			}
		}
	}
}

// ReleaseLeavers does between steps what the next sweep would, unless one is due.
func (g *group) ReleaseLeavers() {
	if g.crossings > 0 || len(g.eras) == 0 {
		return
	}
	maps.DeleteFunc(g.live, func(_ pairKey, e *edge) bool {
		return max(g.pending(e.owner), g.pending(e.partner)) == column.Dusk && g.mayQuieten(e)
	})
	g.forget()
}
