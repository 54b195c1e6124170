package pairs

import "github.com/skewmon/skewmon/internal/judge/core/column"

func (l *line) stands() bool { return !l.clear && l.endedAt == column.Dusk }

// inherit reports whether an edge has got a line that it did not have.
func (r *rule) inherit(e *edge) bool {
	// That notes their beginnings.
	r.Watermark(e.owner)
	r.Watermark(e.partner)
	if !r.quiet || e.line != nil || r.begin(e) == column.Dusk {
		return false
	}
	r.raise(e)
	e.line.clear = false
	return true
}

// Ready implements kernel.Heir.
func (g *graph) Ready() bool { return g.connecting == nil }

// Inherit implements kernel.Heir.
func (g *graph) Inherit(a, b int32) {
	if i, found := g.between(a, b); found && g.inherit(&g.edges[i]) {
		g.loud.Add(int32(i))
	}
}

// Ready implements kernel.Heir.
func (g *group) Ready() bool { return true }

// Inherit implements kernel.Heir.
func (g *group) Inherit(a, b int32) {
	key := keyOf(a, b)
	if e := g.edgeOf(key); g.isPair(a, b) && g.live[key] == nil && g.inherit(&e) {
		g.live[key] = &e
	}
}
