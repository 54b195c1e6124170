package detect

import (
	"slices"

	"github.com/skewmon/skewmon/internal/upgrade/third/track"
)

// repairPairs gives every two members a predicate again, from the time that is still undecided.
func (d *Detector) repairPairs() {
	for _, p := range slices.Collect(d.live) {
		if body, two := p.body.(*pair); two {
			d.putOffRegrouping(body)
		}
	}
	floor, admissions := d.Floor(), map[*track.Track]*admission{}
	for _, m := range d.missingPairs() {
		t := d.store.Track(slices.Min(m.processes))
		if admissions[t] == nil {
			admissions[t] = &admission{Detector: d, track: t}
		}
		admissions[t].insert(identify(m.rule.name, m.processes), max(floor, m.tenure.since), m.tenure.until, func(from int64) *predicate {
			return d.create(m.rule, m.tenure, m.processes, from)
		})
	}
}

// putOffRegrouping undoes the second release's applying a pending group to a pair at once.
func (d *Detector) putOffRegrouping(p *pair) {
	r := p.rule
	if p.term != forever || p.since >= r.since || p.decidedTo() >= r.since || !slices.Contains(d.rules, r) {
		return
	}
	if before := d.tenureAt(r, r.since-1).optional(p.track); before != p.optional {
		p.optional = before
		d.queue(&p.predicate, d.create(r, &r.tenure, p.name.Processes, r.since))
	}
}
