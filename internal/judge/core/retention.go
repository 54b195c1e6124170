package core

import (
	"slices"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/core/clock"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/kernel"
	"github.com/skewmon/skewmon/internal/model/event"
)

// The judge's caller decides what expires. It asks what is needed, drops some of the rest from History, and says what is gone.

// Expiry is what the judge is to let go of. Any field may be zero.
type Expiry struct {
	// Gone selects the events that History has dropped. None may be among the Needs.
	//
	// A process that begins or returns is judged only from where its rules' members are all kept, or from Present if that is earlier.
	// A candidate whose relay's events are gone stays `uncertain`.
	Gone    column.Selector
	Present int64
	// Leavers are forgotten, unless a rule lists them or has yet to judge their time.
	Leavers []string
	// Unbegun names processes that have saved nothing. Their rules keep no more history for any such member.
	Unbegun []string
	// Abandoned is the label before which no candidate whose time is published waits for a relay any longer.
	Abandoned int64
}

// retained is what a rule knows of expiry.
type retained struct {
	// lost is the label before which some member's history may be gone. Newcomers are judged from expired, which
	// is the same unless that member's labels ran ahead of the cluster's time.
	expired, lost int64
	// despairsIn is one more than the number of the version in which it gave up on the members that have not begun.
	despairsIn uint64
}

func (r *rule) visitRetained(c *serial.Codec) {
	serial.Ints(c, &r.expired, &r.lost, &r.Abandoned)
	serial.Ints(c, &r.despairsIn)
}

// Expire returns the leavers that it has forgotten. After an error the judge is spoiled.
func (j *Judge) Expire(e Expiry) (forgotten []string, err error) {
	defer column.Catch(&err)
	for _, r := range j.rules {
		r.Abandoned = max(r.Abandoned, e.Abandoned)
		for m := range r.Everyone {
			// That notes the beginning of one which has yet to be planned.
			r.Watermark(m)
		}
	}
	for _, name := range e.Unbegun {
		for _, s := range j.seatsOf(name) {
			s.rule.despairsIn = s.rule.version.number + 1
		}
	}
	for id := range j.processes {
		if e.Gone != nil && j.watermarks[id] > column.Dawn {
			j.expire(int32(id), e)
		}
	}
	j.dismiss(e.Leavers)
	j.retire()
	for _, r := range j.rules {
		if k, can := r.kernel.(releaser); can && r.runs() && len(e.Leavers) > 0 {
			k.ReleaseLeavers()
			j.takeReleased(r)
		}
	}
	return slices.DeleteFunc(slices.Clone(e.Leavers), func(name string) bool { return !j.Forget(name) }), nil
}

// releaser is a kernel that would otherwise free its leavers' seats only when other members move.
type releaser interface{ ReleaseLeavers() }

func (j *Judge) seatsOf(name string) []seat {
	if id, known := j.ids[name]; known {
		return j.processes[id].seats
	}
	return nil
}

func (j *Judge) expire(id int32, e Expiry) {
	p := &j.processes[id]
	before := p.track.KeptFrom()
	p.track.Expire(e.Gone, j.workers[0].Reader)
	kept := p.track.KeptFrom()
	if kept == before {
		return
	}
	j.moved(id)
	j.expired = max(j.expired, min(kept, e.Present))
	for _, s := range p.seats {
		r := s.rule
		r.expired, r.lost = max(r.expired, min(kept, e.Present)+r.leastMargin()), max(r.lost, kept+r.leastMargin())
		if s.member != released {
			member := &r.Members[s.member]
			member.Away = slices.DeleteFunc(member.Away, func(a kernel.Absence) bool { return a.Hi < kept-r.margin() })
			member.Namings = member.NamingsFrom(min(kept, r.expired) - r.margin())
		}
	}
}

// dismiss lets the rules release the processes that have left their patterns, once those can no longer be late for
// a return. That closes their time, so a rule must have searched it.
func (j *Judge) dismiss(leavers []string) {
	if len(leavers) == 0 {
		return
	}
	var ending kernel.Set
	for _, e := range j.ended {
		ending.Add(e.process)
	}
	for _, r := range j.rules {
		searched := int64(column.Dusk)
		r.pending(r.awaitsFrom(), func(_ int32, label int64) { searched = min(searched, label) })
		for _, name := range leavers {
			id, known := j.ids[name]
			if !known || ending.Has(id) {
				continue
			}
			if s := j.processes[id].seatIn(r); s == nil || s.listedAfter(j.processes[id].left) {
				continue
			}
			if closed := j.processes[id].left + r.margin() + 1; closed <= searched {
				r.expired = max(r.expired, closed)
			}
		}
	}
}

// margin is how far before a window or a candidate its spells can lie, whatever the clocks.
func (r *rule) margin() int64 { return 2 * clock.MostReach(int64(r.version.set.Epsilon)) }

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
	j.expired = max(j.expired, min(j.watermarks[id], p.left))
	p.track.Forget()
	delete(j.ids, name)
	if j.config.Copied == nil || !j.config.Copied(name) {
		j.circles.Forget(name)
	}
	j.paused.Remove(id)
	j.changes[id] = column.Dawn
	*p, j.watermarks[id], j.forgotten = process{}, column.Dawn, append(j.forgotten, id)
	j.ended = slices.DeleteFunc(j.ended, func(e ending) bool { return e.process == id })
	return true
}

// closedTo returns the label before which the first events of a process, or those of its return, would not be judged.
func (j *Judge) closedTo(name string) int64 {
	floor, seats := max(j.floor, j.closed.to(name)), j.seatsOf(name)
	watermark := int64(column.Dawn)
	if len(seats) > 0 {
		watermark = j.watermarks[j.ids[name]]
	}
	for _, r := range j.rules {
		i := slices.IndexFunc(seats, func(s seat) bool { return s.rule == r })
		// One that is listed keeps its partners' history while it is away.
		if i >= 0 && (watermark == column.Dawn || seats[i].leavesAt(watermark)) || i < 0 && (inGroup(r.Rule, name) || r.patterns.match(name)) {
			floor = max(floor, r.expired, j.whole)
		}
	}
	return floor
}

// tidy puts away what is finished, so that the judge's state follows what is undecided and not what is kept.
func (j *Judge) tidy() {
	if j.forgetAnswers(); j.now > earlierKept {
		clear(j.earlier)
	}
	j.retire()
	for _, r := range j.rules {
		j.forgetAmendments(r)
	}
	judged := j.judged()
	if len(j.coming) > 0 {
		judged = min(judged, j.coming[0].from)
	}
	recent := min(judged, j.newest) - clock.MostReach(int64(j.current.set.Epsilon))
	seating := slices.ContainsFunc(j.rules, func(r *rule) bool { return r.seating != nil })
	for id := range j.processes {
		p := &j.processes[id]
		if p.track != nil {
			p.track.Compact()
			p.away = slices.DeleteFunc(p.away, func(away event.Range) bool { return !seating && away.Hi < recent })
		}
	}
}
