// Package past defines the questions that can be asked of a cluster's history, and their answers.
// Its times are Unix nanoseconds, as verdicts give them.
package past

import "github.com/skewmon/skewmon/internal/model/event"

// Period is a half-open range of time. The zero value is empty.
type Period struct{ From, To int64 }

// Earliest and Latest stand for the ends of a period that has none.
const (
	Earliest = -event.MaxTime
	Latest   = event.MaxTime
)

// Always is all time.
var Always = Period{Earliest, Latest}

// Between returns the period from one time up to another.
func Between(from, to int64) Period { return Period{from, to}.Clip(Always) }

// Instant returns the nanosecond that begins at a time.
func Instant(at int64) Period { return Period{at, at + 1} }

// Empty reports whether it holds no time.
func (p Period) Empty() bool { return p.From >= p.To }

// Length is in nanoseconds.
func (p Period) Length() int64 {
	if p.Empty() {
		return 0
	}
	return p.To - p.From
}

// Clip returns the time that two periods share.
func (p Period) Clip(o Period) Period { return Period{max(p.From, o.From), min(p.To, o.To)} }

// Meets reports whether two periods share any time.
func (p Period) Meets(o Period) bool { return !p.Clip(o).Empty() }

// Within reports whether all of p lies in o.
func (p Period) Within(o Period) bool { return o.From <= p.From && p.To <= o.To }

// Join returns the shortest period that holds both.
func (p Period) Join(o Period) Period {
	switch {
	case o.Empty():
		return p
	case p.Empty():
		return o
	}
	return Period{min(p.From, o.From), max(p.To, o.To)}
}

// Holes are the times of which an answer may lack something.
type Holes struct {
	Expired, Undecided Period
	// Waiting counts the predicates, or for events the processes, that are undecided.
	Waiting int
}

// Include adds another answer's holes.
func (h *Holes) Include(o Holes) {
	*h = Holes{h.Expired.Join(o.Expired), h.Undecided.Join(o.Undecided), h.Waiting + o.Waiting}
}

// Await adds the time that one predicate or process has yet to decide, if there is any.
func (h *Holes) Await(undecided Period) {
	if !undecided.Empty() {
		h.Include(Holes{Undecided: undecided, Waiting: 1})
	}
}
