package detect

import (
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
)

// A guest of a large group has so many pairs that to raise them at once would delay all else, and
// a delay puts more clocks in doubt. So it is pending at first, and its rule's account pays for the work.

// raiseWork is what raising a pair counts for.
const raiseWork = 40

// workToRaise adds what it takes to find where a pair was published, if that is long ago.
func workToRaise(a, b *guest) int {
	if min(a.To, b.To)+event.KeyTime < max(a.label, b.label) {
		return raiseWork + farWork
	}
	return raiseWork
}

// doubt says that the guest's pairs must read the events around a label themselves.
func (g *guest) doubt(label int64) {
	if g.unsure = max(g.unsure, label+g.rule.reach()); !g.loose && !g.pending {
		g.pending, g.rule.join.waiting = true, append(g.rule.join.waiting, g)
	}
}

// loosensNow reports whether a pending guest need not wait for its rule's credit.
func (d *Detector) loosensNow(j *join) bool { return j.graph != nil || d.store.Finished() }

// loosenWaiting spends up to half of each rule's credit on its deferred guests or their arrears, and half of what is left on the pending. The rest is for running their pairs.
func (d *Detector) loosenWaiting() {
	// A rule that has ended keeps its guests for as long as it has pairs.
	for _, r := range d.active {
		if !d.held(r) {
			d.merge(r)
			d.catchUp(r)
		}
	}
	for j := range d.joins {
		r := j.rule
		for keep := max(r.account.Credit()/2, 0); j.loosening() && r.account.Credit() > keep && !d.held(r); {
			if g := j.waiting[0]; j.full() {
				r.account.Charge(d.relieve(j))
			} else if !g.pending || j.swept == len(j.guests) {
				if j.waiting, j.swept = j.waiting[1:], 0; g.pending {
					d.loosen(g)
				}
			} else if g.track.Silenced() && r.account.Waiting() {
				// Its pairs are old, and would each go ahead of the living ones in the queue.
				break
			} else if other := j.guests[j.swept]; other != g && j.owns(g, other) && quiet(g, other) {
				j.swept++
				r.account.Charge(workToRaise(g, other))
				d.raise(g, other, math.MinInt64)
			} else {
				j.swept++
				r.account.Charge(1)
			}
		}
	}
}

// loosening reports whether any guest waits only for credit.
func (j *join) loosening() bool {
	return j != nil && len(j.waiting) > 0 && j.graph == nil && (!j.full() || j.relieves())
}

// holdsBack reports whether any guest may be pending, deferred or in arrears. The join may be nil.
func (j *join) holdsBack() bool { return j != nil && len(j.waiting)+len(j.deferred)+len(j.lagging) > 0 }

// tidyWaiting follows a change of the list of guests.
func (j *join) tidyWaiting() {
	j.waiting, j.swept = slices.DeleteFunc(j.waiting, func(g *guest) bool { return !g.pending }), 0
	if j.full() {
		j.orderForRelief()
		return
	}
	// The pairs of those that were given up on have little but a gap to publish.
	rank := func(g *guest) int {
		if g.track.Silenced() {
			return 1
		}
		return 0
	}
	slices.SortStableFunc(j.waiting, func(a, b *guest) int { return rank(a) - rank(b) })
}

// loosen raises all of a guest's pairs.
func (d *Detector) loosen(g *guest) {
	if g.loose {
		return
	}
	all := d.versions(g)
	for _, g := range all {
		g.rule.join.partners(g, func(other *guest) {
			if quiet(g, other) {
				d.raise(g, other, math.MinInt64)
			}
		})
	}
	for _, g := range all {
		d.judgeAllMissed(g)
		g.abandon()
	}
}

// abandon makes a guest loose that has no quiet pairs to raise.
func (g *guest) abandon() {
	g.loose, g.pending, g.Doubted, g.unsure = true, false, false, max(g.unsure, g.label)
	g.Earlier, g.entrances, g.absences, g.Troubles = nil, nil, nil, nil
	g.blanketed, g.lapsed, g.missed = uncovered, false, nil
	g.rule.join.noteIrregular(g)
}

// loosenProcess comes before anything that must find all of a process's pairs.
func (d *Detector) loosenProcess(t *track.Track) {
	for _, g := range d.watchersOf(t).guests {
		d.loosen(g)
	}
}

// loosenNamed is loosenProcess for the rules of one name.
func (d *Detector) loosenNamed(t *track.Track, name string) {
	for _, g := range d.watchersOf(t).guests {
		if g.rule.name == name {
			d.loosen(g)
		}
	}
}

// loosenInTurn is for what the process's pairs find out for themselves when they are raised.
func (d *Detector) loosenInTurn(t *track.Track) {
	for _, g := range d.watchersOf(t).guests {
		g.loosenInTurn(d)
	}
}

func (g *guest) loosenInTurn(d *Detector) {
	if !g.loose && g.End == forever && !d.loosensNow(g.rule.join) {
		g.doubt(g.label)
	} else {
		d.loosen(g)
	}
}
