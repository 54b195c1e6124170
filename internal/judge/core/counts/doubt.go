package counts

import (
	"slices"

	"github.com/skewmon/skewmon/internal/judge/core/clock"
	"github.com/skewmon/skewmon/internal/judge/core/column"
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
	// silent says that its events of that time have yet to come.
	silent bool
}

func (w *worker) doubt(m int32, reason verdict.Reason, ranges ...event.Range) {
	for _, r := range ranges {
		// Clipping may leave one that ends before it begins. The sieve would count that against another member's.
		if r.Lo < r.Hi {
			w.doubts = append(w.doubts, doubt{Range: r, member: m, reason: reason})
		}
	}
}

// findDoubts adds those of the viewed window that are not of clocks, and lists the labels at which a member begins or ceases to count.
func (r *rule) findDoubts(w *worker, p *pass, from, to int64) {
	w.retries, w.departures, w.leavings = w.retries[:0], w.departures[:0], w.leavings[:0]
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
	for _, m := range w.seats {
		r.findSilence(w, p, m, from, to)
		if !r.Counts() {
			r.findBoundaries(w, p, m, from, to)
		}
		for _, ranges := range [...][]event.Range{p.members[m].excluded, p.members[m].disputed, p.members[m].owed, p.members[m].joining} {
			for _, time := range ranges {
				w.retries = append(w.retries, time.Lo, time.Hi)
			}
		}
	}
	slices.Sort(p.breaks)
}

func (p *pass) exclude(m int32, ranges ...event.Range) {
	if len(ranges) > 0 {
		p.members[m].excluded = kernel.Union(append(p.members[m].excluded, ranges...))
	}
}

// findSkews doubts the members whose clocks are to blame. A count goes on with the rest, and a plain `all` rule cannot.
func (r *rule) findSkews(w *worker, p *pass, from, to int64) (findings []finding) {
	if !clock.Troubled(&w.hull, &w.hull, w.Trial.Epsilon) {
		return findings
	}
	w.skews = grown(w.skews, len(r.members))
	w.Blame(w.skews, w.near, w.views, from, to)
	var skewed, doubted []event.Range
	for _, m := range w.near {
		w.doubt(m, verdict.Skew, w.skews[m].Skewed...)
		w.doubt(m, verdict.Skew, w.skews[m].Doubted...)
		w.doubt(m, verdict.Skew, w.skews[m].Disputed...)
		p.exclude(m, w.skews[m].Skewed...)
		if r.Counts() {
			p.members[m].disputed = kernel.Union(append(p.members[m].disputed, w.skews[m].Disputed...))
		} else {
			p.exclude(m, w.skews[m].Disputed...)
		}
		doubted = append(doubted, w.skews[m].Doubted...)
		// A leaver's clock counts at its last instant, when the group is already without it.
		for _, time := range slices.Concat(w.skews[m].Skewed, w.skews[m].Disputed) {
			if !r.belongs(m, time.Hi-1, time.Hi-1) {
				time.Hi--
			}
			skewed = append(skewed, time)
		}
	}
	if r.Counts() {
		return findings
	}
	for i, ranges := range [...][]event.Range{skewed, doubted} {
		for _, time := range kernel.Union(ranges) {
			findings = append(findings, finding{From: max(time.Lo, from), To: min(time.Hi, to), Reason: verdict.Skew, Overrides: i == 0})
		}
	}
	return findings
}

// shortenReach leaves out of a long reach the clocks that no witness of the window has: those of other times in the same
// pages, and those of members while they are excluded. One bad clock would otherwise blur all the others' times.
func (r *rule) shortenReach(w *worker, p *pass, from, to int64) {
	// Only the declaration says how far a doubtful member's dates are from the others'.
	least := 2 * w.Trial.Epsilon
	p.reach, p.blur = w.reach, w.reach
	if w.reach <= 2*least {
		return
	}
	var all, trusted clock.Hull
	troubled := clock.Troubled(&w.hull, &w.hull, w.Trial.Epsilon)
	for _, m := range w.near {
		v := &w.views[m]
		w.covers = v.Covers(w.covers[:0], from-w.reach, to)
		for _, cover := range w.covers {
			throughout := func(time event.Range) bool {
				return time.Lo <= max(cover.From, from-w.reach) && min(cover.To, to) <= time.Hi
			}
			if slices.ContainsFunc(p.members[m].excluded, throughout) {
				continue
			}
			lift := min(v.Hull.Slop(), w.reach)
			all.Add(cover.Clock, lift)
			if !troubled || len(w.skews[m].Doubted)+len(w.skews[m].Disputed) == 0 {
				trusted.Add(cover.Clock, lift)
			}
		}
	}
	w.reach = min(w.reach, max(clock.Reach(&all, &all, w.Trial.Epsilon, w.Trial.Refute), least))
	p.reach, p.blur = w.reach, min(w.reach, max(clock.Reach(&trusted, &trusted, w.Trial.Epsilon, w.Trial.Refute), least))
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
		_, returnsKnown := v.State(v.At(stay.Lo))
		for _, gap := range w.ranges {
			if gap.Hi > stay.Lo+w.reach+1 || stay.Lo == r.Marks[m].Begin || !returnsKnown {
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
			w.doubts = append(w.doubts, doubt{event.Range{Lo: v.Starts[i], Hi: v.Starts[i+1] + w.reach + 1}, m, verdict.Error, err.Error(), false})
		}
	}
}

// findSilence doubts a member that has yet to begin, and leaves out one whose events are not saved or do not count.
func (r *rule) findSilence(w *worker, p *pass, m int32, from, to int64) {
	begin, mark := r.Marks[m].Begin, r.Marks[m].New
	if begin > from && r.Members[m].ListedSince() < begin {
		for stay := range r.stays(m) {
			w.doubt(m, verdict.Gap, event.Range{Lo: max(from, stay.Lo), Hi: min(begin, stay.Hi)})
			if begin == column.Dusk {
				r.noteLacked(p, m, stay, event.Range{Lo: max(from, stay.Lo), Hi: min(to, stay.Hi)})
			}
		}
	}
	if begin >= to {
		return
	}
	if left, gone := r.left(m); mark < to && (!gone || mark < left) {
		unsaved := event.Range{Lo: max(mark, from), Hi: to}
		for stay := range r.stays(m) {
			if part := (event.Range{Lo: max(unsaved.Lo, stay.Lo), Hi: min(to, stay.Hi)}); part.Lo < part.Hi {
				w.doubts = append(w.doubts, doubt{Range: part, member: m, reason: verdict.Gap, silent: true})
				r.noteLacked(p, m, stay, part)
			}
		}
		if !r.Passed.Has(m) || mark < r.members[m].watermark {
			p.exclude(m, unsaved)
		}
	}
	if begin > from {
		p.exclude(m, event.Range{Lo: from, Hi: begin})
	}
	namings := r.Members[m].NamingsFrom(from)
	for i, n := range namings {
		unnamed := event.Range{Lo: n.From, Hi: to}
		if i+1 < len(namings) {
			unnamed.Hi = min(to, namings[i+1].From)
		}
		if n.Roles == 0 && unnamed.Lo < unnamed.Hi {
			p.exclude(m, unnamed)
		}
	}
}

// noteLacked takes a part of a member's stay that a pass goes over without its events.
func (r *rule) noteLacked(p *pass, m int32, stay, part event.Range) {
	if r.Counts() || p.late || part.Lo >= part.Hi || !r.Members[m].RenamedAt(stay.Hi) {
		return
	}
	lacked := &r.members[m].lacked
	if *lacked == (event.Range{}) {
		lacked.Lo = part.Lo
	}
	lacked.Hi = part.Hi
}
