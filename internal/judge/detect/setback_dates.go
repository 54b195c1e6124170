package detect

import (
	"slices"

	"github.com/skewmon/skewmon/internal/judge/track"
)

// A change of rules that has applied stays in force when the cluster's time is set back before its date.

// followClusterTime takes a frame's arrival. If that has fallen along with its labels, the dates that had come fall too.
func (d *Detector) followClusterTime(arrived int64, back track.Setback, fell bool) {
	reached := d.reached
	if !fell || arrived >= reached-leastSetback {
		d.reached = max(reached, arrived)
		return
	}
	d.reached, d.movedUpTo = arrived, reached
	to := min(back.To, arrived)
	move := func(date *int64) {
		if *date <= reached {
			*date = min(*date, to)
		}
	}
	move(&d.from)
	d.store.MoveEpsilons(move)
	for i := range d.patience.limits {
		move(&d.patience.limits[i].from)
	}
	for _, r := range d.rules {
		move(&r.since)
	}
	for i := range d.tenures {
		move(&d.tenures[i].since)
		move(&d.tenures[i].until)
	}
	d.tenures = slices.DeleteFunc(d.tenures, func(g pastTenure) bool { return g.until <= g.since })
	for i := range d.arrears {
		move(&d.arrears[i].since)
		move(&d.arrears[i].until)
	}
	d.arrears = slices.DeleteFunc(d.arrears, func(a arrear) bool { return a.until <= a.since })
	for p := range d.live {
		// The others go back by themselves.
		if !p.parked && !p.hasDecided() && !p.belated() {
			move(&p.since)
			move(&p.mute)
			p.giveWay(track.Setback{From: reached, To: to})
		}
	}
}

// giveWay lets the versions whose dates had come take over where the time has fallen to.
func (p *predicate) giveWay(back track.Setback) {
	for ; p != nil && back.To < p.term && p.term <= back.From; p = p.successor {
		p.term, p.until = back.To, min(p.until, back.To)
		if next := p.successor; next != nil && next.since <= back.From {
			next.since, next.mute = back.To, back.To
		}
	}
}
