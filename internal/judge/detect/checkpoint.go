package detect

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/base/prefetch"
	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// A checkpoint is written in checkpointVersion, and read from releasedVersion on.
const releasedVersion, checkpointVersion = 20, 22

// The kinds of slot in a checkpoint.
const (
	kindRetired uint8 = iota
	kindPair
	kindWide
	kindVia
	kindLate
)

// Checkpoint appends the detector's state, which holds cursors and the keys of a few recent events.
func (d *Detector) Checkpoint(b []byte) []byte {
	defer d.pool.Dismiss()
	c := serial.Writer(checkpointVersion, b)
	d.visit(c)
	return c.Bytes()
}

// Restore returns the detector that wrote the checkpoint. History must hold what
// it held then, and config.Rules must be the newest rules at that time.
func Restore(config Config, checkpoint []byte) (*Detector, error) {
	d, c := newDetector(config), serial.Reader(releasedVersion, checkpointVersion, checkpoint)
	d.visit(c)
	err := c.Close()
	if err == nil && len(d.rules) != len(config.Rules.Rules) {
		err = errors.New("it was made under other rules")
	}
	if err != nil {
		return nil, fmt.Errorf("detector checkpoint: %w", err)
	}
	d.listed = listedBy(config.Rules)
	for i, r := range d.rules {
		r.group, r.pairing.graph = config.Rules.Rules[i], config.Rules.GraphOf(&config.Rules.Rules[i])
	}
	d.restoreJoins(c.Since(22))
	if !c.Since(22) {
		d.presumeForgotten()
	}
	for _, a := range d.owedTimes {
		d.markOwed(a)
	}
	for _, t := range d.store.Tracks {
		if t.Silenced() && !c.Since(22) {
			d.givenUp[t] = true
		}
		if _, waits := t.Takeover(); waits {
			d.takeovers[t] = true
		}
	}
	d.woken.Store(true)
	for p := range d.live {
		if d.connect(p); p.awaitsRelay() {
			d.listRelayWait(p)
		}
		if p.lazy && !p.dozing {
			d.listWaits(p)
		}
		if p.open() {
			d.searches[p.body.(*wide)] = true
		}
	}
	if !c.Since(22) {
		return d, d.store.Guard(d.recallDoubts)
	}
	return d, nil
}

// skipReleased passes over numbers that only releasedVersion has.
func skipReleased[T ~int64 | ~uint64](c *serial.Codec, count int) {
	for i := 0; i < count && !c.Since(21); i++ {
		serial.Ints(c, new(T))
	}
}

func (d *Detector) visit(c *serial.Codec) {
	d.store.Visit(c, d.pool)
	serial.Ints(c, &d.nextID)
	serial.Ints(c, &d.patrolled)
	c.Bools(&d.fed)
	serial.Slice(c, &d.free, func(slot *int) { serial.Ints(c, slot) })
	serial.Ints(c, &d.from, &d.retiredAt, &d.front, &d.owedUntil)
	if c.Since(21) {
		serial.Ints(c, &d.edgesSince)
		serial.Optional(c, &d.hold, func(h *hold) { h.visit(c) })
	} else {
		d.edgesSince = d.from
	}
	d.patience.visit(c)
	skipReleased[int64](c, 2)
	serial.Ints(c, &d.heardUntil)
	skipReleased[time.Duration](c, 1)
	serial.Ints(c, &d.searchesMade, &d.searchesHeard)
	d.visitQueries(c)
	if c.Since(22) {
		d.visitGivenUp(c)
	}
	for _, t := range d.store.Saving() {
		if t != nil {
			d.watchersOf(t).visit(d, c)
		}
	}
	serial.Slice(c, &d.runnable, func(word *uint64) { serial.Ints(c, word) })

	all, index := d.allRules()
	serial.Slice(c, &all, func(r **rule) { serial.Optional(c, r, func(r *rule) { r.visit(d, c) }) })
	number := func(r *rule) int { return index[r] }
	visitRule := func(r **rule) { serial.Ref(c, r, all, number) }
	serial.Slice(c, &d.rules, visitRule)
	serial.Slice(c, &d.closing, func(r **rule) {
		if visitRule(r); *r == nil || (*r).join == nil {
			c.Fail(errors.New("a rule is missing"))
			return
		}
		(*r).group.Over = (*r).over
		serial.Slice(c, &(*r).group.Patterns, c.String)
		serial.Slice(c, &(*r).group.Processes, c.String)
	})
	serial.Slice(c, &d.active, func(r **rule) {
		if visitRule(r); *r != nil {
			(*r).listed = true
			(*r).account.Visit(c)
		}
	})
	serial.Slice(c, &d.tenures, func(g *pastTenure) {
		visitRule(&g.rule)
		g.visit(d, c)
		serial.Ints(c, &g.group.Over)
		serial.Slice(c, &g.group.Patterns, c.String)
		serial.Slice(c, &g.group.Processes, c.String)
		serial.Ints(c, &g.group.Size)
	})
	serial.Slice(c, &d.owedTimes, func(a *owedTime) {
		visitRule(&a.rule)
		d.visitTracks(c, &a.tracks)
		serial.Ints(c, &a.since, &a.until)
	})

	// Predicates refer to each other, so all exist before any is filled in.
	serial.Slice(c, &d.predicates, func(p **predicate) { visitKind(c, p) })
	for slot := 0; slot < len(d.predicates) && c.Reading(); slot++ {
		if p := d.predicates[slot]; p != nil {
			p.slot = slot
		}
	}
	serial.Parts(c, d.pool, len(d.predicates), func(c *serial.Codec, from, to int) {
		const apart = 2
		part := d.predicates[from:to]
		prefetch.Pipeline(len(part), 1, apart, func(i, _ int) { prefetch.Within[pair](part[i]) }, func(i int) {
			if p := part[i]; p != nil {
				serial.Ref(c, &p.rule, all, number)
				p.visit(d, c)
			}
		})
	})
	for _, r := range d.rules {
		d.visitPredicate(c, &r.whole)
	}
	for i := range d.tenures {
		d.visitPredicate(c, &d.tenures[i].whole)
	}
	d.endings.visit(c)
	d.restore.visit(c)
	d.tombstones.Visit(c)
	serial.Slice(c, &d.departures, func(gone *departure) {
		d.store.VisitTrack(c, &gone.track)
		serial.Ints(c, &gone.until)
		serial.Near(c, &gone.latest, gone.until)
		if c.Reading() {
			d.returnedFrom = gone.latest
		}
	})
	serial.Slice(c, &d.retrials, func(x **retrial) {
		if c.Reading() {
			*x = &retrial{debts: debts{}}
		}
		visitRule(&(*x).rule)
		(*x).visit(d, c)
	})
}

func (d *Detector) visitGivenUp(c *serial.Codec) {
	tracks := slices.SortedFunc(maps.Keys(d.givenUp), func(a, b *track.Track) int { return a.Index - b.Index })
	d.visitTracks(c, &tracks)
	for _, t := range tracks {
		d.givenUp[t] = true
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
	for _, r := range slices.Concat(d.active, d.closing) {
		add(r)
	}
	for _, g := range d.tenures {
		add(g.rule)
	}
	for _, a := range d.owedTimes {
		add(a.rule)
	}
	for _, x := range d.retrials {
		add(x.rule)
	}
	return all, index
}

func (d *Detector) visitTracks(c *serial.Codec, tracks *[]*track.Track) {
	serial.Slice(c, tracks, func(t **track.Track) { d.store.VisitTrack(c, t) })
}

func (g *tenure) visit(d *Detector, c *serial.Codec) {
	d.visitTracks(c, &g.members)
	serial.Ints(c, &g.since, &g.until)
	c.Bools(&g.elsewhere, &g.vacant)
	serial.Ints(c, &g.decided)
	if c.Since(22) {
		serial.Slice(c, &g.forgotten, func(p *past.Period) { serial.Ints(c, &p.From, &p.To) })
	}
}

func (r *rule) visit(d *Detector, c *serial.Codec) {
	c.String(&r.name)
	c.String(&r.when)
	serial.Ints(c, &r.over)
	serial.Ints(c, &r.epsilon)
	c.Bools(&r.refute, &r.fold)
	if c.Since(21) {
		c.String(&r.sides)
		r.greatest.visit(c)
		r.pairing.visit(c)
	}
	if c.Since(21) {
		r.duration.visit(c)
	}
	c.Bools(&r.rivalled)
	serial.Ints(c, &r.followed)
	visitCount(c, &r.count)
	r.tenure.visit(d, c)
	r.meter.Visit(c)
	if c.Since(22) {
		r.published.visit(c)
	}
	if c.Reading() && r.when != "" {
		r.compile()
	}
	serial.Optional(c, &r.join, func(j *join) {
		serial.Ints(c, &j.number)
		if c.Reading() {
			*j, r.join = *newJoin(r, j.number), j
		}
		j.visit(d, c)
	})
}

func (j *join) visit(d *Detector, c *serial.Codec) {
	serial.Slice(c, &j.guests, func(g **guest) {
		serial.Optional(c, g, func(g *guest) {
			if c.Reading() {
				*g = *newGuest(j.rule)
			}
			g.visit(d, c)
		})
	})
	if c.Reading() && slices.ContainsFunc(j.guests, func(g *guest) bool { return g == nil || g.track == nil }) {
		c.Fail(errors.New("a process is missing"))
		return
	}
	if j.registry != nil {
		j.registry.Visit(c, len(d.store.Tracks))
	}
	for i, g := range j.guests {
		if g.index = int32(i); c.Reading() {
			g.Name = g.track.Name
			d.seat(g)
		}
	}
	serial.Slice(c, &j.places, c.String)
	serial.Ints(c, &j.changed, &j.until, &j.decided, &j.forgotten, &j.coarseTo)
	serial.Ints(c, &j.recent)
	if c.Since(22) {
		serial.Ints(c, &j.departed, &j.allApart)
	}
	serial.Ints(c, &j.due)
	serial.Ints(c, &j.swept)
	j.clocks.Visit(c, 0)
	for _, list := range [...]*[]*guest{&j.irregular, &j.waiting} {
		serial.Slice(c, list, func(g **guest) { serial.Ref(c, g, j.guests, func(g *guest) int { return int(g.index) }) })
	}
	if j.swept < 0 || j.swept > len(j.guests) || slices.Contains(j.waiting, nil) {
		c.Fail(errors.New("a process is missing"))
	}
	j.visitEnded(c)
}

// visitEnded visits the pairs that are neither quiet nor running. Those that run introduce themselves.
func (j *join) visitEnded(c *serial.Codec) {
	var ended [][2]int32
	for _, g := range j.guests {
		for other, p := range g.pairs {
			if p == nil && g.index < other.index {
				ended = append(ended, [2]int32{g.index, other.index})
			}
		}
	}
	slices.SortFunc(ended, verdict.ComparePairs)
	serial.Slice(c, &ended, func(two *[2]int32) {
		serial.Ints(c, &two[0], &two[1])
		switch {
		case two[0] < 0 || two[1] <= two[0] || int(two[1]) >= len(j.guests):
			c.Fail(errors.New("a process is missing"))
		case c.Reading():
			setPair(j.guests[two[0]], j.guests[two[1]], nil)
		}
	})
}

func (w *watchers) visit(d *Detector, c *serial.Codec) {
	w.found.visit(c)
	serial.Ints(c, &w.contestedUntil, &w.waited)
	w.presence.visit(d, c)
	serial.Slice(c, &w.contests, func(k *event.Range) { serial.Ints(c, &k.Lo, &k.Hi) })
	serial.Ints(c, &w.heard)
	if serial.Near(c, &w.missedTo, -1<<63); c.Since(22) {
		serial.Slice(c, &w.convictions, func(v *shelvedConviction) { v.visit(c) })
	}
}
