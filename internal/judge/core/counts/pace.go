package counts

import (
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/timeline"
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
	if len(r.Patterns) > 0 && (r.Size == 0 || present < r.Size) && !r.Finished {
		// Nothing tells of a member that has yet to report.
		goal = min(goal, r.echo.label)
	}
	if len(r.Patterns) > 0 && r.Env.Owns != nil && !r.Finished {
		r.Ready, goal = goal, min(goal, r.Heard)
	}
	r.AtFront = goal > r.Front
	return min(goal, r.Front)
}

// allows returns how far the main pass may go for a member's sake. A count goes on without one that is late.
func (r *rule) allows(m int32, now time.Duration) int64 {
	member, front := &r.members[m], r.main.front.Old
	_, gone := r.left(m)
	switch {
	case gone, member.rank == unlisted && !r.begun(m):
		return column.Dusk
	case member.rank == unlisted && front > column.Dawn && r.Marks[m].Begin > front+rollSpan:
		// The next window ends before it joins.
		return column.Dusk
	case !r.Counts():
		return member.watermark
	case r.Finished, member.watermark < front-int64(timeline.Patience):
		return column.Dusk
	case member.watermark < front, now-member.currentAt >= timeline.Patience:
		// Until it is far behind, each of the others' labels waits for it. They may all have been silent, and it may be back next.
		return max(member.watermark, r.echo.label)
	}
	return member.watermark
}
