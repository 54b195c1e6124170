package refclock

import (
	"sync"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
)

// A lone node's pause makes frames seem sooner. A stream's path may have slowed by any amount meanwhile, so
// nothing limits the pause that a frame hides if it is not on time. Its floor then counts only the time for which
// other frames have shown the node to run.

// onTimeWithin is how much a frame's trip may differ from the last one's, and still show that the node ran in between.
const onTimeWithin = int64(time.Millisecond)

// slowing follows one stream's trips, by the low ends of its ranges.
type slowing struct {
	// settled is the newest trip that hides no pause. slowed, unless it is zero, is the first other one since.
	settled, slowed sample
}

// follow takes in a frame's trip. If that took as long as the one before, it returns the readings between them.
func (s *slowing) follow(trip sample, floor int64, drift Drift) (ran event.Range, ok bool) {
	if s.slowed.at != 0 && floor >= s.slowed.at+floorLife {
		s.settled, s.slowed = s.slowed, sample{}
	}
	ran = event.Range{Lo: s.settled.at, Hi: trip.at}
	sooner, noise := trip.offset-s.settled.offset, onTimeWithin+drift.gain(ran.Width())
	if ok = abs(sooner) <= noise; ok {
		s.settled, s.slowed = trip, sample{}
	} else if s.slowed.at == 0 {
		s.slowed = trip
	}
	return ran, ok
}

// unbroken is the newest stretch of a lone node's readings in which frames on time have ruled out a pause.
type unbroken struct {
	mu sync.Mutex
	event.Range
}

func (u *unbroken) add(ran event.Range) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if ran.Lo > u.Hi {
		u.Range = ran
	} else if ran.Hi >= u.Lo {
		u.Lo, u.Hi = min(u.Lo, ran.Lo), max(u.Hi, ran.Hi)
	}
}

func (u *unbroken) newest() event.Range {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.Range
}

// hiddenPause returns how much of a floor rests on time in which a slower trip may hide a pause.
func (s *slowing) hiddenPause(v *View, floor Floor) int64 {
	if s.slowed.at == 0 || !v.lone() {
		return 0
	}
	reached := max(floor.Loose, s.settled.at)
	if ran := v.ran.newest(); ran.Lo <= s.settled.at {
		reached = max(reached, ran.Hi)
	}
	return max(floor.Tight-reached, 0)
}
