package kernel

import (
	"iter"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core/clock"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/timeline"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// Slice is how far a mark may move in one step, whatever lies there. Longer moves are cut by the number of events.
const Slice = int64(64 * time.Millisecond)

// Allowance is the work that one visit of a predicate may do at the full pace, in estimated nanoseconds.
const Allowance = int64(10 * time.Millisecond)

// Roster is the members of one version of a rule, and how far each is judged.
type Roster struct {
	*rules.Rule
	timeline.Terms
	Env *Env
	// Index is the rule's among those that classify states.
	Index   int
	Members []Member
	Marks   []Mark
	// Behind has the members whose watermarks may be past their marks.
	Behind Set
	// Passed has those that have ended, and are no longer waited for. What begins just after their ends is then searched.
	Passed Set
	// No watermark counts beyond Hold, while a change of rules is taken up. Those of the Held members count up to Since,
	// and the front of a rule over all stops at Front, while the version before is still publishing.
	Hold, Front int64
	Held        Set
	// AtFront says that such a rule could go further.
	AtFront bool
	// Where judges share the rules, one over all of a pattern is Ready to go to a label, and stops at Heard: see core.Term.
	Ready, Heard int64
	// Pace is the longest window, if it is less than Slice. That keeps the steps of a costly rule short.
	Pace int64
	// BusyUntil is the end of the newest time that has had very many violations, or Dawn.
	BusyUntil int64
	// Owes says that the last step left work which the marks do not show.
	Owes bool
	// free lists the seats that were released, and Released the processes that had them, until the judge has seen that.
	free     []int32
	Released []int32
}

// Member is a seat, and the process that has it.
type Member struct {
	Track   *column.Track
	Process int32
	// Slot is the rule's place among the track's.
	Slot int
	// Since is the label before which the seat has nothing to do with the track, or Dawn.
	Since int64
	// Namings is in order, and has at least one.
	Namings []Naming
	// Away lists the times for which the process was no member, oldest first. Follow keeps it.
	Away []Absence
}

// Absence is a half-open range of labels. Hi is Dusk while it lasts.
type Absence struct {
	Lo, Hi int64
	// Unlisted says that a change of rules took the process out, so its track goes on. Otherwise that has a gap.
	Unlisted bool
	// Dropped, unless it is 0, is the date of a change that took the process out after it had left. Its track may go on from there.
	Dropped int64
}

// Mark is a member's window in the current step. Between steps, old equals new.
type Mark struct {
	Old, New int64
	// Its predicates' spans run from begin, and stop at limit.
	Begin, Limit int64
}

// Base returns the roster itself, for the kernel that embeds it.
func (r *Roster) Base() *Roster { return r }

// Watermark returns a member's, as far as this version of the rule may judge it, and notes its beginning.
func (r *Roster) Watermark(m int32) int64 {
	member := &r.Members[m]
	if member.Process == nobody {
		return column.Dawn
	}
	if r.Marks[m].Begin == column.Dusk {
		r.Marks[m].Begin = max(member.Track.Begin, member.Since, r.Env.Expired())
	}
	watermark := min(r.Env.Watermark(member.Process), r.Until, r.Hold)
	if r.Held.Has(m) {
		return min(watermark, r.Since)
	}
	return watermark
}

// PausesAt reports whether a member has fallen silent at a label.
func (r *Roster) PausesAt(m int32, label int64) bool {
	process := r.Members[m].Process
	return process != nobody && r.Env.Paused(process) && r.Env.Watermark(process) == label
}

// Via returns the name of the rule's late verdicts of some cause, such as a member.
func (r *Roster) Via(cause string) string { return r.Terms.Via(r.Name, cause) }

// Stride returns how far a window may run towards a label, given the members whose pages it reads.
func (r *Roster) Stride(from, to int64, reads iter.Seq[int32]) int64 {
	if r.Pace < Slice && from > column.Dawn {
		return min(to, from+r.Pace)
	}
	least := from + Slice
	if to > least {
		for m := range reads {
			to = min(to, max(least, r.Env.Reader().Horizon(r.Members[m].Track, from)))
		}
	}
	return to
}

// Everyone yields each seat that is taken.
func (r *Roster) Everyone(yield func(int32) bool) {
	for m := range int32(len(r.Members)) {
		if !r.Vacant(m) && !yield(m) {
			return
		}
	}
}

// Commit ends a step.
func (r *Roster) Commit() {
	for m := range r.Marks {
		r.Marks[m].Old = r.Marks[m].New
	}
}

// NewPredicate returns one of the rule.
func (r *Roster) NewPredicate(processes []string) *verdict.Predicate {
	return timeline.Named(r.Name, processes, r.Env.Rules.Epsilon)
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
		reach = max(reach, clock.Reach(&hull, &hull, w.Trial.Epsilon, w.Trial.Refute))
		if from-reach > covered || covered == column.Dawn {
			return hull, reach
		}
	}
}
