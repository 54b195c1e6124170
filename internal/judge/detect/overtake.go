package detect

import (
	"slices"

	"github.com/skewmon/skewmon/internal/judge/track"
)

// letOvertake starts a later version of an `all` rule, if p holds it up only to wait for a silent member that it lacks.
// They then run side by side.
func (d *Detector) letOvertake(p *predicate) {
	silent := p.waits[0]
	if _, all := p.body.(*wide); !all || p.successor == nil || p.parked || p.belated() || p.counts() || silent == nil || !isSilent(silent) {
		return
	}
	for before := p; before.successor != nil; before = before.successor {
		if next := before.successor; next.since < next.until && !d.needsMember(next, silent) {
			before.successor, next.parked = nil, false
			d.list(next)
			d.schedule(next)
			return
		}
	}
}

func (d *Detector) needsMember(p *predicate, t *track.Track) bool {
	return slices.ContainsFunc(d.watchersOf(t).members, func(m *member) bool { return &m.wide.predicate == p })
}
