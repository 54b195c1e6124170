package detect

import (
	"math"
	"slices"
	"sort"
)

// ground is a skyline's height where nothing was raised. It leaves room to add
// two heights.
const ground = math.MinInt64 / 2

// skyline is the greatest of many values, each given for a range of time. Its
// size follows the changes of that greatest value, not the number given.
type skyline []ledge

// ledge gives the height from one time until the next ledge.
type ledge struct{ from, height int64 }

// find returns the index of the first ledge after t.
func (s skyline) find(t int64) int {
	return sort.Search(len(s), func(i int) bool { return s[i].from > t })
}

func (s skyline) before(i int) int64 {
	if i == 0 {
		return ground
	}
	return s[i-1].height
}

// at returns the height at t, and when it next changes.
func (s skyline) at(t int64) (height, until int64) {
	i := s.find(t)
	if i == len(s) {
		return s.before(i), math.MaxInt64
	}
	return s.before(i), s[i].from
}

// highest returns the greatest height between two times, both included.
func (s skyline) highest(from, to int64) int64 {
	i := s.find(from)
	height := s.before(i)
	for ; i < len(s) && s[i].from <= to; i++ {
		height = max(height, s[i].height)
	}
	return height
}

// raise makes the height at least the given one from one time up to another.
func (s *skyline) raise(from, to, height int64) {
	if from >= to {
		return
	}
	old := *s
	first := old.find(from)
	last, lowest := first, old.before(first)
	for ; last < len(old) && old[last].from < to; last++ {
		lowest = min(lowest, old[last].height)
	}
	if lowest >= height {
		return
	}
	var room [8]ledge
	keep := first
	if first > 0 && old[first-1].from == from {
		keep--
	}
	raised, level := room[:0], old.before(keep)
	add := func(from, height int64) {
		if height != level {
			raised, level = append(raised, ledge{from, height}), height
		}
	}
	add(from, max(height, old.before(first)))
	for _, l := range old[first:last] {
		add(l.from, max(height, l.height))
	}
	if last < len(old) && old[last].from == to {
		last++
	}
	add(to, old.before(last))
	*s = slices.Replace(old, keep, last, raised...)
}

// forget drops what concerns only the time before t.
func (s *skyline) forget(t int64) { *s = (*s)[max(s.find(t), 1)-1:] }
