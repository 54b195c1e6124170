package detect

import (
	"slices"

	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// letOvertake starts a later version of an `all` rule, if p holds it up only to wait for a silent member that it can do without.
// They then run side by side.
func (d *Detector) letOvertake(p *predicate) {
	silent := p.waits[0]
	if _, all := p.body.(*wide); !all || p.successor == nil || p.parked || p.belated() || p.counts() || silent == nil || !isSilent(silent) {
		return
	}
	for before := p; before.successor != nil; before = before.successor {
		next := before.successor
		if next.since >= next.until {
			continue
		}
		if d.needsMember(next, silent) {
			if !next.counts() || !p.body.(*wide).standsAtEndOf(silent) || !next.body.(*wide).wentPast(next.since) {
				continue
			}
			d.makeWay(p, next)
		}
		before.successor, next.parked = nil, false
		d.list(next)
		d.schedule(next)
		return
	}
}

// standsAtEndOf reports whether the search has judged all that it can without a member.
func (w *wide) standsAtEndOf(t *track.Track) bool {
	return !w.dozing && !slices.ContainsFunc(w.members, func(m *member) bool { return w.begun && m.track == t && w.moment < m.label })
}

// wentPast reports whether some member's events reach well beyond a label.
func (w *wide) wentPast(label int64) bool {
	for m := range w.everyone {
		if !absent(m.track) && newestLabel(m.track)-RaggedEnd > label {
			return true
		}
	}
	return false
}

// makeWay calls the rest of p's time a gap, since a later version goes on, perhaps under its name. Otherwise a violation
// would seem to last until then. The search itself stays where it is, and what it finds is displaced.
func (d *Detector) makeWay(p, next *predicate) {
	to := next.since
	d.outOfTurn(p, func(h *worker) {
		p.publish(h)
		if from := max(p.body.(*wide).firstBegan(), p.frontier().ViolatedTo, p.lastFrom); from < to {
			v := p.emit(h, new(uncertain(verdict.Gap)), from)
			v.To, v.Ended = to, !p.goesOnIn(next)
		}
	})
	d.endings.raise(hashOf(p.name), to)
	for ; p != nil && p.since < to; p = p.successor {
		if w, all := p.body.(*wide); all {
			w.yielded = true
		}
	}
}

// madeWay reports whether the rest of p's time has been published as a gap.
func (p *predicate) madeWay() bool {
	w, all := p.body.(*wide)
	return all && w.yielded
}

// trimRepeatedGap leaves only the end, if any, of a doubt that makeWay has covered. It reports whether anything is left of v.
func (p *predicate) trimRepeatedGap(v *verdict.Verdict) bool {
	if !p.madeWay() || v.Status != verdict.Uncertain || len(v.Intervals) > 0 || v.Folded {
		return true
	}
	v.From = v.To
	return v.Ended
}

func (d *Detector) needsMember(p *predicate, t *track.Track) bool {
	return slices.ContainsFunc(d.watchersOf(t).members, func(m *member) bool { return &m.wide.predicate == p })
}
