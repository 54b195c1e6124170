package core

import (
	"slices"

	"github.com/skewmon/skewmon/internal/judge/core/clock"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/kernel"
	"github.com/skewmon/skewmon/internal/judge/core/timeline"
	"github.com/skewmon/skewmon/internal/model/event"
)

// Expire lets go of the history before a label, but for what some predicate still needs. Progress then says what is kept.
//
// A process that begins or returns is judged only from the label on. A candidate whose relay's events are gone stays `uncertain`.
func (j *Judge) Expire(label int64) {
	if len(j.coming) > 0 {
		label = min(label, j.coming[0].from)
	}
	for _, r := range j.rules {
		if r.seating != nil {
			label = min(label, r.seating.version.from)
		}
		for m := range r.Everyone {
			// That notes the beginning of one which has yet to be planned.
			r.Watermark(m)
		}
	}
	j.expired = max(j.expired, label)
	j.retire()
	for id, needed := range j.needs() {
		p := &j.processes[id]
		if p.track == nil {
			continue
		}
		keep := min(needed, j.expired)
		p.track.Expire(keep)
		for _, s := range p.seats {
			if s.member != released {
				member, reach := &s.rule.Members[s.member], clock.MostReach(int64(s.rule.version.set.Epsilon))
				member.Away = slices.DeleteFunc(member.Away, func(a kernel.Absence) bool { return a.Hi < keep-2*reach })
			}
		}
	}
}

// needs returns, for each process, the least label from which one of its predicates may yet read it, or Dusk.
func (j *Judge) needs() []int64 {
	needs := slices.Repeat([]int64{column.Dusk}, len(j.processes))
	for _, r := range j.rules {
		need := func(id int32, label int64) { needs[id] = min(needs[id], label) }
		r.pending(j.expired, func(m int32, label int64) { need(r.Members[m].Process, label) })
		r.kernel.Lines(func(s timeline.Status) {
			if s.Oldest == column.Dusk {
				return
			}
			for _, name := range s.Predicate.Processes {
				if id, known := j.ids[name]; known {
					need(id, s.Oldest)
				}
			}
		})
	}
	return needs
}

// pending gives the members that the rule has yet to search, and from where. A partner that has not begun will be judged from expired on.
func (r *rule) pending(expired int64, visit func(member int32, label int64)) {
	r.kernel.Pending(func(m int32, label int64) {
		if label == column.Dawn {
			label = expired
		}
		label = max(label, r.begins)
		if label < r.Until && !r.Vacant(m) {
			visit(m, label)
		}
	})
}

// Forget drops all that is known of a process, and reports whether it could. It cannot while a rule lists
// the process, or has yet to release it. That comes once it has left, and its time has expired.
func (j *Judge) Forget(name string) bool {
	id, known := j.ids[name]
	if !known {
		return true
	}
	p := &j.processes[id]
	if slices.ContainsFunc(p.seats, func(s seat) bool { return s.member != released }) {
		return false
	}
	p.track.Forget()
	delete(j.ids, name)
	*p, j.watermarks[id], j.forgotten = process{}, column.Dawn, append(j.forgotten, id)
	j.ended = slices.DeleteFunc(j.ended, func(e ending) bool { return e.process == id })
	return true
}

// tidy puts away what is finished, so that the judge's state follows what is undecided and not what is kept.
func (j *Judge) tidy() {
	j.retire()
	judged := j.judged()
	if len(j.coming) > 0 {
		judged = min(judged, j.coming[0].from)
	}
	recent := min(judged, j.newest) - clock.MostReach(int64(j.current.set.Epsilon))
	seating := slices.ContainsFunc(j.rules, func(r *rule) bool { return r.seating != nil })
	for id := range j.processes {
		p := &j.processes[id]
		if p.track == nil {
			continue
		}
		least := j.watermarks[id]
		for _, s := range p.seats {
			if s.member != released && s.rule.Marks[s.member].Old < s.rule.Until {
				least = min(least, s.rule.Marks[s.member].Old)
			}
		}
		p.track.Compact(least, (least-j.expired)/8)
		p.away = slices.DeleteFunc(p.away, func(away event.Range) bool { return !seating && away.Hi < recent })
	}
}
