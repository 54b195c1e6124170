package pairs

import (
	"slices"

	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// batch is the quiet edges of a sweep that one verdict.GroupClear can stand for.
type batch struct {
	likeness
	*verdict.GroupClear
	// index has each member's there plus one, or -1 if it has no span.
	index []int32
}

type likeness struct {
	period event.Range
	basis  basis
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
				g.loud.Remove(int32(i))
			}
		case settled <= published || published > e.terms.last().Hi:
		case !g.mayBeQuiet(e):
			g.raise(e)
		default:
			like := g.likenessOf(e, published)
			n := slices.IndexFunc(batches, func(b *batch) bool { return b.likeness == like })
			if n < 0 {
				n, batches = len(batches), append(batches, g.newBatch(like, len(batches) == 0))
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

// newBatch returns an empty one. The first of a sweep mostly has all its edges, and takes the memory of the last.
func (g *graph) newBatch(like likeness, first bool) *batch {
	b := &batch{like, g.newGroupClear(), make([]int32, len(g.seats))}
	if first && g.spare != nil {
		b.Members, b.Pairs = g.spare.Members[:0], g.spare.Pairs[:0]
	}
	if first {
		g.spare = b.GroupClear
	}
	return b
}

func (g *graph) likenessOf(e *edge, from int64) likeness {
	like := likeness{period: e.terms.last().Range, basis: measured}
	switch {
	case e.basis.declared > from:
		like.basis.declared = column.Dusk
	case e.basis.reported > from:
		like.basis.reported = column.Dusk
	}
	return like
}

func (g *graph) addTo(b *batch, e *edge, from int64) {
	pair := [2]int32{e.owner, e.partner}
	for i, m := range pair {
		if b.index[m] == 0 {
			b.index[m] = -1
			if member, ok := g.describe(m, from, b.period); ok {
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
