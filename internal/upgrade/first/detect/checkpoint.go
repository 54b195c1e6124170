package detect

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/upgrade/first/track"
)

const checkpointVersion = 18

// The kinds of slot in a checkpoint.
const (
	kindRetired uint8 = iota
	kindPair
	kindWide
	kindVia
	kindLate
)

// Checkpoint appends the detector's state, which holds cursors and no events.
func (d *Detector) Checkpoint(b []byte) []byte {
	c := serial.Writer(checkpointVersion, b)
	d.visit(c)
	return c.Bytes()
}

// Restore returns the detector that wrote the checkpoint. History must hold what
// it held then, and config.Rules must be the newest rules at that time.
func Restore(config Config, checkpoint []byte) (*Detector, error) {
	d, c := newDetector(config), serial.Reader(checkpointVersion, checkpointVersion, checkpoint)
	d.visit(c)
	err := c.Close()
	if err == nil && len(d.rules) != len(config.Rules.Rules) {
		err = errors.New("it was made under other rules")
	}
	if err == nil && slices.ContainsFunc(d.behind, func(slot int) bool { return slot < 0 || slot >= len(d.predicates) }) {
		err = errors.New("a predicate is missing")
	}
	if err != nil {
		return nil, fmt.Errorf("detector checkpoint: %w", err)
	}
	for i, r := range d.rules {
		r.group = config.Rules.Rules[i]
	}
	for _, t := range d.store.Tracks {
		if t.Silenced() {
			d.givenUp[t] = true
		}
	}
	for p := range d.live {
		if d.connect(p); p.relay != nil {
			d.listRelayWait(p)
		} else if p.lazy && !p.dozing {
			d.listWaits(p)
		}
	}
	return d, nil
}

func (d *Detector) visit(c *serial.Codec) {
	d.store.Visit(c)
	serial.Ints(c, &d.nextID)
	serial.Ints(c, &d.patrolled, &d.polling.next)
	serial.Ints(c, &d.polling.stirred)
	serial.Ints(c, &d.polling.since)
	c.Bools(&d.polling.on, &d.fed, &d.pressure.on)
	serial.Ints(c, &d.pressure.allowed)
	serial.Slice(c, &d.behind, func(slot *int) { serial.Ints(c, slot) })
	serial.Ints(c, &d.from, &d.retiredAt, &d.front, &d.owedUntil)
	d.visitQueries(c)
	for _, t := range d.store.Saving() {
		if t != nil {
			d.watchersOf(t).found.visit(c)
		}
	}
	serial.Slice(c, &d.runnable, func(word *uint64) { serial.Ints(c, word) })

	all, index := d.allRules()
	serial.Slice(c, &all, func(r **rule) { serial.Optional(c, r, func(r *rule) { r.visit(d, c) }) })
	visitRule := func(r **rule) { serial.Ref(c, r, all, func(r *rule) int { return index[r] }) }
	serial.Slice(c, &d.rules, visitRule)
	serial.Slice(c, &d.tenures, func(g *pastTenure) {
		visitRule(&g.rule)
		g.visit(d, c)
		serial.Ints(c, &g.group.Over)
		serial.Slice(c, &g.group.Patterns, c.String)
	})
	serial.Slice(c, &d.arrears, func(a *arrear) {
		visitRule(&a.rule)
		d.visitTracks(c, &a.tracks)
		serial.Ints(c, &a.since, &a.until)
	})

	// Predicates refer to each other, so all exist before any is filled in.
	serial.Slice(c, &d.predicates, func(p **predicate) { visitKind(c, p) })
	for slot, p := range d.predicates {
		if p != nil {
			p.slot = slot
			visitRule(&p.rule)
			p.visit(d, c)
		}
	}
	for _, r := range d.rules {
		d.visitPredicate(c, &r.whole)
	}
}

// allRules numbers the rules in force, and the older versions that anything still refers to.
func (d *Detector) allRules() (all []*rule, index map[*rule]int) {
	index = map[*rule]int{}
	add := func(r *rule) {
		if _, ok := index[r]; !ok {
			index[r], all = len(all), append(all, r)
		}
	}
	for _, r := range d.rules {
		add(r)
	}
	for p := range d.live {
		add(p.rule)
	}
	for _, g := range d.tenures {
		add(g.rule)
	}
	for _, a := range d.arrears {
		add(a.rule)
	}
	return all, index
}

func (d *Detector) visitTracks(c *serial.Codec, tracks *[]*track.Track) {
	serial.Slice(c, tracks, func(t **track.Track) { d.store.VisitTrack(c, t) })
}

func (g *tenure) visit(d *Detector, c *serial.Codec) {
	d.visitTracks(c, &g.members)
	serial.Ints(c, &g.since, &g.until)
	c.Bools(&g.elsewhere)
}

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

func (r *rule) visit(d *Detector, c *serial.Codec) {
	c.String(&r.name)
	c.String(&r.when)
	serial.Ints(c, &r.over)
	serial.Ints(c, &r.epsilon)
	c.Bools(&r.refute, &r.fold)
	r.tenure.visit(d, c)
	for i := range r.seconds {
		serial.Ints(c, &r.seconds[i].second, &r.seconds[i].count)
	}
	if c.Reading() && r.when != "" {
		r.compile()
	}
	serial.Optional(c, &r.registry, func(registry *registry) {
		registry.visit(d, c)
		for i := 0; c.Reading() && i < len(registry.guests); i++ {
			if g := registry.guests[i]; g == nil || g.track == nil {
				c.Fail(errors.New("a process is missing"))
			} else {
				g.rule, r.registry = r, registry
				d.seat(g)
			}
		}
	})
}

func (p *predicate) visit(d *Detector, c *serial.Codec) {
	c.Bools(&p.parked, &p.begun, &p.measured, &p.advanced, &p.stalled, &p.dozing, &p.lazy, &p.slow)
	serial.Ints(c, &p.at, &p.tally.second, &p.tally.count)
	serial.Near(c, &p.from, p.at)
	serial.Near(c, &p.lastFrom, p.at)
	serial.Near(c, &p.mute, -1<<63)
	serial.Near(c, &p.since, p.mute)
	serial.Near(c, &p.until, 1<<63-1)
	p.span.visit(c)
	p.current.visit(c)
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
		p.name = &verdict.Predicate{Rule: p.rule.name + suffix, Processes: names(p.body.tracks()), Epsilon: time.Duration(p.rule.epsilon)}
	}
	// Readers of published verdicts share the name, so it is not written to.
	id := p.name.ID
	if serial.Ints(c, &id); c.Reading() {
		p.name.ID = id
	}
	serial.Optional(c, &p.fold, func(v *verdict.Verdict) {
		v.Predicate, v.Status, v.Folded = p.name, verdict.Violated, true
		serial.Ints(c, &v.From, &v.To)
		c.Bools(&v.Proven, &v.Measured)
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
		c.Bools(&k.proven)
		c.String(&k.message)
	}
}

func (p *pair) visit(d *Detector, c *serial.Codec) {
	for s := range p.track {
		d.store.VisitTrack(c, &p.track[s])
	}
	p.sweep.visit(c)
	serial.Optional(c, &p.chains, func(known *chains) { known.visit(c) })
	serial.Optional(c, &p.ahead, func(a *lookahead) { a.visit(c) })
	serial.Optional(c, &p.listing, func(l *listing) {
		serial.Near(c, &l.from, 1<<63-1)
		serial.Near(c, &l.to, -1<<63)
	})
}

func (s *sweep) visit(c *serial.Codec) {
	serial.Ints(c, &s.next[0], &s.next[1], &s.floor[0], &s.floor[1], &s.partner)
	c.Bools(&s.window)
	serial.Ints(c, &s.last)
	serial.Ints(c, &s.task, &s.redo)
	serial.Near(c, &s.hold, -1<<63)
}

func (w *wide) visit(d *Detector, c *serial.Codec) {
	serial.Slice(c, &w.members, func(m *member) {
		m.wide = w
		d.store.VisitTrack(c, &m.track)
		c.Bools(&m.begun, &m.lapse.ongoing)
		serial.Ints(c, &m.absorbed, &m.hint, &m.floor, &m.oldFloor, &m.lapse.ref, &m.ended, &m.waived)
		serial.Ints(c, &m.label, &m.first, &m.sought, &m.lapse.since.at, &m.lapse.since.label)
	})
	w.sieve.visit(c)
	c.Bools(&w.window, &w.afresh, &w.resumed, &w.reported, &w.measuring)
	serial.Ints(c, &w.moment, &w.waivedTo, &w.allowance.spent, &w.allowance.at)
	serial.Ints(c, &w.blocker)
	serial.Slice(c, &w.sightings, func(s *sighting) {
		serial.Ints(c, &s.moment)
		serial.Ints(c, &s.mark)
	})
	serial.Slice(c, &w.messages, c.String)
	for _, s := range w.skylines() {
		var last int64
		serial.Slice(c, (*[]ledge)(s), func(l *ledge) {
			serial.Near(c, &l.from, last)
			serial.Ints(c, &l.height)
			last = l.from
		})
	}
}

func (v *via) visit(d *Detector, c *serial.Codec) {
	serial.Ints(c, &v.parent)
	c.String(&v.through)
	serial.Ints(c, &v.proofDeadline)
	d.visitTracks(c, &v.of)
	serial.Slice(c, &v.queue, func(item *postponed) {
		for _, positions := range []*[]uint64{&item.from, &item.start} {
			serial.Slice(c, positions, func(pos *uint64) { serial.Ints(c, pos) })
		}
		c.Bools(&item.measured)
		serial.Ints(c, &item.label)
		serial.Ints(c, &item.deadline)
	})
}
