package detect

import (
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/standing"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// Frontier is how far a running predicate has come.
type Frontier = standing.Frontier

// Frontiers lists them. Its cost grows with the number of predicates.
func (d *Detector) Frontiers() []Frontier {
	all := make([]Frontier, 0, len(d.predicates)-len(d.free))
	for p := range d.live {
		if !p.belated() && !p.parked && !d.lingers(p) {
			f := p.frontier()
			if f.Ongoing && p.awaitsRestart() {
				// A state does not outlast its process's own end, though no verdict says so until the next run.
				_, over := p.silence()
				f.Ongoing = !over
			}
			all = append(all, f)
		}
	}
	for j := range d.joins {
		all = j.appendFrontiers(all)
	}
	return all
}

// AppendLingering adds those of the predicates that no longer run, and have published no end.
func (d *Detector) AppendLingering(all []Frontier) []Frontier {
	for p := range d.live {
		if !p.belated() && !p.parked && d.lingers(p) {
			f := p.frontier()
			all = append(all, Frontier{Rule: f.Rule, Processes: f.Processes, Lingers: true, ViolatedTo: f.ViolatedTo, Held: f.Held})
		}
	}
	return all
}

func (p *predicate) frontier() Frontier {
	shown := p.progress
	if p.held != nil {
		shown = p.held.published
	}
	span, ongoing := p.span.status, p.current.status == verdict.Violated
	if s := p.stretches; s != nil {
		shown.at, span, ongoing = s.other.at, s.other.span.status, s.Ongoing() != nil
	}
	published, decided := shown.from, shown.at
	switch {
	case !p.begun:
		published, decided = p.since, p.since
	case shown.fold != nil:
		published, decided = shown.fold.From, shown.fold.From
	case span == verdict.Violated:
		published = decided
	case span == verdict.Uncertain:
		decided = published
	}
	until := p.lastVersion().until
	return Frontier{
		Rule: p.name.Rule, Processes: p.name.Processes, Undecided: past.Between(decided, until), Unpublished: past.Between(published, until),
		ViolatedTo: published, Ongoing: published == shown.at && ongoing, Held: p.surelyHeld, Unwitnessed: p.unwitnessed(),
	}
}

// appendFrontiers adds those of the quiet pairs.
func (j *join) appendFrontiers(all []Frontier) []Frontier {
	add := func(from int64, processes ...string) {
		rest := past.Between(from, j.until)
		all = append(all, Frontier{Rule: j.rule.name, Processes: processes, Group: j.graph == nil, Undecided: rest, Unpublished: rest, ViolatedTo: past.Earliest})
	}
	if j.graph == nil {
		for _, g := range j.guests {
			if g.present() {
				add(g.To, g.Name)
			}
		}
		return all
	}
	for _, edge := range j.graph.edges {
		a, b := j.graph.guests[edge[0]], j.graph.guests[edge[1]]
		if _, raised := a.pairs[b]; !raised && a.present() && b.present() {
			add(min(a.To, b.To), a.Name, b.Name)
		}
	}
	return all
}
