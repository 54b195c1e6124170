package core

import (
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/timeline"
)

type process struct {
	track *column.Track
	seats []seat
	// left is the label at which it left the groups that name it by a pattern, or Dusk.
	left int64
	// first and last are its frames among those being added.
	first, last int32
}

// seat is a process's place in one version of a rule.
type seat struct {
	rule *rule
	// member is its index in the rule's roster, or released. slot is the rule's among those of the track.
	member, slot int32
}

// released marks the seat of a process that left and has been judged. It gets another if it returns.
const released = -1

// move is a process's leaving or return.
type move struct {
	process int32
	label   int64
	returns bool
}

// ending is a process whose last event is saved, and whose watermark has yet to pass what that event may overlap.
type ending struct {
	process int32
	// label is the watermark at its end.
	label int64
	due   time.Duration
}

// idOf returns a process's index, and seats a new one in its rules.
func (j *Judge) idOf(name string) int32 {
	id, known := j.ids[name]
	if known {
		return id
	}
	var in []int
	for i, r := range j.rules {
		if r.inGraph[name] || r.Includes(name) && r.inGraph == nil {
			in = append(in, i)
		}
	}
	id = int32(len(j.processes))
	p := process{track: j.store.NewTrack(name, in), left: column.Dusk}
	for slot, i := range in {
		p.seats = append(p.seats, seat{j.rules[i], released, int32(slot)})
	}
	j.ids[name], j.processes, j.watermarks = id, append(j.processes, p), append(j.watermarks, column.Dawn)
	for i := 0; !j.restoring && i < len(p.seats); i++ {
		j.admit(id, &p.seats[i], column.Dawn)
	}
	return id
}

// admit gives a process a seat, from a label on.
func (j *Judge) admit(id int32, s *seat, since int64) {
	s.member = s.rule.kernel.Admit(id, j.processes[id].track, int(s.slot)).Member
	s.rule.Members[s.member].Since = since
	s.rule.Behind.Add(s.member)
}

func (p *process) seatIn(r *rule) *seat {
	i := slices.IndexFunc(p.seats, func(s seat) bool { return s.rule == r })
	if i < 0 {
		return nil
	}
	return &p.seats[i]
}

// moved tells a process's rules that its watermark may have risen.
func (j *Judge) moved(id int32) {
	for _, s := range j.processes[id].seats {
		if s.member != released {
			s.rule.Behind.Add(s.member)
		}
	}
}

// apply tells the rules that name a process by a pattern of its leaving or return.
func (j *Judge) apply(m move) {
	p := &j.processes[m.process]
	for i := range p.seats {
		s := &p.seats[i]
		switch {
		case !s.rule.byPattern(p.track.Name):
		case s.member == released && m.returns:
			j.admit(m.process, s, m.label)
		case s.member == released:
		case m.returns:
			s.rule.Members[s.member].Return(m.label, false)
		default:
			s.rule.Members[s.member].Leave(m.label, false)
		}
	}
}

// noteEnd lets the watermark of a process that has just ended pass that moment. It may return, so the rest must wait.
func (j *Judge) noteEnd(id int32) {
	p := &j.processes[id]
	if slices.ContainsFunc(p.seats, func(s seat) bool { return s.rule.byPattern(p.track.Name) }) {
		j.seal(id, p.left+1)
	}
	j.ended = append(j.ended, ending{id, j.watermarks[id], j.now + timeline.Patience})
}

// passEnds moves on the watermarks of the processes that ended and have not returned, since what begins just after an end must not wait for ever.
func (j *Judge) passEnds() {
	for ; len(j.ended) > 0 && j.ended[0].due <= j.now; j.ended = j.ended[1:] {
		e := j.ended[0]
		if j.watermarks[e.process] == e.label && j.processes[e.process].track.Ended() {
			j.seal(e.process, e.label+4*int64(j.config.Rules.Epsilon))
		}
	}
}

// Seal ends a process's incarnation at its newest event, and makes the time from there to a label a gap.
func (j *Judge) Seal(name string, until int64) {
	if id, known := j.ids[name]; known {
		j.seal(id, until)
	}
}

func (j *Judge) seal(id int32, until int64) {
	t := j.processes[id].track
	t.Seal(until, j.workers[0].Reader)
	j.watermarks[id] = t.Watermark()
	j.moved(id)
}

// Leave is Seal, after which the process is no member of the groups that name it by a pattern, until it returns.
func (j *Judge) Leave(name string, until int64) {
	id, known := j.ids[name]
	if !known || j.watermarks[id] == column.Dawn {
		return
	}
	j.seal(id, until)
	if p := &j.processes[id]; p.left == column.Dusk {
		p.left = j.watermarks[id]
		j.apply(move{id, p.left, false})
		j.noteEnd(id)
	}
}
