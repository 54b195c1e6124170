package pages

import (
	"sort"

	"github.com/skewmon/skewmon/internal/judge/core/clock"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/past"
)

// Place finds the last event at or before a label, or else the oldest.
func (r *Reader) Place(label int64) (place past.Place) {
	e := r.at(r.lastBy(label))
	if !e.kept() {
		return place
	}
	place = past.Place{Stream: e.Stream.Stream, Seq: e.Seq, Offset: e.Clock.Offset, HasOffset: e.Clock.Is(clock.Claims)}
	if o, known := e.state(); known {
		place.Opening = o.Seq
	}
	return place
}

// Ending finds the end of the interval that an event opened, given a position after which that is still in force, or has expired.
// It reads few chunks, however long the interval is.
func (r *Reader) Ending(stream event.Stream, seq, pos uint64) (end past.Ending) {
	next := gallop(max(pos+1, r.oldest), func(pos uint64) bool {
		e := r.at(pos)
		o, known := e.state()
		return !known || o.Stream.Stream != stream || o.Seq != seq
	})
	last, after := r.at(next-1), r.at(next)
	if !last.kept() {
		return end
	}
	switch {
	case after.continues(&last):
		last = after
	case after.kept() || r.Sealed:
		end.Final = last.Seq
	default:
		end.Open = true
	}
	end.Known, end.Time, end.Label = true, last.page.EndAt(seq, last.row), last.label
	return end
}

// gallop returns the first position from one on that is over, as all later ones must be. Most intervals are short.
func gallop(pos uint64, over func(uint64) bool) uint64 {
	step := uint64(1)
	for !over(pos + step - 1) {
		pos, step = pos+step, 2*step
	}
	return pos + uint64(sort.Search(int(step-1), func(i int) bool { return over(pos + uint64(i)) }))
}
