package poll

import (
	"time"

	"github.com/skewmon/skewmon/internal/clock/socktime"
)

// reading is the wall clock, read between two readings of the steady one.
type reading struct {
	wall   int64
	steady [2]int64
}

func now() reading {
	before := socktime.Now()
	wall, after := socktime.Read()
	return reading{wall, [2]int64{before, after}}
}

// since takes the longer of the two clocks' counts, since the steady one stops while a machine sleeps.
func (r reading) since(earlier reading) time.Duration {
	return time.Duration(max(r.wall-earlier.wall, r.steady[1]-earlier.steady[0]))
}

// sample is one poll. Its state is a JSON object, or empty if the poll gave none.
type sample struct {
	began, ended reading
	state        string
}

// report says what a target's state is at one time. It becomes one event.
type report struct {
	at reading
	// state is empty if it is unknown. held says that it has been so since the report before.
	state      string
	held, last bool
}

// sampler turns one target's samples into reports.
type sampler struct {
	// reach is the most that two polls span unless the poller itself was held up. Past
	// it, their agreeing says less of the time between them than the user asked for.
	reach    time.Duration
	previous sample
	// open says that the previous sample's state has been reported.
	open bool
}

func (s *sampler) take(next sample) (reports []report) {
	previous, wasOpen := s.previous, s.open
	s.previous = next
	s.open = next.state != "" && next.state == previous.state && next.ended.since(previous.began) <= s.reach
	if !s.open {
		return []report{{at: next.began}}
	}
	if !wasOpen {
		reports = append(reports, report{at: previous.ended, state: next.state})
	}
	return append(reports, report{at: next.began, state: next.state, held: true})
}
