package counts

import (
	"slices"

	"github.com/skewmon/skewmon/internal/judge/core/clock"
	"github.com/skewmon/skewmon/internal/judge/core/kernel"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// doubt is some time for which a member may weigh anything.
type doubt struct {
	event.Range
	member  int32
	reason  verdict.Reason
	message string
}

func (w *worker) doubt(m int32, reason verdict.Reason, ranges ...event.Range) {
	for _, r := range ranges {
		w.doubts = append(w.doubts, doubt{Range: r, member: m, reason: reason})
	}
}

// findDoubts lists those of the viewed window, and the labels at which a member begins or ceases to count.
// It appends the findings that do not depend on the total.
func (r *rule) findDoubts(w *worker, findings []finding, p *pass, from, to int64) []finding {
	w.doubts, w.retries, w.departures = w.doubts[:0], w.retries[:0], w.departures[:0]
	findings = r.findSkews(w, findings, p, from, to)
	for _, m := range w.near {
		r.findGaps(w, m, from, to)
		if w.views[m].Wild {
			r.findErrors(w, m, from, to)
		}
	}
	for _, d := range r.debts {
		if p.late && d.Lo < to && from < d.Hi {
			// Otherwise this pass and the one that takes it on might each leave a witness to the other.
			p.owe(d.member, d.Range)
		}
	}
	for m := range r.Everyone {
		r.findSilence(w, p, m, from, to)
		if !r.Counts() {
			r.findBoundaries(w, p, m, from, to)
		}
		for _, ranges := range [...][]event.Range{p.members[m].excluded, p.members[m].owed} {
			for _, time := range ranges {
				w.retries = append(w.retries, time.Lo, time.Hi)
			}
		}
	}
	slices.Sort(p.breaks)
	return findings
}

func (p *pass) exclude(m int32, ranges ...event.Range) {
	if len(ranges) > 0 {
		p.members[m].excluded = kernel.Union(append(p.members[m].excluded, ranges...))
	}
}

// findSkews doubts the members whose clocks are to blame. A count goes on with the rest.
func (r *rule) findSkews(w *worker, findings []finding, p *pass, from, to int64) []finding {
	if !clock.Troubled(&w.hull, &w.hull, w.Trial.Epsilon) {
		return findings
	}
	w.skews = grown(w.skews, len(r.members))
	w.Blame(w.skews, w.near, w.views, from, to)
	var skewed []event.Range
	for _, m := range w.near {
		w.doubt(m, verdict.Skew, w.skews[m].Skewed...)
		w.doubt(m, verdict.Skew, w.skews[m].Doubted...)
		p.exclude(m, w.skews[m].Skewed...)
		skewed = append(skewed, w.skews[m].Skewed...)
	}
	if !r.Counts() {
		for _, time := range kernel.Union(skewed) {
			findings = append(findings, finding{From: max(time.Lo, from), To: min(time.Hi, to), Reason: verdict.Skew, Overrides: true})
		}
	}
	return findings
}

// findGaps doubts a member while its state is unknown. Time away is no gap.
func (r *rule) findGaps(w *worker, m int32, from, to int64) {
	v := &w.views[m]
	if v.GapUntil < from-w.reach {
		return
	}
	for stay := range r.stays(m) {
		if stay.Lo >= to || stay.Hi < from-w.reach {
			continue
		}
		w.ranges = w.Gaps(w.ranges[:0], v, from, to, w.reach, min(stay.Hi, r.trace.limit))
		for _, gap := range w.ranges {
			if gap.Hi > stay.Lo+w.reach+1 || stay.Lo == r.Marks[m].Begin {
				w.doubt(m, verdict.Gap, event.Range{Lo: max(gap.Lo, stay.Lo), Hi: min(gap.Hi, stay.Hi)})
			}
		}
	}
}

func (r *rule) findErrors(w *worker, m int32, from, to int64) {
	v := &w.views[m]
	first, end := v.Between(from-w.reach, to)
	for i := first; i < end; i++ {
		if v.Classes[i] != rules.Wild {
			continue
		}
		if _, err := r.weigh(w, v, i); err != nil {
			w.doubts = append(w.doubts, doubt{event.Range{Lo: v.Starts[i], Hi: v.Starts[i+1] + w.reach + 1}, m, verdict.Error, err.Error()})
		}
	}
}

// findSilence doubts a member that has yet to begin, and leaves out one whose events are not saved or do not count.
func (r *rule) findSilence(w *worker, p *pass, m int32, from, to int64) {
	begin, mark := r.Marks[m].Begin, r.Marks[m].New
	if begin > from && r.members[m].rank != unlisted {
		w.doubt(m, verdict.Gap, event.Range{Lo: from, Hi: begin})
	}
	if begin >= to {
		return
	}
	if left, gone := r.left(m); mark < to && (!gone || mark < left) {
		unsaved := event.Range{Lo: max(mark, from), Hi: to}
		w.doubt(m, verdict.Gap, unsaved)
		p.exclude(m, unsaved)
	}
	if begin > from {
		p.exclude(m, event.Range{Lo: from, Hi: begin})
	}
	for _, away := range r.Members[m].Away {
		if away.Unlisted && away.Lo < to && from < away.Hi {
			p.exclude(m, event.Range{Lo: away.Lo, Hi: min(away.Hi, to)})
		}
	}
}

// findBoundaries notes where a member of a plain `all` rule joins, which ends any witness, and where it leaves.
// The rest may then make one. If nothing shows that it had left by then, they are proven once it is out of reach.
func (r *rule) findBoundaries(w *worker, p *pass, m int32, from, to int64) {
	if r.members[m].rank != unlisted && len(r.Members[m].Away) == 0 {
		return
	}
	for stay := range r.stays(m) {
		if from <= stay.Lo && stay.Lo < to {
			p.breaks = append(p.breaks, stay.Lo)
		}
		if stay.Hi < to && from <= stay.Hi+r.mostReach() {
			w.retries = append(w.retries, stay.Hi, stay.Hi+r.mostReach())
		}
		// One that did not satisfy the rule may have left sooner than it seems, before the others' overlap had ended.
		if v := &w.views[m]; from <= stay.Hi && stay.Hi < to && v.Classes[v.At(stay.Hi-1)] == rules.Never && stay.Hi < r.trace.extent.Hi-w.reach {
			w.departures = append(w.departures, stay.Hi)
		}
	}
}
