package detect

import (
	"math"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/upgrade/second/track"
)

// This file reads what a checkpoint of releasedVersion has in place of today's state.

func skipReleasedSchedulers(c *serial.Codec) {
	var unused int64
	serial.Ints(c, &unused, &unused, &unused, &unused, &unused)
	for range c.Len(0) {
		serial.Ints(c, &unused)
	}
}

// adoptReleased opens the rules' accounts, and lets every predicate find out what it waits for.
func (d *Detector) adoptReleased() {
	for slot, p := range d.predicates {
		if p == nil {
			d.free = append(d.free, slot)
			continue
		}
		p.queued = false
		d.openAccount(p.rule)
		d.schedule(p)
	}
	d.adoptGroups()
	in := d.plan(d.config.Rules, d.from)
	for _, r := range d.rules {
		if r.over == rules.Neighbours {
			in.joinEdges(r, d.edges, false)
		}
	}
}

// adoptGroups works out who has left the groups that patterns name.
func (d *Detector) adoptGroups() {
	for i := range d.tenures {
		d.tenures[i].decided = d.tenures[i].until
	}
	for _, r := range d.rules {
		r.decided = math.MinInt64
		if len(r.group.Patterns) == 0 {
			r.whole = nil
		} else if r.whole != nil {
			w := r.whole.body.(*wide)
			w.roster = &roster{size: r.group.Size}
			for _, m := range w.members {
				m.optional, m.since = r.matches(m.track), math.MinInt64
			}
		}
	}
	for p := range d.live {
		if body, two := p.body.(*pair); two {
			body.optional = p.rule.optional(body.track)
			if p.rule.join != nil {
				d.introduce(body)
			}
		}
	}
	for j := range d.joins {
		j.changed = max(j.rule.since, d.from)
		for _, t := range j.rule.members {
			d.guestOf(j.rule, t)
		}
		for _, g := range j.guests {
			g.Place, g.Rank = d.placeOf(j, g.Name), j.rule.ranks[g.Name]
			j.noteIrregular(g)
		}
	}
	for _, t := range d.store.Saving() {
		d.watchersOf(t).since = math.MinInt64
		if t.Silenced() {
			d.leaveSilent(t)
		} else if t.Closed() {
			d.leave(t, t.After(0), t.At(t.After(0)-1).Label()+1, false)
		}
	}
}

// adoptReleased reads past a guest's summary of clocks. It stays loose until it has made another.
func (g *guest) adoptReleased(c *serial.Codec) {
	for range c.Len(0) {
		serial.Ints(c, new(int64), new(int64), new(int64))
		new(track.Hull).Visit(c)
	}
	g.begun = g.absorbed > 0
	if g.begun {
		g.doubt(g.label)
	}
}

func (p *pair) adoptListing(c *serial.Codec) {
	var listed *struct{}
	serial.Optional(c, &listed, func(*struct{}) {
		serial.Near(c, new(int64), math.MaxInt64)
		serial.Near(c, &p.alerted, math.MinInt64)
	})
	p.known = listed != nil
}
