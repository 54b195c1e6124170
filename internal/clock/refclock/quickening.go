package refclock

import (
	"sync/atomic"

	"github.com/skewmon/skewmon/internal/model/event"
)

// quickening says that frames came sooner than usual, by so much in all. The last of them arrived at the given reading.
// The node may have paused by as much instead, which no probe shows if it has no other reference.
type quickening struct{ by, at int64 }

// concerns reports whether a floor may rest on a reading from before it.
func (q quickening) concerns(floor int64) bool { return q.by != 0 && floor < q.at+floorLife }

// quickenings holds a stream's in two sums. Only the newer grows, so the older passes even if every frame adds one.
type quickenings struct{ older, newer quickening }

// add takes in that of a frame with the given floor.
func (q *quickenings) add(next quickening, floor int64) {
	for range 2 {
		if !q.older.concerns(floor) {
			q.older, q.newer = q.newer, quickening{}
		}
	}
	q.newer = quickening{q.newer.by + next.by, next.at}
}

// since returns how long the node may have paused after a floor was read.
func (q *quickenings) since(floor int64) (sum int64) {
	for _, part := range [...]quickening{q.older, q.newer} {
		if part.concerns(floor) {
			sum += part.by
		}
	}
	return sum
}

// shownPauses holds the longest that a lone node may have paused, by frames that came sooner than any path allows.
// They concern every stream, since another's path may have slowed by as much.
type shownPauses struct{ list atomic.Pointer[pastHighs] }

func (s *shownPauses) add(pause pastHigh) {
	for {
		var next pastHighs
		old := s.list.Load()
		if old != nil {
			next = *old
			pause.until = max(pause.until, next[len(next)-1].until)
		}
		if next = next.with(pause); s.list.CompareAndSwap(old, &next) {
			return
		}
	}
}

// testimony is what one stream has said of a lone node's pauses.
type testimony struct {
	// open is the readings between which it showed a pause, until other frames bear on that.
	open event.Range
	// refuted says that another stream's frames came on time across such a pause. This one's clocks are then
	// at fault, and must not go on blurring everyone's bounds.
	refuted bool
}

// credits takes in that the stream shows a pause between two readings, and reports whether that counts for others.
func (t *testimony) credits(between, ran event.Range) bool {
	if t.open.Hi <= ran.Hi {
		t.refuted = t.open.Hi != 0 && ran.Lo <= t.open.Lo
		t.open = between
	}
	return !t.refuted
}

// shownPause returns the longest pause that any stream has shown since a floor was read.
func (v *View) shownPause(floor int64) int64 {
	if list := v.shown.list.Load(); list != nil && v.lone() {
		for _, pause := range *list {
			if (quickening{pause.hi, pause.until}).concerns(floor) {
				return pause.hi
			}
		}
	}
	return 0
}
