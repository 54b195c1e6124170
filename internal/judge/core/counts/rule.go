// Package counts is the kernel of rules that have one predicate for a whole group: `all`, counts and sums.
// A plain `all` rule is a count of every member.
//
// The main pass goes over time once, with one timeline whose name follows the members (group.go). In each window a
// sieve finds where the total may suffice (cut.go, sieve.go), and the timeline has those moments searched for a
// witness (court.go, search.go). The main pass goes on without a count's late member (pace.go), whose time is then
// judged by a late pass (late.go).
package counts

import (
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/kernel"
	"github.com/skewmon/skewmon/internal/model/event"
)

// rule is the kernel. A member's mark is the least of its watermark and the main pass's front.
type rule struct {
	kernel.Roster
	members []member
	// need is the total of a count or sum, and ranks has the places of the listed names.
	need  int64
	ranks map[string]int
	// lineups is in order, and has at least one.
	lineups []lineup

	main  *pass
	echo  echo
	scout scout
	// vanguard is how far the foremost members have come, and when that is next noted.
	vanguard sample
	// No member joined up to founded. begin is where spans start: once the listed members have begun, or earlier to end a violation.
	founded, begin int64
	trace          trace
	roll           roll
	// released is the label before which leavers have lost their seats.
	released int64
	// paused says that a member has fallen silent at the main pass's front.
	paused bool
	// haste is how long its next window may be, whatever the rule's pace.
	haste int64
	arrears
}

type member struct {
	// rank orders the names. It is its place among the listed ones when it joined.
	rank int
	// currentAt is when it would have reached its watermark, had it kept pace with time.
	watermark int64
	currentAt time.Duration
	// lacked covers the time in which the main pass of a plain `all` rule went on without it, since a change of the rules had taken it out.
	lacked event.Range
}

// New returns the kernel of an `all` rule, a count or a sum.
func New(base kernel.Roster) kernel.Kernel {
	r := &rule{Roster: base, need: base.Need(), released: column.Dawn}
	r.Amend(column.Dawn)
	r.main, r.scout.front = newPass(r.Name), kernel.Mark{Old: column.Dawn, New: column.Dawn}
	return r
}

func (r *rule) Admit(m kernel.Member) kernel.Seat {
	seat := r.Roster.Admit(m)
	r.members = grown(r.members, len(r.Members))
	r.members[seat.Member] = member{rank: r.rankOf(m.Track.Name), watermark: column.Dawn, currentAt: r.Env.Now()}
	for _, p := range r.passes() {
		p.members = grown(p.members, len(r.members))
		p.members[seat.Member] = standing{}
	}
	return seat
}

// grown returns a slice of at least n items.
func grown[T any](list []T, n int) []T { return append(list, make([]T, max(n-len(list), 0))...) }

func (r *rule) Plan(chunks []int32) (_ []int32, more bool) {
	front := &r.main.front
	r.noteVanguard()
	r.updateRoll(front.Old + rollSpan)
	goal := r.goal()
	if !r.trace.measured {
		r.trace = r.measure()
	}
	if front.Old == column.Dawn {
		r.start(goal)
	}
	if front.Old > column.Dawn && goal > front.Old {
		front.New = r.stride(r.main, min(goal, r.scout.limit(front.Old)))
		// The goal grows with the reach that this window finds, and no later step is due after a trace.
		more = front.New < goal || r.Finished
		r.updateRoll(front.New)
	}
	r.moveMarks()
	more = r.planScout() || more
	r.Waited = max(r.Waited, r.echo.label)
	r.paused = r.main.first != nil && slices.ContainsFunc(r.roll.seats, func(m int32) bool { return r.PausesAt(m, front.New) })
	return append(chunks, 0), r.planLate() || more
}

// start puts the main pass at the group's first event, if it may go beyond that.
func (r *rule) start(goal int64) {
	first, last := r.origin()
	if first < goal {
		r.main.start(first)
		r.founded, r.begin = r.founding(first), last
		if r.Since > column.Dawn {
			// The version before has had spans up to here.
			r.begin = first
		}
	}
}

// origin returns where the main pass would start now, and the last beginning of a listed member.
func (r *rule) origin() (first, last int64) {
	first, last = column.Dusk, column.Dawn
	// A rule over all has no witness before each listed member has begun, so that time may expire.
	needless := int64(column.Dawn)
	for m := range r.Everyone {
		first = min(first, r.Marks[m].Begin)
		member := &r.Members[m]
		if member.ListedSince() > column.Dawn {
			continue
		}
		if len(member.Away) > 0 && member.Away[0].Unlisted && member.Away[0].Lo <= r.Marks[m].Begin {
			// A change of the rules took it out before it began.
			needless, last = max(needless, member.Away[0].Lo), max(last, member.Away[0].Lo)
			continue
		}
		needless = max(needless, min(r.Marks[m].Begin, r.Env.Expired()))
		if r.begun(m) {
			last = max(last, r.Marks[m].Begin)
		}
	}
	if !r.Counts() {
		first = max(first, needless)
	}
	return first, last
}

func (r *rule) Run(shared *kernel.Worker, _ int32) {
	w := kernel.Scratch(shared, newWorker)
	before := r.spent(w)
	r.run(w, r.main, r.trace.limit)
	r.noteCost(r.spent(w) - before)
	if r.scout.front.Old < r.scout.front.New {
		r.runScout(w)
	}
	for _, p := range r.late {
		r.run(w, p, r.lateLimit(p))
	}
}

func (r *rule) Commit() {
	for _, m := range r.roll.seats {
		r.Marks[m].Old = r.Marks[m].New
	}
	for _, p := range r.passes() {
		if p.front.Old < p.front.New {
			p.commit(r.seats(p), r.mostReach())
		}
	}
	r.Owes = slices.ContainsFunc(r.passes(), func(p *pass) bool { return p.line.Yielded() })
	r.late = slices.DeleteFunc(r.late, func(p *pass) bool { return r.done(p) && !p.line.Waits() })
	r.release(min(r.oldest(), r.Env.Expired()) - r.mostReach())
}

// release frees the seats of those who left before a label, about once a moment. A leaver stays for as long
// as its history, since a member that is late may have met it.
func (r *rule) release(before int64) {
	if before < r.released+moment {
		return
	}
	r.released, r.lineups = before, r.lineupsFrom(before)
	r.record.expire(before)
	r.unsettled.expire(before)
	for m := range r.Everyone {
		if left, gone := r.left(m); gone && left < before && !r.named(m) {
			r.Release(m)
		}
	}
	r.roll.seats = slices.DeleteFunc(r.roll.seats, r.Vacant)
}

func (r *rule) passes() []*pass { return append([]*pass{r.main}, r.late...) }

func (r *rule) named(m int32) bool {
	return slices.ContainsFunc(r.passes(), func(p *pass) bool { return p.members[m].named })
}

// oldest is the least label at which a witness may yet be sought.
func (r *rule) oldest() int64 {
	oldest := r.unsearched(slices.Values(r.roll.seats))
	for _, p := range r.passes() {
		oldest = min(oldest, p.oldest())
	}
	return oldest
}
