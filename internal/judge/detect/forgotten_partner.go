package detect

import (
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// A member may report so late that others of its time have been forgotten. No predicate can then
// name them, so the member gets a gap of its own.

// noteForgotten tells the groups of a process that is about to be.
func (d *Detector) noteForgotten(t *track.Track) {
	stay := d.stayOf(t)
	for _, g := range d.openTenures {
		if g.matches(t) && !g.vacant {
			g.forgotten = g.forgotten.Join(past.Between(stay.Lo, stay.Hi))
		}
	}
}

// presumeForgotten stands in for that after an upgrade, since earlier judges did not note whose members they forgot.
func (d *Detector) presumeForgotten() {
	for _, g := range d.openTenures {
		if left := d.tombstones.LastLeft(); left > 0 && !g.vacant {
			g.forgotten = past.Between(0, left)
		}
	}
}

// doubtForgotten publishes that gap. A rule that needs every member loses no violation with one.
func (a *admission) doubtForgotten(r *rule, g *tenure) {
	from, to := max(a.since, a.judged, g.since, g.forgotten.From), min(g.until, g.forgotten.To)
	if from >= to || !g.group.Includes(a.track.Name) || r.over == rules.All && !r.count.Counts() {
		return
	}
	if a.track.Closed() {
		to = min(to, newestLabel(a.track)+1)
	}
	if from < to {
		a.emitOwnSpan(r, a.track.Name, &verdict.Verdict{
			Reason: verdict.Gap, From: from, To: to, Ended: true, Message: "it reported this time after other members of the group had been forgotten",
		})
	}
}
