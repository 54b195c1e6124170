package detect

import (
	"slices"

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
			g.forgotten = withPeriod(g.forgotten, past.Between(stay.Lo, stay.Hi))
		}
	}
}

// mostForgotten bounds a group's periods. Past it the oldest are joined, which can only add doubt.
const mostForgotten = 64

// withPeriod returns a new list, since a rule's tenures may share the old.
func withPeriod(all []past.Period, p past.Period) []past.Period {
	var before, after []past.Period
	for _, old := range all {
		switch {
		case old.To < p.From:
			before = append(before, old)
		case old.From > p.To:
			after = append(after, old)
		default:
			p = p.Join(old)
		}
	}
	if all = slices.Concat(before, []past.Period{p}, after); len(all) > mostForgotten {
		all[1] = all[0].Join(all[1])
		return all[1:]
	}
	return all
}

// presumeForgotten stands in for that after an upgrade, since earlier judges did not note whose members they forgot.
func (d *Detector) presumeForgotten() {
	for _, g := range d.openTenures {
		if left := d.tombstones.LastLeft(); left > 0 && !g.vacant {
			g.forgotten = []past.Period{past.Between(0, left)}
		}
	}
}

// doubtForgotten publishes that gap. A rule that needs every member loses no violation with one.
func (a *admission) doubtForgotten(r *rule, g *tenure) {
	if len(g.forgotten) == 0 || !g.group.Includes(a.track.Name) || r.over == rules.All && !r.count.Counts() {
		return
	}
	stay := past.Between(max(a.since, a.judged, g.since), g.until)
	if a.track.Closed() {
		stay.To = min(stay.To, newestLabel(a.track)+1)
	}
	for _, forgotten := range g.forgotten {
		if shared := stay.Clip(forgotten); !shared.Empty() {
			a.emitOwnSpan(r, a.track.Name, &verdict.Verdict{
				Reason: verdict.Gap, From: shared.From, To: shared.To, Ended: true, Message: "it reported this time after other members of the group had been forgotten",
			})
		}
	}
}
