package kernel

import (
	"iter"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core/clock"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// Slice is how far a mark may move in one step, whatever lies there. Longer moves are cut by the number of events.
const Slice = int64(64 * time.Millisecond)

// Roster is a rule's members, and how far each is judged.
type Roster struct {
	*rules.Rule
	Env *Env
	// Index is the rule's among those that classify states.
	Index   int
	Members []Member
	Marks   []Mark
	// Behind has the members whose watermarks may be past their marks.
	Behind Set
}

// Member is a process of a rule.
type Member struct {
	Track   *column.Track
	process int32
	// Slot is the rule's place among the track's.
	Slot int
	// movedAt is when its watermark last rose, and seen what that was. Only rules with a front keep them.
	movedAt time.Duration
	seen    int64
}

// Mark is a member's window in the current step. Between steps, old equals new.
type Mark struct {
	Old, New int64
	// Its predicates' spans run from begin, and stop at limit.
	Begin, Limit int64
}

// Admit adds a member.
func (r *Roster) Admit(process int32, t *column.Track, slot int) Seat {
	r.Members = append(r.Members, Member{Track: t, process: process, Slot: slot, movedAt: r.Env.Now(), seen: column.Dawn})
	r.Marks = append(r.Marks, Mark{Old: column.Dawn, New: column.Dawn, Begin: column.Dusk, Limit: column.Dusk})
	return Seat{r, int32(len(r.Members) - 1)}
}

// Watermark returns a member's, and notes its beginning.
func (r *Roster) Watermark(m int32) int64 {
	if r.Marks[m].Begin == column.Dusk {
		r.Marks[m].Begin = r.Members[m].Track.Begin
	}
	return r.Env.Watermark(r.Members[m].process)
}

// Stride returns how far a window may run towards a label, given the members whose pages it reads.
func (r *Roster) Stride(from, to int64, reads iter.Seq[int32]) int64 {
	if least := from + Slice; to > least {
		for m := range reads {
			to = min(to, max(least, r.Members[m].Track.Horizon(from)))
		}
	}
	return to
}

// Everyone yields each member's index.
func (r *Roster) Everyone(yield func(int32) bool) {
	for m := range int32(len(r.Members)) {
		if !yield(m) {
			return
		}
	}
}

// MoveFront plans a step of a rule whose members move together. The front waits for each member until that has
// been silent for some time. It then goes on, and the member has a debt: windows of its own behind the front.
func (r *Roster) MoveFront(front *Mark, patience time.Duration) (more bool) {
	to, earliest, waited := int64(column.Dusk), int64(column.Dusk), false
	for m := range r.Everyone {
		watermark, member := r.Watermark(m), &r.Members[m]
		if watermark != member.seen {
			member.seen, member.movedAt = watermark, r.Env.Now()
		}
		earliest = min(earliest, r.Marks[m].Begin)
		if watermark >= front.Old && (r.Env.Now()-member.movedAt < patience || watermark == column.Dusk) {
			to, waited = min(to, watermark), true
		}
	}
	if !waited {
		// All are silent, so what they have saved waits for nobody.
		to = front.Old
		for m := range r.Everyone {
			to = max(to, r.Members[m].seen)
		}
	}
	if to > earliest {
		front.New = r.Stride(max(front.Old, earliest), to, r.Everyone)
		more = front.New < to
	}
	for m := range r.Everyone {
		mark, most := &r.Marks[m], min(r.Members[m].seen, front.New)
		if mark.New = most; max(mark.Old, mark.Begin) < front.Old {
			mark.New = r.Stride(max(mark.Old, mark.Begin), most, r.Everyone)
		}
		more = more || mark.New < most
	}
	return more
}

// Commit ends a step.
func (r *Roster) Commit() {
	for m := range r.Marks {
		r.Marks[m].Old = r.Marks[m].New
	}
}

// NewPredicate numbers one. Only the judge's own goroutine may call it.
func (r *Roster) NewPredicate(processes []string) *verdict.Predicate {
	return &verdict.Predicate{ID: r.Env.NewID(), Rule: r.Name, Processes: processes, Epsilon: r.Env.Rules.Epsilon}
}

// ViewAll gives some members views of a window, and returns the hull of their clocks and its reach.
func (r *Roster) ViewAll(w *Worker, members []int32, views []column.View, from, to int64) (hull clock.Hull, reach int64) {
	for reach = 1; ; {
		covered := int64(column.Dawn)
		for _, m := range members {
			w.Reader.View(r.Members[m].Track, r.Members[m].Slot, from-reach, to, &views[m])
			hull.Include(views[m].Hull)
			covered = max(covered, views[m].From)
		}
		if reach = max(reach, clock.Reach(&hull, &hull, w.Trial.Epsilon, w.Trial.Refute)); from-reach > covered || covered == column.Dawn {
			return hull, reach
		}
	}
}
