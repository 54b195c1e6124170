package slab

import (
	"cmp"
	"math"
	"slices"
)

// stop is an opening of one side, and the position of an event of the other whose interval it may overlap.
type stop struct {
	label            int64
	side             int
	opening, partner uint64
}

func stopAt(later *stretch, opening int, earlier *stretch, y int) stop {
	return stop{later.label(opening), later.side, later.base + uint64(opening), earlier.base + uint64(y)}
}

// stops come latest first.
type stops []stop

func (s stops) sort() {
	if len(s) > 1 {
		slices.SortFunc(s, func(a, b stop) int { return cmp.Compare(b.label, a.label) })
	}
}

// next drops the stops before a label, and returns the label of the first that is left.
func (s *stops) next(label int64) int64 {
	for n := len(*s); n > 0; n-- {
		if *s = (*s)[:n]; (*s)[n-1].label >= label {
			return (*s)[n-1].label
		}
	}
	*s = (*s)[:0]
	return math.MaxInt64
}

// Partners returns the positions between which those of a side's openings at a label lie. It drops the earlier stops.
func (s *Slab) Partners(side int, label int64) (oldest, newest uint64) {
	oldest = math.MaxUint64
	for _, list := range [...]*stops{&s.stops, &s.unlikely} {
		list.next(label)
		for n := len(*list) - 1; n >= 0 && (*list)[n].label == label; n-- {
			if each := (*list)[n]; each.side == side {
				oldest, newest = min(oldest, each.partner), max(newest, each.partner)
			}
		}
	}
	return oldest, newest
}

// HasStops reports whether the join has left any opening that may match.
func (s *Slab) HasStops() bool { return len(s.stops)+len(s.unlikely) > 0 }

// NextStop returns the label of the next of those, or math.MaxInt64.
func (s *Slab) NextStop(unlikelyToo bool) int64 {
	a, b := &s.sides[0], &s.sides[1]
	from := min(a.label(a.next), b.label(b.next))
	next := s.stops.next(from)
	if unlikelyToo {
		next = min(next, s.unlikely.next(from))
	}
	return next
}
