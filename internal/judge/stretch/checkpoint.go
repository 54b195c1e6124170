package stretch

import (
	"errors"
	"slices"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// Visit saves or restores all but its Terms.
func (t *Tracker) Visit(c *serial.Codec, interval func(*serial.Codec, *verdict.Interval)) {
	serial.Ints(c, &t.shown, &t.at, &t.newest.Lo, &t.newest.Hi, &t.cutAt, &t.chain.from, &t.chain.to, &t.chain.doubtTo)
	c.Bools(&t.chain.open, &t.chain.endless)
	t.chain.visit(c)
	serial.Slice(c, &t.spans, func(s *Span) {
		serial.Ints(c, &s.Status)
		s.visit(c)
		c.Bools(&s.Measured)
		serial.Ints(c, &s.To)
	})
	serial.Slice(c, &t.stretches, func(s **stretch) {
		if c.Reading() {
			*s = new(stretch)
		}
		(*s).visit(c)
		serial.Slice(c, &(*s).Intervals, func(i *verdict.Interval) { interval(c, i) })
	})
	refer := func(s **stretch) {
		serial.Ref(c, s, t.stretches, func(s *stretch) int { return slices.Index(t.stretches, s) })
	}
	t.pair.visit(c, refer)
	t.group.visit(c, refer, t.fineWidth())
}

func (d *Doubt) visit(c *serial.Codec) {
	serial.Ints(c, &d.Reason)
	c.String(&d.Message)
}

func (s *stretch) visit(c *serial.Codec) {
	serial.Ints(c, &s.Status)
	serial.Ints(c, &s.Reason)
	c.String(&s.Message)
	serial.Ints(c, &s.From, &s.To, &s.Overlap, &s.began, &s.slack, &s.start.Lo, &s.start.Hi, &s.Held.Lo, &s.Held.Hi)
	c.Bools(&s.Proven, &s.Measured, &s.Estimated, &s.live, &s.long, &s.linked, &s.published, &s.waiting, &s.parted, &s.overdue)
	s.doubt.visit(c)
	if c.Since(22) {
		serial.Ints(c, &s.lateProof)
		serial.Ints(c, &s.Since)
	}
	for side := range 2 {
		s.origin[side].Visit(c)
		serial.Ints(c, &s.first[side], &s.last[side])
	}
	s.starts.Visit(c)
	serial.Ints(c, &s.witnessedTo)
	serial.Slice(c, &s.cited, func(pos *uint64) { serial.Ints(c, pos) })
}

func (p *pair) visit(c *serial.Codec, refer func(**stretch)) {
	require := func(s **stretch) {
		refer(s)
		if *s == nil {
			c.Fail(errors.New("a stretch is missing"))
		}
	}
	serial.Slice(c, &p.rows, func(r *row) {
		serial.Ints(c, &r.first[0], &r.first[1], &r.last[0], &r.last[1])
		require(&r.of)
	})
	serial.Slice(c, &p.entrances, func(e *entrance) {
		for side := range 2 {
			serial.Ints(c, &e.first[side])
			e.origin[side].Visit(c)
		}
		c.Bools(&e.lasted)
		require(&e.of)
	})
	refer(&p.current)
	serial.Ints(c, &p.seen[0], &p.seen[1])
	c.Bools(&p.sure)
	for side := 0; p.sure && side < 2; side++ {
		p.since[side].Visit(c)
		serial.Ints(c, &p.sinceAt[side], &p.tested[side])
	}
}

func (g *group) visit(c *serial.Codec, refer func(**stretch), fine int64) {
	serial.Ints(c, &g.endedAt)
	c.Bools(&g.proven)
	if c.Since(22) {
		serial.Slice(c, &g.carried, func(p *carriedProof) { p.visit(c) })
	}
	refer(&g.of)
	if g.of == nil {
		return
	}
	serial.Slice(c, &g.members, func(m *member) {
		serial.Ints(c, &m.next)
		serial.Ints(c, &m.weight)
		c.Bools(&m.silent)
	})
	serial.Ints(c, &g.total.exact, &g.total.rough, &g.fellAt)
	serial.Slice(c, &g.proofs, func(p *groupProof) { p.visit(c, fine) })
	c.Bools(&g.unprovable)
}

func (p *groupProof) visit(c *serial.Codec, fine int64) {
	var fineOnly bool
	if c.Since(22) {
		serial.Ints(c, &p.widest)
	} else if c.Bools(&fineOnly); fineOnly {
		p.widest = fine
	} else {
		p.widest = anyWidth
	}
	serial.Slice(c, &p.shares, func(s *share) { serial.Ints(c, &s.usable, &s.sure) })
	serial.Ints(c, &p.usable.exact, &p.usable.rough, &p.sure.exact, &p.sure.rough)
	p.since.Visit(c)
}
