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
	outcome      outcome
}

// outcome is how a poll's request ended.
type outcome uint8

const (
	answered outcome = iota
	// failed is an end with no answer before the timeout, as of a refused connection.
	failed
	timedOut
)

// report says what a target's state is at one time. It becomes one event.
type report struct {
	at reading
	// state is empty if it is unknown. held says that it has been so since the report before.
	state      string
	held, last bool
}

// glimpseEvery spaces the instants at which slow targets' states are reported. All targets use the same ones, so that their states can meet.
const glimpseEvery = int64(time.Second)

// sampler turns one target's samples into reports.
type sampler struct {
	// reach is the longest that a target may go unwatched. Past it, the agreeing
	// of two polls says less of the time between them than the user asked for.
	reach, timeout time.Duration
	previous       sample
	// agreed says that the previous sample did with the one before, and open that its state has been reported as lasting.
	agreed, open bool
}

func newSampler(every, timeout time.Duration) sampler {
	return sampler{reach: 2 * every, timeout: timeout}
}

func (s *sampler) take(next sample) (reports []report) {
	previous, agreed, wasOpen := s.previous, s.agreed, s.open
	s.previous, s.agreed = next, next.state != "" && next.state == previous.state
	s.open = s.agreed && s.unwatched(previous, next) <= s.reach
	if !s.open {
		seen := previous.outcome != timedOut || next.outcome != answered
		if seen && agreed && s.agreed && next.began.since(previous.began) <= s.reach+s.timeout {
			reports = glimpses(previous.began, next.began, next.state)
		}
		return append(reports, report{at: next.began})
	}
	if !wasOpen {
		reports = append(reports, report{at: previous.ended, state: next.state})
	}
	return append(reports, report{at: next.began, state: next.state, held: true})
}

// unwatched is the longest that another state can have lasted between two polls. An answer is of any
// one instant of its request, but a frozen target could have answered at each. Beside an answer,
// a timeout shows no such thing: that one request may have hung while the target went on.
func (s *sampler) unwatched(previous, next sample) time.Duration {
	span := next.ended.since(previous.began)
	if previous.outcome == answered || next.outcome == answered {
		return span
	}
	for _, poll := range []sample{previous, next} {
		if poll.outcome == timedOut {
			span -= s.timeout
		}
	}
	return span
}

// glimpses report a state that is known only to have held at some instant between two readings. Each has no length,
// and its clock bounds take in all of that time. So it is proven to coexist only with a state that lasted throughout.
func glimpses(from, to reading, state string) (reports []report) {
	for at := from.wall - from.wall%glimpseEvery + glimpseEvery; at <= to.wall; at += glimpseEvery {
		reports = append(reports, report{at: reading{at, [2]int64{from.steady[0], to.steady[1]}}, state: state})
	}
	return reports
}
