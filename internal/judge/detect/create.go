package detect

import (
	"math"
	"time"

	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

func (d *Detector) name(p *predicate, b body, r *rule, name string, processes []string) {
	p.body, p.rule = b, r
	p.setName(d.newName(r, name, processes))
	p.since, p.mute, p.lastFrom, p.until, p.term = math.MinInt64, math.MinInt64, math.MinInt64, forever, forever
	d.endings.recall(p)
}

func (d *Detector) newName(r *rule, name string, processes []string) *verdict.Predicate {
	return d.nameUnder(r.epsilon, name, processes)
}

func (d *Detector) nameUnder(epsilon int64, name string, processes []string) *verdict.Predicate {
	d.nextID++
	return &verdict.Predicate{ID: (d.nextID - 1) % verdict.SharedIDs, Rule: name, Processes: processes, Epsilon: time.Duration(epsilon)}
}

// create starts a predicate of a group, which judges the time from the given label on.
func (d *Detector) create(r *rule, g *tenure, processes []string, from int64) *predicate {
	if r.over == rules.All {
		return &d.createWide(r, processes, from).predicate
	}
	return &d.createPair(r, g, processes, from).predicate
}

func (d *Detector) createWide(r *rule, processes []string, from int64) *wide {
	w := &wide{waivedTo: math.MinInt64, count: newCount(r)}
	d.name(&w.predicate, w, r, r.name, processes)
	w.since, w.mute = from, from
	d.enlist(&w.predicate)
	for _, name := range processes {
		w.members = append(w.members, d.newMember(w, d.store.Track(name), unending))
	}
	return w
}

func (d *Detector) createPair(r *rule, g *tenure, processes []string, from int64) *pair {
	p := d.newPair(r, g, processes)
	p.start(d, from)
	d.fit(p, g)
	return p
}

func (d *Detector) newPair(r *rule, g *tenure, processes []string) *pair {
	p := &pair{}
	d.name(&p.predicate, p, r, r.name, processes)
	if p.lazy = r.join != nil && len(g.members) > fewGuests; p.lazy || r.join != nil && r.join.graph != nil {
		p.name.ID = sharedID(r, p.name)
	}
	return p
}

// fit gives a pair that has started its place in a group.
func (d *Detector) fit(p *pair, g *tenure) {
	p.optional = g.optional(p.track)
	d.bound(p)
	if p.rule.join != nil {
		d.introduce(p)
	}
}

// start enlists a pair that has its name.
func (p *pair) start(d *Detector, from int64) {
	p.prepare(d, from)
	p.seekStart()
	d.enlist(&p.predicate)
}

func (p *pair) prepare(d *Detector, from int64) {
	p.since, p.mute = from, from
	for s, name := range p.name.Processes {
		p.track[s] = d.store.Track(name)
	}
}

// seekStart finds the events with which a new pair begins.
func (p *pair) seekStart() {
	from := p.mute
	for s, t := range p.track {
		if p.next[s] = t.SeekFar(0, from); p.next[s] == t.Oldest() {
			// An opening may have expired, so what is open must be matched where judging starts.
			p.mute = max(p.mute, keptFrom(t))
		}
	}
	for s := 0; s < len(p.track) && p.mute > from; s++ {
		p.next[s] = p.track[s].SeekFar(0, p.mute)
	}
	if p.mute != math.MinInt64 {
		p.redo = afresh
	}
}
