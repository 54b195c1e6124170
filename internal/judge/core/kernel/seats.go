package kernel

import (
	"time"

	"github.com/skewmon/skewmon/internal/judge/core/column"
)

// nobody is the process of a vacant seat.
const nobody = -1

// vacancy is the track of every vacant seat. It never begins.
var vacancy = &column.Track{Begin: column.Dusk}

func vacantSeat() (Member, Mark) {
	return Member{Track: vacancy, Process: nobody, Since: column.Dawn, Namings: unnamed},
		Mark{Old: column.Dawn, New: column.Dawn, Begin: column.Dusk, Limit: column.Dusk}
}

// Admit seats a member, where one was last released if there is such a seat.
func (r *Roster) Admit(member Member) Seat {
	_, mark := vacantSeat()
	mark.Limit = r.Until
	last := len(r.free) - 1
	if last < 0 {
		r.Members, r.Marks = append(r.Members, member), append(r.Marks, mark)
		return Seat{r, int32(len(r.Members) - 1)}
	}
	m := r.free[last]
	r.Members[m], r.Marks[m], r.free = member, mark, r.free[:last]
	return Seat{r, m}
}

// Release frees the seat of a member that has left, and of which nothing remains to be judged. It is for Commit.
// If the process returns it is admitted anew, from then on.
func (r *Roster) Release(m int32) {
	r.free, r.Released = append(r.free, m), append(r.Released, r.Members[m].Process)
	r.Members[m], r.Marks[m] = vacantSeat()
	r.Behind.Remove(m)
	r.Held.Remove(m)
	r.Passed.Remove(m)
}

// Vacant reports whether a seat is free.
func (r *Roster) Vacant(m int32) bool { return r.Members[m].Process == nobody }

// Absent returns the absence that lasts, or nil.
func (m *Member) Absent() *Absence {
	last := len(m.Away) - 1
	if last < 0 || m.Away[last].Hi < column.Dusk {
		return nil
	}
	return &m.Away[last]
}

// PresentFrom returns the first label, from a given one on, at which it is a member.
func (m *Member) PresentFrom(label int64) int64 {
	label = max(label, m.Since)
	for _, away := range m.Away {
		if away.Lo <= label && label < away.Hi {
			label = away.Hi
		}
	}
	return label
}

// Passing is how far past its end a process's watermark moves once it has been waited for, so that its rules look at it again.
const Passing = 2

// Overlap is how long after an end a state may begin and still match the last one, unless bounds are wide.
func Overlap(epsilon time.Duration) int64 { return 4 * int64(epsilon) }

// Passable returns how far a member that is Passed lets its predicates go, or Dawn for any other.
func (r *Roster) Passable(m int32) int64 {
	if !r.Passed.Has(m) {
		return column.Dawn
	}
	return r.Members[m].Track.Reached() + Overlap(r.Env.Rules.Epsilon)
}

// Rest returns the label of a member's last event, if a window ends in the time after that which is only searched for
// overlaps with its last state. Otherwise it returns Dusk.
func (r *Roster) Rest(m int32, to int64) int64 {
	member := &r.Members[m]
	t := member.Track
	if t.Ended() && t.Reached() < to && max(to, t.Watermark())-t.Reached() <= Overlap(r.Env.Rules.Epsilon) && member.Absent() == nil {
		return t.Reached()
	}
	return column.Dusk
}

// Leave begins an absence, unless one lasts.
func (m *Member) Leave(at int64, unlisted bool) {
	if m.Absent() == nil {
		m.Away = append(m.Away, Absence{Lo: at, Hi: column.Dusk, Unlisted: unlisted})
	}
}

// Return ends an absence, if one lasts.
func (m *Member) Return(at int64) {
	absence := m.Absent()
	if absence != nil {
		absence.Hi = max(at, absence.Lo, m.Since)
	}
}
