package detect

import (
	"math"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/upgrade/third/track"
)

// A change of rules that has applied stays in force when the cluster's time is set back before its date.

// LeastClusterTime returns a time that the cluster has reached, by the newest frame and the ticks since. The first of those may have begun before it.
func (d *Detector) LeastClusterTime(longestTick time.Duration) int64 {
	return d.reached + int64(max(d.store.Now()-d.reachedAt-longestTick, 0))
}

// followClusterTime takes a frame's arrival. If that has fallen along with its labels, the dates that had come fall too.
func (d *Detector) followClusterTime(arrived int64, back track.Setback, fell bool) {
	reached := d.reached
	if arrived >= reached || fell {
		d.reachedAt = d.store.Now()
	}
	if !fell || arrived >= reached-leastSetback {
		d.reached = max(reached, arrived)
		return
	}
	to := min(back.To, arrived)
	d.reached = arrived
	d.moveDates(reached, to, arrived)
}

// MoveDates says that the cluster's time has been set back, and reads now. The changes of rules
// whose dates it had reached then apply from label to, or from just after what is known of the time since. It returns which.
func (d *Detector) MoveDates(reached, to, now int64) int64 {
	// A failure of History is kept, and Step reports it.
	_ = d.store.Guard(func() { to = d.moveDates(reached, to, now) })
	return to
}

func (d *Detector) moveDates(reached, to, now int64) int64 {
	d.movedUpTo, to = max(d.movedUpTo, reached), max(to, d.floorBy(now+leastSetback))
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
		if !p.parked && p.decidedTo() < to && !p.belated() {
			if !p.begun || !p.open() {
				// A search that has begun would seem to have decided something.
				move(&p.since)
			}
			move(&p.mute)
			p.giveWay(track.Setback{From: reached, To: to})
		}
	}
	d.moveJoins(move, to)
	return to
}

// floorBy returns the label just after the events and verdicts that are dated no later than a limit.
// Unmeasured processes have those, since their labels never followed the cluster's time.
func (d *Detector) floorBy(limit int64) int64 {
	floor := int64(math.MinInt64)
	note := func(label int64) {
		if label <= limit {
			floor = max(floor, label+1)
		}
	}
	for _, t := range d.store.Saving() {
		if newest := t.At(t.After(0) - 1); newest.OK() && newest.Label() >= t.Setback().From {
			note(newest.Label())
		}
	}
	for j := range d.joins {
		note(j.decided)
	}
	for p := range d.live {
		note(p.decidedTo())
	}
	return floor
}

// moveJoins redates the quiet pairs that have yet to come to label to. It spares a rule whose older
// version has later time left to publish: its pairs are raised, and give way, as their processes fall.
func (d *Detector) moveJoins(move func(*int64), to int64) {
	spared := map[string]bool{}
	for _, r := range d.closing {
		if slices.ContainsFunc(r.join.guests, func(g *guest) bool { return !g.loose && g.label >= to && g.To < r.join.until }) {
			spared[r.name] = true
		}
	}
	for j := range d.joins {
		if spared[j.rule.name] {
			continue
		}
		move(&j.changed)
		move(&j.until)
		for _, g := range j.guests {
			if g.label < to && g.Since == g.mute {
				for _, date := range [...]*int64{&g.mute, &g.Since, &g.From, &g.To} {
					move(date)
				}
			}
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
