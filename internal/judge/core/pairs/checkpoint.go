package pairs

import (
	"container/heap"
	"errors"
	"maps"
	"slices"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
)

var errEdge = errors.New("an edge names no member or no terms")

func (r *rule) visitRule(c *serial.Codec) {
	r.Visit(c)
	c.Bools(&r.quiet)
	serial.Ints(c, &r.present, &r.crossings)
	serial.Ints(c, &r.forgotten, &r.lag, (*int64)(&r.crossedAt))
	for m := range r.seats {
		s := &r.seats[m]
		serial.Near(c, &s.published, r.Marks[m].Old)
		serial.Near(c, &s.settled, s.published)
		serial.Ints(c, &s.roles)
		c.Bools(&s.present)
	}
}

func (b *basis) visit(c *serial.Codec, like basis) {
	serial.Near(c, &b.declared, like.declared)
	serial.Near(c, &b.reported, like.reported)
}

// visitLine saves or restores an edge's, if it has one. The rest of the edge must be known.
func (r *rule) visitLine(c *serial.Codec, e *edge) {
	serial.Optional(c, &e.line, func(l *line) {
		if c.Reading() {
			l.predicate = r.predicateOf(e)
		}
		serial.Ints(c, &l.seen, &l.reach)
		serial.Near(c, &l.flushed, l.seen)
		serial.Near(c, &l.endedAt, column.Dusk)
		c.Bools(&l.owes, &l.rests, &l.clear)
		serial.Ints(c, &l.turn)
		serial.Optional(c, &l.tail, func(t *tail) { serial.Ints(c, &t.searched, &t.had.a, &t.had.b, &t.has.a, &t.has.b) })
		l.Visit(c, r.Env.Trial(), func(w *witness) {
			serial.Ints(c, &w.a, &w.b)
			c.Bools(&w.partnerFirst)
		})
		l.refresh()
	})
}

func (r *rule) seated(members ...int32) bool {
	return !slices.ContainsFunc(members, func(m int32) bool { return m < 0 || int(m) >= len(r.seats) })
}

// Visit implements kernel.Kernel. It saves the edges themselves, since they may be of several topologies.
func (g *graph) Visit(c *serial.Codec) {
	g.visitRule(c)
	table, numbers := g.visitTerms(c)
	last := edge{basis: measured}
	serial.Slice(c, &g.edges, func(e *edge) {
		owner, partner, number := e.owner-last.owner, e.partner-last.partner, numbers[e.terms]
		serial.Ints(c, &owner, &partner, &number)
		c.Bools(&e.flipped)
		e.basis.visit(c, last.basis)
		e.owner, e.partner = last.owner+owner, last.partner+partner
		if !g.seated(e.owner, e.partner) || number < 0 || int(number) >= len(table) {
			c.Fail(errEdge)
			*e = edge{}
			return
		}
		e.terms = table[number]
		g.visitLine(c, e)
		last = *e
	})
	var at int64
	steps := -1
	if g.connecting != nil {
		at, steps = g.connecting.at, g.connecting.steps
	}
	serial.Ints(c, &at, &g.rewiredAt, (*int64)(&g.tidyAt))
	c.Bools(&g.untidy)
	serial.Ints(c, &steps)
	g.rounds.visit(c)
	if !c.Reading() || slices.ContainsFunc(g.edges, func(e edge) bool { return e.terms == nil }) {
		return
	}
	g.filter(func(*edge) bool { return false })
	g.connecting = nil
	if steps >= 0 {
		g.Rewire(g.Env.Rules.GraphOf(g.Rule), at)
	}
	for ; steps > 0 && g.connecting != nil; steps-- {
		g.connect(connectStep)
	}
}

// visitTerms saves or restores a table of those that the edges have. Equal ones have one number there.
func (g *graph) visitTerms(c *serial.Codec) (table []*terms, numbers map[*terms]int32) {
	numbers = map[*terms]int32{}
	spelt := map[string]int32{}
	for i := range g.edges {
		t := g.edges[i].terms
		if _, known := numbers[t]; known {
			continue
		}
		spelling := serial.Writer(0, nil)
		t.visit(spelling)
		number, known := spelt[string(spelling.Bytes())]
		if !known {
			number, table = int32(len(table)), append(table, t)
			spelt[string(spelling.Bytes())] = number
		}
		numbers[t] = number
	}
	serial.Slice(c, &table, func(t **terms) {
		serial.Optional(c, t, func(t *terms) { t.visit(c) })
		if *t == nil || len((*t).periods) == 0 {
			c.Fail(errEdge)
		}
	})
	return table, numbers
}

func (t *terms) visit(c *serial.Codec) {
	serial.Slice(c, &t.periods, func(p *period) {
		serial.Ints(c, &p.Lo, &p.Hi)
		serial.Optional(c, &p.link, func(link *rules.Link) {
			values := string(link.Edge.Values)
			c.String(&link.Edge.Shape)
			c.String(&values)
			if c.Reading() {
				link.Edge.Values = []byte(values)
			}
		})
	})
}

// Visit implements kernel.Kernel. The index is not saved, but read again when it is next needed.
func (g *group) Visit(c *serial.Codec) {
	g.visitRule(c)
	serial.Ints(c, &g.horizon, &g.median, &g.reached)
	serial.Ints(c, &g.sinceChosen, &g.inGeneration)
	if c.Since(serial.Seventh) {
		serial.Ints(c, &g.doubted)
	}
	serial.Slice(c, (*[]era)(&g.eras), func(e *era) {
		serial.Ints(c, &e.from, &e.sharpest)
		e.tiers[sharp].Visit(c)
		e.tiers[vague].Visit(c)
		e.good.Visit(c)
		e.confirmed.Visit(c)
		e.reported.Visit(c)
	})
	like := measured
	for m := range g.members {
		member := &g.members[m]
		serial.Ints(c, &member.rank)
		serial.Near(c, &member.changed, g.Marks[m].Old)
		if c.Since(serial.Seventh) {
			serial.Near(c, &member.crowded, column.Dawn)
		} else {
			member.crowded = column.Dawn
		}
		c.Bools(&member.active, &member.queued, &member.sound)
		member.basis.visit(c, like)
		like = member.basis
		serial.Slice(c, &member.vague, func(r *event.Range) { serial.Ints(c, &r.Lo, &r.Hi) })
		serial.Slice(c, &member.troubles, func(t *trouble) {
			serial.Ints(c, &t.Lo, &t.Hi)
			serial.Ints(c, (*uint8)(&t.Reason))
			c.String(&t.Message)
			c.Bools(&t.exact)
		})
	}
	keys := slices.Sorted(maps.Keys(g.live))
	serial.Slice(c, &keys, func(key *pairKey) { g.visitLive(c, key) })
	if !c.Reading() {
		return
	}
	g.filled = false
	g.listExact()
	for m := range g.Everyone {
		if g.Marks[m].Old > column.Dawn {
			g.current.Add(m)
		}
		if g.members[m].queued {
			heap.Push(&g.backlog, turn{g.start(m), m})
		}
	}
}

func (g *group) visitLive(c *serial.Codec, key *pairKey) {
	serial.Ints(c, key)
	if !g.seated(key.members()) {
		c.Fail(errEdge)
		return
	}
	e := g.live[*key]
	if c.Reading() {
		e = new(g.edgeOf(*key))
	}
	e.basis.visit(c, measured)
	g.visitLine(c, e)
	if c.Reading() && e.line != nil {
		g.keep(*key, e)
	}
}
