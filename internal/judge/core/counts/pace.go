package counts

import (
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/timeline"
	"github.com/skewmon/skewmon/internal/model/event"
)

// echo tells how far the foremost member had come one Patience ago.
type echo struct {
	label   int64
	samples []sample
}

type sample struct {
	at    time.Duration
	label int64
}

// sampleEvery bounds the samples. A wait may be longer than Patience by as much.
const sampleEvery = 50 * time.Millisecond

func (e *echo) note(now time.Duration, label int64) {
	for len(e.samples) > 0 && e.samples[0].at+timeline.Patience <= now {
		e.label, e.samples = e.samples[0].label, e.samples[1:]
	}
	last := len(e.samples) - 1
	switch {
	case label <= e.label || last >= 0 && label <= e.samples[last].label:
	case last >= 0 && e.samples[last].at/sampleEvery == now/sampleEvery:
		e.samples[last] = sample{now, label}
	default:
		e.samples = append(e.samples, sample{now, label})
	}
}

func (e *echo) newest() int64 {
	if len(e.samples) == 0 {
		return e.label
	}
	return e.samples[len(e.samples)-1].label
}

// observe takes in a member's watermark. A rise makes up for only as much time as it covers, so a member that is
// saved more slowly than it happens falls behind like a silent one. Far behind the rest, it must catch up quickly.
func (r *rule) observe(m int32) {
	const catchUp = 4
	member, watermark := &r.members[m], r.Watermark(m)
	if watermark > member.watermark {
		rise := watermark - member.watermark
		if watermark < r.vanguard.label-int64(timeline.Patience) {
			rise /= catchUp
		}
		member.currentAt += time.Duration(min(rise, int64(r.Env.Now()-member.currentAt)))
	}
	member.watermark = watermark
}

// noteVanguard notes, twice a second, how far enough members have come to violate a count, or else half of them.
// One clock that leaps must not leave all the others behind.
func (r *rule) noteVanguard() {
	now := r.Env.Now()
	if !r.Counts() || now < r.vanguard.at {
		return
	}
	var watermarks []int64
	for m := range r.Everyone {
		if r.Members[m].Absent() == nil {
			watermarks = append(watermarks, r.Watermark(m))
		}
	}
	r.vanguard = sample{now + time.Second/2, column.Dawn}
	if n := int64(len(watermarks)); n > 0 {
		slices.Sort(watermarks)
		r.vanguard.label = watermarks[n-min(max(r.need, 2), (n+1)/2)]
	}
}

// goal returns how far the main pass may go.
func (r *rule) goal() int64 {
	now, foremost, lastLeft, present := r.Env.Now(), r.roll.foremost, r.roll.lastLeft, r.roll.present
	for _, m := range r.roll.seats {
		r.observe(m)
		if left, gone := r.left(m); gone {
			lastLeft = max(lastLeft, left)
		} else if r.begun(m) {
			foremost, present = max(foremost, r.members[m].watermark, r.Passable(m)), present+1
		}
	}
	if lastLeft > column.Dawn {
		// The predicate must come to an end.
		foremost = max(foremost, lastLeft+r.linger(r.main.reach)+1)
	}
	if present == 0 && !r.main.vacant {
		// The last leaving came late, or the name of a large group has outlasted it.
		foremost = max(foremost, r.main.front.Old+1, r.main.keepsName+1)
	}
	foremost = max(foremost, r.main.front.Old)
	r.echo.note(now, foremost)
	goal := min(foremost, r.Until, r.Hold)
	for _, m := range r.roll.seats {
		goal = min(goal, max(r.allows(m, now), r.Passable(m)))
	}
	group := r.lineupAt(r.main.front.Old)
	if r.main.front.Old == column.Dawn {
		first, _ := r.origin()
		group = r.lineupAt(first)
	}
	if group.open && (group.size == 0 || present < group.size) && !r.Finished {
		// Nothing tells of a member that has yet to report.
		goal = min(goal, r.echo.label)
	}
	if group.open && r.Env.Owns != nil && !r.Finished {
		r.Ready, goal = goal, min(goal, r.Heard)
	}
	r.AtFront = goal > r.Front
	return min(goal, r.Front)
}

// allows returns how far the main pass may go for a member's sake. A count goes on without one that is late.
// So does a plain `all` rule if a change has taken that member out, as is done with one that is dead.
func (r *rule) allows(m int32, now time.Duration) int64 {
	member, front := &r.members[m], r.main.front.Old
	saved, stay := r.savedUpTo(m, front)
	switch _, gone := r.left(m); {
	case gone, saved == column.Dusk:
		return column.Dusk
	case front > column.Dawn && r.Marks[m].Begin > front+rollSpan && r.Members[m].ListedSince() == column.Dusk:
		// The next window ends before it joins.
		return column.Dusk
	case !r.Counts() && !r.Members[m].RenamedAt(stay.Hi):
		return saved
	case r.Finished, saved < front-int64(timeline.Patience):
		return column.Dusk
	case saved < front, now-member.currentAt >= timeline.Patience:
		// Until it is far behind, each of the others' labels waits for it. They may all have been silent, and it may be back next.
		return max(saved, r.echo.label)
	}
	return saved
}

// savedUpTo returns the label up to which nothing more of a member can come, in its first stay that lasts beyond a given label
// and its watermark, and that stay. It returns Dusk if there is none.
func (r *rule) savedUpTo(m int32, front int64) (int64, event.Range) {
	watermark := r.members[m].watermark
	for stay := range r.stays(m) {
		if stay.Hi > max(front, watermark, stay.Lo) {
			return max(watermark, stay.Lo), stay
		}
	}
	return column.Dusk, event.Range{}
}
