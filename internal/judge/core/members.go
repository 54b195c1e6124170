package core

import (
	"iter"
	"slices"
	"sort"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core/clock"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/kernel"
	"github.com/skewmon/skewmon/internal/judge/core/timeline"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
)

type process struct {
	// track is nil if the process is forgotten.
	track *column.Track
	seats []seat
	// left is the label at which it left the groups that name it by a pattern, or Dusk.
	// away has its earlier absences, for as long as a new rule may begin before their ends.
	left int64
	away []event.Range
	// sealedTo is the end of the newest gap that Seal or Leave has made, and final the watermark at the end of a trace.
	sealedTo, final int64
	// movedAt is when it was last heard of.
	movedAt time.Duration
	// first and last are its frames among those being added, which have so many events.
	first, last int32
	events      int
}

// seat is a process's place in one version of a rule.
type seat struct {
	rule *rule
	// member is its index in the rule's roster, or released. slot is the rule's among those of the track.
	member, slot int32
}

// released marks the seat of a process that left and has been judged. It gets another if it returns.
const released = -1

// move is a process's leaving, or else its beginning or return.
type move struct {
	process int32
	label   int64
	returns bool
	// history says that it left with an event of one.
	history bool
}

// ending is a process that has left at a label, and is waited for until it is due.
type ending struct {
	process int32
	left    int64
	due     time.Duration
}

// idOf returns a process's index, and seats a new one in its groups.
func (j *Judge) idOf(name string) int32 {
	id, known := j.ids[name]
	if known {
		return id
	}
	last := len(j.forgotten) - 1
	if last >= 0 {
		id, j.forgotten = j.forgotten[last], j.forgotten[:last]
	} else {
		id, j.processes, j.watermarks = int32(len(j.processes)), append(j.processes, process{}), append(j.watermarks, column.Dawn)
	}
	j.changes = append(j.changes, slices.Repeat([]int64{column.Dawn}, len(j.processes)-len(j.changes))...)
	j.ids[name], j.processes[id] = id, j.newProcess(name)
	for _, r := range j.rules {
		// A rule that runs has seated all whom it lists.
		if !r.runs() && inGroup(r.Rule, name) {
			j.seat(id, r, []kernel.Naming{kernel.NamingIn(r.Rule, name, column.Dawn)})
		} else if namings := r.patterns.namings(name, column.Dawn); len(namings) > 0 {
			j.seat(id, r, namings)
		}
	}
	return id
}

func (j *Judge) newProcess(name string) process {
	return process{track: j.store.NewTrack(name, nil), left: column.Dusk, sealedTo: column.Dawn, final: column.Dusk, movedAt: j.now}
}

// moves yields the labels at which it has left and returned, for the absences that last beyond a given one, and whether it runs from each.
func (p *process) moves(after int64) iter.Seq2[int64, bool] {
	return func(yield func(int64, bool) bool) {
		for _, away := range p.away {
			if away.Hi > after && (!yield(away.Lo, false) || !yield(away.Hi, true)) {
				return
			}
		}
		if p.left < column.Dusk {
			yield(p.left, false)
		}
	}
}

// seat makes a process a member of a rule, from its first naming on.
func (j *Judge) seat(id int32, r *rule, namings []kernel.Naming) *seat {
	p := &j.processes[id]
	p.seats = append(p.seats, seat{r, released, int32(p.track.Classify(r.Index, j.workers[0].Reader))})
	s, since := &p.seats[len(p.seats)-1], max(namings[0].From, r.begins)
	// What ended just before may still overlap what begins.
	if namings[0].Listed || p.left >= since-clock.MostReach(int64(r.version.set.Epsilon)) {
		j.admit(id, s, since, namings)
	}
	return s
}

// admit gives a process a place in a rule's roster, from a label on.
func (j *Judge) admit(id int32, s *seat, since int64, namings []kernel.Naming) {
	p, r := &j.processes[id], s.rule
	since = max(since, r.begins, namings[0].From)
	s.member = r.kernel.Admit(kernel.Member{Track: p.track, Process: id, Slot: int(s.slot), Since: since, Namings: namings}).Member
	r.Marks[s.member].Limit = min(r.Until, p.final)
	r.wakeMember(s.member, p.passed())
	if r.follows && r.Over != rules.All {
		r.Held.Add(s.member)
	}
	member := &r.Members[s.member]
	member.Follow(since, true)
	for label, runs := range p.moves(since) {
		member.Follow(label, runs)
	}
}

// listedAfter reports whether the rule spells out the process's name at any time from a label on.
func (s seat) listedAfter(label int64) bool {
	return s.member != released && s.rule.Members[s.member].ListedAfter(label)
}

// leavesAt reports whether the process is a member only by a pattern at a label, and so leaves if it ends there.
func (s seat) leavesAt(label int64) bool {
	return s.member == released || !s.rule.Members[s.member].NamingAt(label).Listed
}

// unseat has a process forget a rule.
func (p *process) unseat(r *rule) {
	s := p.seatIn(r)
	if s != nil {
		p.track.Unclassify(int(s.slot))
		p.seats = slices.DeleteFunc(p.seats, func(s seat) bool { return s.rule == r })
	}
}

// takeReleased notes the seats that a rule's kernel has freed. Only a pattern's member can have its own back.
func (j *Judge) takeReleased(r *rule) {
	for _, id := range r.Released {
		p := &j.processes[id]
		p.seatIn(r).member = released
		if !r.patterns.match(p.track.Name) {
			p.unseat(r)
		}
	}
	r.Released = r.Released[:0]
}

func (p *process) limitMarks() {
	for _, s := range p.seats {
		if s.member != released {
			s.rule.Marks[s.member].Limit = min(p.final, s.rule.Until)
		}
	}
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
	j.newest = max(j.newest, j.watermarks[id])
	j.processes[id].movedAt = j.now
	j.paused.Remove(id)
	j.processes[id].wake()
}

// wake has its rules look at it.
func (p *process) wake() {
	passed := p.passed()
	for _, s := range p.seats {
		if s.member != released {
			s.rule.wakeMember(s.member, passed)
		}
	}
}

func (r *rule) wakeMember(m int32, passed bool) {
	if r.Behind.Add(m); passed {
		r.Passed.Add(m)
	} else {
		r.Passed.Remove(m)
	}
}

// passed reports whether it has ended, and is no longer waited for.
func (p *process) passed() bool {
	return p.left < column.Dusk && p.track.Watermark() >= p.left+kernel.Passing
}

// apply tells a process's rules of its beginning, leaving or return.
func (j *Judge) apply(m move) {
	p := &j.processes[m.process]
	for i := range p.seats {
		switch s := &p.seats[i]; {
		case s.member != released:
			s.rule.Members[s.member].Follow(m.label, m.returns)
		case m.returns:
			if namings := s.rule.patterns.namings(p.track.Name, m.label); len(namings) > 0 {
				j.admit(m.process, s, m.label, namings)
			}
		}
	}
}

// noteEnd begins the wait for a process that has just ended. If it returns in time, no verdict is late or raised.
// The wait is brief for a listed member of a history: its return would be in the next request, and the time is a gap in any case.
func (j *Judge) noteEnd(id int32, history bool) {
	p := &j.processes[id]
	e := ending{id, p.left, j.now + timeline.Patience}
	if slices.ContainsFunc(p.seats, func(s seat) bool { return s.leavesAt(p.left) }) {
		j.seal(id, p.left+1)
	} else if len(p.seats) > 0 && history {
		e.due = j.now + listedReturn
	}
	j.ended = slices.Insert(j.ended, j.endsBy(e.due), e)
}

// listedReturn is that brief wait.
const listedReturn = time.Second

// endsBy counts the endings that are due by a time.
func (j *Judge) endsBy(due time.Duration) int {
	return sort.Search(len(j.ended), func(i int) bool { return j.ended[i].due > due })
}

// endsWithin is how long it is until the listed members that are within that wait of being passed have been.
func (j *Judge) endsWithin() time.Duration {
	for _, e := range slices.Backward(j.ended[:j.endsBy(j.now+listedReturn)]) {
		if p := &j.processes[e.process]; len(p.seats) > 0 && p.left == e.left && j.watermarks[e.process] == p.left {
			return e.due - j.now
		}
	}
	return 0
}

// AwaitsReturn reports whether a rule has yet to search just past a member's last event. It takes time for each edge.
func (j *Judge) AwaitsReturn() bool {
	awaits := slices.ContainsFunc(j.ended, func(e ending) bool { return len(j.processes[e.process].seats) > 0 && j.awaits(e) })
	// The wait may be over while the search is not.
	for _, r := range j.rules {
		r.pending(column.Dusk, func(m int32, label int64) {
			member := &r.Members[m]
			awaits = awaits || member.Track.Ended() && label < min(r.Waited, j.watermarks[member.Process])
		})
	}
	return awaits
}

func (j *Judge) awaits(e ending) bool {
	p := &j.processes[e.process]
	return p.left == e.left && !p.passed()
}

// passEnds stops waiting for the processes that ended and have not returned, since what begins just after an end must not wait for ever.
func (j *Judge) passEnds() {
	for ; len(j.ended) > 0 && j.ended[0].due <= j.now; j.ended = j.ended[1:] {
		e := j.ended[0]
		if !j.awaits(e) {
			continue
		}
		p, overlap := &j.processes[e.process], e.left+kernel.Overlap(j.current.set.Epsilon)
		j.seal(e.process, e.left+kernel.Passing)
		for _, s := range p.seats {
			s.rule.Waited = max(s.rule.Waited, overlap)
		}
		for _, v := range j.versions() {
			// A version can judge only those that have reached it. A return from before then is refused.
			if e.left <= v.from && v.from < overlap {
				j.Seal(p.track.Name, v.from+kernel.Passing)
			}
		}
	}
}

// Seal ends a process's incarnation at its newest event, and makes the time from there to a label a gap.
func (j *Judge) Seal(name string, until int64) {
	if id, known := j.ids[name]; known {
		j.seal(id, until)
		j.processes[id].sealedTo = j.watermarks[id]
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
	j.Seal(name, until)
	p := &j.processes[id]
	if p.left == column.Dusk {
		p.left = j.watermarks[id]
		j.apply(move{process: id, label: p.left})
		j.noteEnd(id, false)
	}
}

// Suspect gives an incarnation's clock the doubt that it had before its first frame here, as in an export or at a handover.
func (j *Judge) Suspect(stream event.Stream, doubt *event.Doubt) {
	j.processes[j.idOf(stream.Process)].track.Suspect(stream.Incarnation, doubt)
}
