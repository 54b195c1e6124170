// Package pairs is the kernel of rules whose predicates have two processes: neighbours, and the pairs of a group.
//
// Each member's mark moves by itself, so a silent member holds up only its own pairs. A visit judges one pair's window,
// and is the same for every rule. What differs is which pairs are visited: a graph goes by the edges of the members that
// moved, and a group by an index of its members' recent spells.
//
// Where pairs are many, one with nothing to report is quiet: it has no timeline, and its spans follow from how far its
// two members are published. A sweep publishes those of all the quiet pairs as one verdict.GroupClear.
package pairs

import (
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core/clock"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/join"
	"github.com/skewmon/skewmon/internal/judge/core/kernel"
	"github.com/skewmon/skewmon/internal/judge/core/timeline"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
)

// New returns the kernel of a rule over neighbours or pairs.
func New(base kernel.Roster) kernel.Kernel {
	r := &rule{Roster: base, epsilon: int64(base.Env.Rules.Epsilon), forgotten: column.Dawn}
	r.Rekey()
	if r.Over == rules.Pairs {
		return newGroup(r)
	}
	return newGraph(r)
}

// Rekey implements kernel.Keyed. Only the values of edges can change the classes, so a group's index never has old ones.
func (r *rule) Rekey() {
	r.keyer = join.NewKeyer(r.Rule)
	r.classReach, r.mostHits = r.keyer.Reach(), mostEvaluating/max(r.NewMatcher().Cost(), 1)
	r.equates = r.OnlyEquates() && !r.keyer.HasItems() && r.classReach == 0
}

// rule is what graphs and groups share.
type rule struct {
	kernel.Roster
	keyer      *join.Keyer
	classReach rules.Class
	epsilon    int64
	// equates says that only equal classes meet, and that no evaluation of such can fail.
	equates bool
	// mostHits is how many one visit may evaluate.
	mostHits int
	seats    []seat
	// forgotten is the label before which nothing is searched, since members of that time may have been released.
	forgotten int64
	// moved lists the members whose marks move in this step.
	moved []int32
	// steps only tells one from the next.
	steps int
	// heldBack lists those that sit it out, since one of their edges owes.
	heldBack []int32
	// solvent says that the last step left no edge in arrears.
	solvent bool

	// quiet says that a pair with nothing to report has no timeline.
	quiet bool
	// present counts the seats that are. crossings counts how often one has had more to publish since the last sweep,
	// of which the first was at crossedAt.
	present, crossings int
	crossedAt          time.Duration
	// lag is the reach that timelines are expected to stay behind their windows, if it is known. Quiet spans do the same.
	lag int64
	// sweeping says that this step ends with a sweep.
	sweeping bool
}

// seat is what a rule knows of a member besides its mark.
type seat struct {
	// published is how far its quiet pairs' spans have gone out, if the partner's have. The next sweep takes that to settled.
	published, settled int64
	// roles has all that its namings give it.
	roles rules.Role
	// present says that it has begun, and at its mark is neither away nor past its limit.
	present bool
}

// Admit implements kernel.Kernel.
func (r *rule) Admit(member kernel.Member) kernel.Seat {
	s := r.Roster.Admit(member)
	r.seats = put(r.seats, s.Member, seat{published: column.Dawn, settled: column.Dawn, roles: allRoles(member.Namings)})
	return s
}

// release frees a member's seat.
func (r *rule) release(m int32) {
	if r.seats[m].present {
		r.present--
	}
	r.Release(m)
	r.seats[m] = seat{published: column.Dawn, settled: column.Dawn}
}

// owns reports whether this judge has the pair of two members.
func (r *rule) owns(a, b int32) bool {
	return r.Env.Owns == nil || r.Env.Owns([]string{r.Members[a].Track.Name, r.Members[b].Track.Name})
}

// put sets a member's item of a list, which grows if the seat is new.
func put[T any](list []T, m int32, item T) []T {
	if int(m) == len(list) {
		return append(list, item)
	}
	list[m] = item
	return list
}

// start returns the label at which a member's own window begins.
func (r *rule) start(m int32) int64 { return max(r.Marks[m].Old, r.Marks[m].Begin) }

// window returns that of two members in this step.
func (r *rule) window(x, y int32) (from, to int64) {
	a, b := &r.Marks[x], &r.Marks[y]
	return max(min(a.Old, b.Old), a.Begin, b.Begin), min(a.New, b.New)
}

// takeBehind appends the members whose tracks may have grown. Each is behind again only if move leaves it so.
func (r *rule) takeBehind(list []int32) []int32 {
	for chunk, word := range r.Behind {
		if word == 0 {
			continue
		}
		list = slices.AppendSeq(list, r.Behind.In(int32(chunk)))
		r.Behind[chunk] = 0
	}
	return list
}

// settlePause reports whether a member has fallen silent at its mark, and if so lets its quiet pairs be published that far.
func (r *rule) settlePause(m int32) bool {
	pauses := r.PausesAt(m, r.Marks[m].New)
	if pauses {
		r.settle(m)
	}
	return pauses
}

// caughtUp reports whether a member has no window left.
func (r *rule) caughtUp(m int32) bool { return r.Watermark(m) <= r.start(m) }

// move sets a member's new mark, unless that is no further than its start. It reports whether the member is still behind.
func (r *rule) move(m int32, to int64) (more bool) {
	if to > r.start(m) {
		r.Marks[m].New, r.moved = to, append(r.moved, m)
		r.settle(m)
	}
	more = to < r.Watermark(m)
	if more {
		r.Behind.Add(m)
	}
	return more
}

// commitMarks ends a step.
func (r *rule) commitMarks() {
	for _, m := range r.moved {
		r.Marks[m].Old = r.Marks[m].New
	}
	r.moved = r.moved[:0]
	r.steps++
}

// pending returns the label from which a member has yet to be searched against its partners, or Dusk if that is over.
func (r *rule) pending(m int32) int64 {
	mark := &r.Marks[m]
	if absence := r.Members[m].Absent(); absence != nil && mark.Old >= awaitedUntil(absence) {
		return column.Dusk
	}
	if mark.Begin == column.Dusk {
		return column.Dawn
	}
	return r.start(m)
}

// viewOf sets v to a member's spells around a window.
func (r *rule) viewOf(reader *column.Reader, m int32, from, to int64, v *column.View) {
	reader.View(r.Members[m].Track, r.Members[m].Slot, from, to, v)
}

// reach is that of some clocks against others.
func (r *rule) reach(a, b *clock.Hull) int64 { return r.reachAt(new(clock.Meeting), a, b) }

// reachAt is reach, and sets their meeting.
func (r *rule) reachAt(m *clock.Meeting, a, b *clock.Hull) int64 {
	return max(m.Meet(a, b, r.epsilon).Reach(r.Env.Rules.Refute), clock.Blur(a, b, r.epsilon), 1)
}

// worker is one core's scratch memory for pairs.
type worker struct {
	*kernel.Worker
	court court

	a, b   column.View
	clocks clock.Meeting
	// owner is the member of the view a and of both indexes, and viewed the time for which that view serves.
	owner    int32
	viewed   event.Range
	index    join.Index
	keyIndex join.KeyIndex
	talk     join.Talk

	// findings are those of the current edge, and reach is that of its search, or 0 if there was none.
	findings []finding
	reach    int64

	// cut is the label at which that search stopped short, or Dusk. turn is as for a line.
	cut, turn int64

	// If they are trimmed, tail is the line's next, and ahead how far it must run for its matches past the marks.
	trimmed bool
	tail    tail
	ahead   int64

	// absorbs is as for find.
	absorbs      int64
	hits         []join.Hit
	skews        kernel.Skews
	gaps, ranges []event.Range
	fetcher
}

type finding = timeline.Finding[witness]

const nobody = -1

// workerOf returns a core's memory, at the start of a task.
func workerOf(shared *kernel.Worker) *worker {
	w := kernel.Scratch(shared, func(shared *kernel.Worker) *worker {
		w := &worker{Worker: shared}
		w.court.worker = w
		return w
	})
	w.owner = nobody
	return w
}
