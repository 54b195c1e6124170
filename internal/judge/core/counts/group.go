package counts

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core/clock"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/timeline"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// unlisted is the rank of a member that joined by a pattern.
const unlisted = math.MaxInt

// moment is how close members' beginnings or ends must be to count as one: those of a large group, and those of a trace.
const moment = int64(time.Second)

func (r *rule) mostReach() int64 { return clock.MostReach(int64(r.Env.Rules.Epsilon)) }

func (r *rule) begun(m int32) bool { return r.Marks[m].Begin < column.Dusk }

// left returns when a member did, if it is not back. One that a change of the rules took out counts until its time before that is judged.
func (r *rule) left(m int32) (label int64, gone bool) {
	absence, mark := r.Members[m].Absent(), &r.Marks[m]
	if absence == nil {
		return 0, false
	}
	return absence.Lo, !absence.Unlisted || min(max(mark.Old, mark.Begin), r.main.front.Old) >= absence.Lo
}

// stays yields the times for which a process is a member, in order. A listed one is from the date of its listing.
func (r *rule) stays(m int32) iter.Seq[event.Range] {
	return func(yield func(event.Range) bool) {
		from := min(r.Marks[m].Begin, r.Members[m].ListedSince())
		for _, away := range r.Members[m].Away {
			// One that left just before this version of the rule began has an empty stay.
			if (from < away.Lo || !away.Unlisted) && !yield(event.Range{Lo: min(from, away.Lo), Hi: away.Lo}) {
				return
			}
			from = max(from, away.Hi)
		}
		if from < column.Dusk {
			yield(event.Range{Lo: from, Hi: column.Dusk})
		}
	}
}

// belongs reports whether a process is a member at any label from one to another.
func (r *rule) belongs(m int32, first, last int64) bool {
	for stay := range r.stays(m) {
		if stay.Lo <= last && first < stay.Hi {
			return true
		}
	}
	return false
}

// belongsThroughout reports whether a process is a member for all of a window.
func (r *rule) belongsThroughout(m int32, from, to int64) bool {
	for stay := range r.stays(m) {
		if stay.Lo <= from && to <= stay.Hi {
			return true
		}
	}
	return false
}

// linger is for how long verdicts name a member that has left. A count may still cite its last interval.
func (r *rule) linger(reach int64) int64 {
	if r.Counts() {
		return reach + 1
	}
	return 0
}

// mayReturn reports whether a member of a count has left, and may yet be found to have come back at once.
func (r *rule) mayReturn(m int32) bool {
	absence := r.Members[m].Absent()
	return absence != nil && !absence.Unlisted && r.Counts() && !r.Finished
}

// keepsLeavers returns the label before which no leaver changes a pass's predicate. A count's is in doubt
// meanwhile, so it is kept only for as long as bounds the names that are published, to 20,000 a second.
func (r *rule) keepsLeavers(p *pass) int64 {
	const nameTime = int64(50 * time.Microsecond)
	if !r.Counts() || r.Finished || !r.large(p) {
		return p.keepsName
	}
	return p.keepsName - max(moment-nameTime*int64(len(p.predicate.Processes)), 0)
}

// namedUntil returns how far verdicts name a member for one of its stays. No span may call it clear once it has left,
// since a late return would contradict that. So it is then doubted, and named only while a witness can cite it.
func (r *rule) namedUntil(w *worker, p *pass, m int32, stay event.Range) int64 {
	if r.Members[m].RenamedAt(stay.Hi) {
		return stay.Hi
	}
	if !r.mayReturn(m) || stay.Hi != r.Members[m].Absent().Lo {
		return stay.Hi + r.linger(p.reach)
	}
	v := new(column.View)
	w.Reader.View(r.Members[m].Track, r.Members[m].Slot, stay.Hi-p.reach, stay.Hi+1, v)
	for first, i := v.Between(stay.Hi-p.reach, stay.Hi+1); i > first; i-- {
		if v.Classes[i-1] != rules.Never {
			return v.Starts[i] + r.linger(p.reach)
		}
	}
	return stay.Hi
}

// namedStays yields the times for which verdicts name a member, as far as they last beyond from. No end past to is exact.
func (r *rule) namedStays(w *worker, p *pass, m int32, from, to int64) iter.Seq[event.Range] {
	return func(yield func(event.Range) bool) {
		for stay := range r.stays(m) {
			if stay.Hi <= from-r.linger(p.reach) {
				continue
			}
			if stay.Hi <= to {
				stay.Hi = r.namedUntil(w, p, m, stay)
			}
			if stay.Hi > max(from, stay.Lo) && !yield(stay) {
				return
			}
		}
	}
}

// large reports whether a pass's group has too many members to be tested pair by pair.
func (r *rule) large(p *pass) bool {
	return p.predicate != nil && len(p.predicate.Processes) > r.Env.LargeGroup
}

// compare orders members as a predicate does: those that are listed, and then the rest by name.
func (r *rule) compare(a, b int32) int {
	return cmp.Or(cmp.Compare(r.members[a].rank, r.members[b].rank), strings.Compare(r.Members[a].Track.Name, r.Members[b].Track.Name))
}

// appendNames appends a finding for each change of the predicate's members in a window, and for time in which it has none.
func (r *rule) appendNames(w *worker, findings []finding, p *pass, from, to int64) []finding {
	for at := from; at < to; {
		next := r.outdated(w, p, at, to)
		r.doubtLeavers(w, p, at, next)
		if p.vacant && at < next {
			vacancy := finding{From: at, To: next, Away: true}
			if r.lineupAt(at).size > 0 && p.predicate != nil && at < r.trace.extent.Hi {
				vacancy.Away, vacancy.Reason = false, verdict.Gap
			}
			findings = append(findings, vacancy)
		}
		at = next
		if at < to {
			findings, p.breaks = r.rename(w, findings, p, at), append(p.breaks, at)
		}
	}
	if to == r.nextLineup(from) && to < r.Until && !p.late && !p.vacant && r.outdated(w, p, to, to+1) == to {
		// The next window may have to wait for a new member, and the old group's end must not.
		findings, p.breaks = r.rename(w, findings, p, to), append(p.breaks, to)
	}
	return findings
}

// doubtLeavers doubts those that a pass's predicate still names in some time.
func (r *rule) doubtLeavers(w *worker, p *pass, from, to int64) {
	for _, m := range w.seats {
		if left, _ := r.left(m); p.members[m].named && r.mayReturn(m) {
			w.doubt(m, verdict.Gap, event.Range{Lo: max(left, from), Hi: to})
		}
	}
}

// outdated returns the first label of some time at which a pass's predicate lacks a member or has one too many, or else its end.
func (r *rule) outdated(w *worker, p *pass, from, to int64) int64 {
	first, kept := to, max(from, r.keepsLeavers(p))
	for _, m := range w.seats {
		named, until := p.members[m].named, kept
		for stay := range r.namedStays(w, p, m, from, to) {
			if named && stay.Lo <= max(until, p.keepsName) {
				until = max(until, stay.Hi)
			} else if !named {
				first = min(first, max(from, stay.Lo))
			}
		}
		if named {
			first = min(first, until)
		}
	}
	return first
}

// rename gives a pass the predicate of the members at a label. That of a large group lasts for a moment if it can:
// it has those that are about to join, and keeps those that leave. Otherwise churn would cost as the square of the group.
func (r *rule) rename(w *worker, findings []finding, p *pass, at int64) []finding {
	// A member that was not known in time may have made a stretch begin earlier. Under a plain `all` rule it can only do so alone.
	joined, mayLengthen := at, r.Lasts && !p.late && (r.Counts() || p.vacant)
	within := func(last int64) (members []int32) {
		for _, m := range w.seats {
			for stay := range r.namedStays(w, p, m, at, at) {
				if stay.Lo <= last {
					members = append(members, m)
				}
				if mayLengthen && !p.members[m].named {
					joined = min(joined, max(stay.Lo, r.Marks[m].Begin))
				}
				break
			}
		}
		return members
	}
	members := within(at)
	p.keepsName = at
	if len(members) > r.Env.LargeGroup {
		p.keepsName = at + moment
		members = within(p.keepsName)
	}
	for _, m := range w.seats {
		p.members[m].named = false
	}
	slices.SortFunc(members, r.compare)
	names := make([]string, len(members))
	for i, m := range members {
		names[i], p.members[m].named = r.Members[m].Track.Name, true
	}
	p.vacant = len(names) == 0
	if p.vacant {
		// If it is a gap, that goes by the name of the group before it.
		if p.predicate != nil {
			p.vacated = at
		}
		rejoined := slices.ContainsFunc(w.seats, func(m int32) bool { return r.belongs(m, at, at+p.reach) })
		return append(findings, finding{From: at, Ends: true, Adjoins: rejoined && !r.Counts()})
	}
	p.predicate = timeline.Named(p.name, names, r.Env.Rules.Epsilon)
	if p.first == nil {
		p.first = p.predicate
		if r.lineupAt(r.Since).size > 0 && !p.late && column.Dawn < r.Since && r.Since < at {
			// The version before left the group empty, which is a gap that had no name until now.
			p.line.Reset(r.Since)
			return append(findings[:0], finding{From: r.Since, To: at, Reason: verdict.Gap})
		}
		return findings
	}
	return append(findings, finding{From: at, Rename: p.predicate, Slack: at - joined})
}
