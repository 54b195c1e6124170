package refclock

import "slices"

// A clock that stood still makes its frame look late, and so does a slow trip. Only a reply that left
// afterwards tells them apart, by arriving too early on that clock. The newest reply before a batch
// is thus a closing measurement for all the events that came before it left.

// A fall of under one part in fallShare of epsilon is the noise of replies.
const fallShare = 10

// checked returns the client's instant up to which its events surely came before its newest reply left.
// It is 0 unless that reply agrees with the frame's floor: it shows no fall of a tenth of epsilon, and was not epsilon late.
func (p *Path) checked(v *View, e *Evidence, brackets []bracket) int64 {
	own := slices.IndexFunc(brackets, func(b bracket) bool { return b.on.own })
	// The reply is timed by this node alone, whose clock may have stood still too.
	if own < 0 || p.replied == 0 || p.replied <= v.shakenUntil {
		return 0
	}
	opening, closing := e.First-brackets[own].Tight, p.heard-p.replied
	if closing-v.drift.gain(p.heard-e.First) < opening-v.epsilon/fallShare || closing > opening+v.epsilon {
		return 0
	}
	// Later events may follow a freeze that the reply sat out in a queue, and so does not show.
	trip := p.arrived - p.replied + tick
	age := trip + 2*v.drift.gain(trip)
	if trip < 0 || v.drift.atLeast(age) < trip {
		return 0
	}
	return p.sent - age - tick
}

// checkedBefore is checked for a frame of a backlog, by the reply that gave it its floor. That closes only the
// events of earlier frames, which would otherwise wait until the whole backlog had been sent.
func (p *Path) checkedBefore(v *View, e *Evidence, brackets []bracket) int64 {
	// The reply left at most this long before the first event.
	var trip int64
	for _, b := range brackets {
		trip = max(trip, b.ceiling-b.age-b.Loose+tick)
	}
	age := trip + 2*v.drift.gain(trip)
	if p.sent-e.Last() < floorLife || trip > floorLife || v.drift.atLeast(age) < trip || p.arrived <= v.shakenUntil {
		return 0
	}
	return e.First - age - tick
}

// leastEpoch is the least that a stream's wall clock minus its steady clock has been at any event since an instant.
type leastEpoch struct{ least, since int64 }

func (l *leastEpoch) add(e *Evidence) {
	if l.since == 0 || e.Epoch.Lo-l.least > lateBy {
		*l = leastEpoch{e.Epoch.Lo, e.First}
	}
	l.least = min(l.least, e.Epoch.Lo)
}

// reading returns a time that all events after an instant exceed, or 0.
func (l *leastEpoch) reading(instant int64) int64 {
	if instant == 0 || instant < l.since {
		return 0
	}
	return max(instant+l.least, 0) &^ (grain - 1)
}
