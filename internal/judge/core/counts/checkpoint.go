package counts

import (
	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/core/timeline"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

func (r *rule) Visit(c *serial.Codec) {
	r.Roster.Visit(c)
	if c.Since(serial.Seventh) {
		r.visitLineups(c)
		r.roll.visit(c)
		r.unsettled.visit(c)
	}
	for m := range r.members {
		serial.Ints(c, &r.members[m].watermark, (*int64)(&r.members[m].currentAt))
	}
	serial.Ints(c, &r.released, &r.founded, &r.begin, &r.echo.label, (*int64)(&r.since))
	if c.Since(serial.Seventh) {
		serial.Ints(c, &r.haste)
	}
	serial.Ints(c, &r.vanguard.label, (*int64)(&r.vanguard.at))
	serial.Ints(c, &r.opened)
	c.Bools(&r.AtFront)
	serial.Slice(c, &r.echo.samples, func(s *sample) { serial.Ints(c, (*int64)(&s.at), &s.label) })
	serial.Slice(c, &r.debts, func(d *debt) {
		serial.Ints(c, &d.member)
		serial.Ints(c, &d.Lo, &d.Hi, (*int64)(&d.came))
	})
	r.record.visit(c)
	r.scout.front.Visit(c)
	serial.Slice(c, &r.scout.clearings, func(x *clearing) {
		serial.Ints(c, &x.Lo, &x.Hi, &x.reach)
		x.members.Visit(c)
		x.hull.Visit(c)
	})
	r.visitPass(c, r.main)
	serial.Slice(c, &r.late, func(p **pass) {
		serial.Optional(c, p, func(p *pass) { r.visitPass(c, p) })
	})
}

func (l *roll) visit(c *serial.Codec) {
	serial.Slice(c, &l.seats, func(m *int32) { serial.Ints(c, m) })
	serial.Ints(c, &l.until, &l.called, &l.terms[0], &l.terms[1], &l.foremost, &l.lastLeft)
	serial.Ints(c, &l.present)
	l.upcoming.Visit(c)
}

func (r *rule) visitPass(c *serial.Codec, p *pass) {
	c.String(&p.name)
	p.front.Visit(c)
	c.Bools(&p.late, &p.pays, &p.vacant)
	serial.Ints(c, &p.span.Lo, &p.span.Hi, &p.keepsName, &p.turnover, &p.vacated, &p.found, &p.reach, &p.blur, &p.declared, &p.reported)
	for _, predicate := range []**verdict.Predicate{&p.first, &p.predicate} {
		serial.Optional(c, predicate, func(group *verdict.Predicate) {
			serial.Slice(c, &group.Processes, c.String)
			if c.Reading() {
				*group = *timeline.Named(p.name, group.Processes, r.Env.Rules.Epsilon)
			}
		})
	}
	p.members = grown(p.members, len(r.members))
	for m := range p.members {
		s := &p.members[m]
		c.Bools(&s.named)
		for _, ranges := range []*[]event.Range{&s.excluded, &s.disputed, &s.owed, &s.joining} {
			serial.Slice(c, ranges, func(time *event.Range) { serial.Ints(c, &time.Lo, &time.Hi) })
		}
	}
	serial.Slice(c, &p.breaks, func(label *int64) { serial.Ints(c, label) })
	serial.Ints(c, &p.storm)
	for _, w := range []*witness{&p.current, &p.former, &p.narrow} {
		w.visit(c)
	}
	if c.Since(serial.Seventh) {
		serial.Slice(c, &p.held, func(w *witness) { w.visit(c) })
	} else {
		var newest witness
		if newest.visit(c); len(newest.cut) > 0 {
			p.held = []witness{newest}
		}
	}
	p.line.Visit(c, r.Env.Trial(), func(w *witness) { w.visit(c) })
}

func (w *witness) visit(c *serial.Codec) {
	serial.Ints(c, &w.sheet.from, &w.sheet.to, &w.resumes, &w.from, &w.until)
	serial.Ints(c, &w.batch, &w.burster)
	c.Bools(&w.anchored, &w.grew, &w.departs, &w.outlasts, &w.final, &w.known, &w.folded)
	serial.Slice(c, &w.cut, func(x *run) {
		serial.Ints(c, &x.member)
		serial.Ints(c, &x.spell, &x.last)
	})
}

// Pack keeps only where to look, since Try seeks the witness again.
func (*court) Pack(c *serial.Codec, w, before *witness) {
	serial.Near(c, &w.sheet.from, before.sheet.from)
	serial.Near(c, &w.sheet.to, w.sheet.from)
	serial.Ints(c, &w.batch, &w.burster)
	c.Bools(&w.anchored, &w.grew, &w.departs, &w.outlasts)
}
