package detect

import (
	"errors"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

func (d *Detector) visitPredicate(c *serial.Codec, p **predicate) {
	serial.Ref(c, p, d.predicates, func(p *predicate) int { return p.slot })
}

func visitKind(c *serial.Codec, p **predicate) {
	kind := kindRetired
	if *p != nil {
		switch (*p).body.(type) {
		case *pair:
			kind = kindPair
		case *wide:
			kind = kindWide
		case *via:
			kind = kindVia
		case *late:
			kind = kindLate
		}
	}
	if serial.Ints(c, &kind); !c.Reading() {
		return
	}
	switch kind {
	case kindPair:
		b := &pair{}
		*p, b.body = &b.predicate, b
	case kindWide:
		b := &wide{}
		*p, b.body = &b.predicate, b
	case kindVia:
		b := &via{}
		*p, b.body = &b.predicate, b
	case kindLate:
		b := &late{}
		*p, b.body = &b.predicate, b
	}
}

func (p *predicate) visit(d *Detector, c *serial.Codec) {
	c.Bools(&p.parked, &p.begun, &p.measured, &p.advanced, &p.stalled, &p.dozing, &p.lazy, &p.queued)
	serial.Ints(c, &p.at)
	p.gauge.Visit(c)
	serial.Near(c, &p.from, p.at)
	serial.Near(c, &p.lastFrom, p.at)
	serial.Near(c, &p.mute, -1<<63)
	serial.Near(c, &p.since, p.mute)
	serial.Near(c, &p.until, 1<<63-1)
	serial.Near(c, &p.term, p.until)
	c.Bools(&p.unended)
	serial.Optional(c, &p.ground, func(g *track.Ground) { g.Visit(c) })
	p.span.visit(c)
	p.current.visit(c)
	serial.Optional(c, &p.contested, func(k *contest) { k.visit(c) })
	d.store.VisitTrack(c, &p.waits[0])
	d.store.VisitTrack(c, &p.waits[1])
	d.visitPredicate(c, &p.successor)
	serial.Optional(c, &p.relay, func(w *relayWait) {
		d.store.VisitTrack(c, &w.track)
		c.String(&w.stamp.Process)
		serial.Ints(c, &w.stamp.Incarnation, &w.stamp.Seq)
		serial.Ints(c, &w.deadline)
	})
	p.body.visit(d, c)
	var suffix string
	if !c.Reading() {
		suffix = p.name.Rule[len(p.rule.name):]
	}
	c.String(&suffix)
	if c.Reading() {
		if p.rule == nil || slices.Contains(p.body.tracks(), nil) {
			c.Fail(errors.New("a predicate is incomplete"))
			return
		}
		p.setName(&verdict.Predicate{Rule: p.rule.name + suffix, Processes: names(p.body.tracks()), Epsilon: time.Duration(p.rule.epsilon)})
	}
	// Readers of published verdicts share the name, so it is not written to.
	id := p.name.ID
	if serial.Ints(c, &id); c.Reading() {
		p.name.ID = id
	}
	p.visitFold(c, &p.fold)
	serial.Optional(c, &p.held, func(k *held) { k.visit(p, c) })
	// A version without `for` may have this from the one before.
	if p.rule.duration.set || c.Since(22) {
		serial.Ints(c, &p.surelyHeld.Lo, &p.surelyHeld.Hi)
	}
	if p.rule.duration.set {
		serial.Optional(c, &p.stretches, func(s *stretches) { s.visit(d, p.rule, c) })
	}
}

func (p *predicate) visitFold(c *serial.Codec, fold **verdict.Verdict) {
	serial.Optional(c, fold, func(v *verdict.Verdict) {
		v.Predicate, v.Status, v.Folded = p.name, verdict.Violated, true
		serial.Ints(c, &v.From, &v.To)
		c.Bools(&v.Proven, &v.Measured, &v.Estimated)
		if v.Estimated {
			serial.Ints(c, &v.Overlap)
		}
		serial.Slice(c, &v.Intervals, func(i *verdict.Interval) { visitInterval(c, i) })
	})
}

func visitInterval(c *serial.Codec, i *verdict.Interval) {
	values := string(i.State.Values)
	c.String(&i.Process)
	c.String(&i.State.Shape)
	c.String(&values)
	c.Bools(&i.Open)
	serial.Ints(c, &i.Incarnation, &i.Seq)
	serial.Ints(c, &i.Start, &i.End)
	i.State.Values = []byte(values)
}

// An answer may be older than a new search would give, so it decides what expires.
func (a *answer) visit(c *serial.Codec) {
	serial.Ints(c, &a.to.position, &a.position)
	serial.Ints(c, &a.to.reach, &a.to.label)
}

func (k *condition) visit(c *serial.Codec) {
	serial.Ints(c, &k.status)
	if k.status != verdict.Clear {
		serial.Ints(c, &k.reason)
		c.Bools(&k.proven, &k.estimated)
		if k.estimated {
			serial.Ints(c, &k.overlap)
		}
		if k.estimated && c.Since(21) {
			serial.Ints(c, &k.timing.Start.Lo, &k.timing.Start.Hi, &k.timing.End.Lo, &k.timing.End.Hi)
			c.Bools(&k.timing.Known, &k.timing.Whole)
		}
		c.String(&k.message)
	}
}

func (p *pair) visit(d *Detector, c *serial.Codec) {
	for s := range p.track {
		d.store.VisitTrack(c, &p.track[s])
	}
	c.Bools(&p.optional[0], &p.optional[1])
	p.sweep.visit(c)
	serial.Optional(c, &p.chains, func(known *chains) { known.visit(c) })
	serial.Optional(c, &p.ahead, func(a *lookahead) { a.visit(c) })
	serial.Optional(c, &p.inquiries, func(x *[2]inquiry) {
		x[0].visit(c)
		x[1].visit(c)
	})
	if c.Bools(&p.known); p.known {
		serial.Near(c, &p.alerted, -1<<63)
	}
	if c.Since(21) && p.rule != nil && !slices.Contains(p.track[:], nil) {
		d.screen.Visit(c, p.slot, &p.track, &p.rule.slab)
	}
}

func (s *sweep) visit(c *serial.Codec) {
	serial.Ints(c, &s.next[0], &s.next[1], &s.floor[0], &s.floor[1], &s.partner)
	c.Bools(&s.window)
	serial.Ints(c, &s.last)
	serial.Ints(c, &s.task, &s.redo)
	s.hearsay.visit(c)
	if c.Since(21) {
		c.Bools(&s.adjoins)
	}
}

func (w *wide) visit(d *Detector, c *serial.Codec) {
	visitMember := func(m **member) {
		if c.Reading() {
			*m = &member{wide: w, stint: unending}
		}
		(*m).visit(d, c)
	}
	serial.Slice(c, &w.members, visitMember)
	serial.Optional(c, &w.roster, func(r *roster) {
		serial.Slice(c, &r.waiting, visitMember)
		serial.Ints(c, &r.size)
		serial.Ints(c, &r.began)
		serial.Ints(c, &r.number)
		serial.Ints(c, &r.left.label, &r.left.slack, &r.left.reading, &r.left.readingAtLabel, &r.left.labelAtReading, &r.unknownTo)
	})
	serial.Ints(c, &w.inherited)
	serial.Optional(c, &w.suspects, func(s *suspects) { s.visit(c) })
	w.sieve.Visit(c)
	w.shortcut.visit(c)
	if c.Since(22) {
		serial.Ints(c, &w.unpaid)
		c.Bools(&w.yielded)
	}
	if c.Since(21) {
		serial.Ints(c, &w.settledTo)
	}
	c.Bools(&w.window, &w.afresh, &w.resumed, &w.reported, &w.measuring)
	serial.Ints(c, &w.moment, &w.waivedTo)
	serial.Slice(c, &w.deadEnds, func(mark *uint64) { serial.Ints(c, mark) })
	serial.Ints(c, &w.blocker)
	serial.Slice(c, &w.sightings, func(s *sighting) {
		serial.Ints(c, &s.moment)
		serial.Ints(c, &s.mark)
	})
	serial.Slice(c, &w.messages, c.String)
	w.doubts.Visit(c)
	w.clocks.Visit(c)
	w.shown.visit(c)
	w.visitCount(c)
}

func (m *member) visit(d *Detector, c *serial.Codec) {
	d.store.VisitTrack(c, &m.track)
	c.Bools(&m.begun, &m.lapse.Ongoing, &m.optional)
	serial.Ints(c, &m.absorbed, &m.hint, &m.floor, &m.oldFloor, &m.lapse.Ref, &m.ended, &m.waived)
	serial.Ints(c, &m.label, &m.began, &m.sought, &m.lapse.Since.At, &m.lapse.Since.Label)
	if m.optional {
		m.stint.visit(c)
	}
	m.ear.visit(c)
	if c.Since(22) {
		serial.Ints(c, &m.evaluated)
		serial.Ints(c, &m.eventWork)
		serial.Optional(c, &m.conviction, func(v *conviction) { v.visit(c) })
	}
	skipReleased[uint64](c, 1)
}

func (v *via) visit(d *Detector, c *serial.Codec) {
	serial.Ints(c, &v.proofDeadline)
	d.visitTracks(c, &v.of)
	v.queue.Visit(c)
}
