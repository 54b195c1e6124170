// Package skyline keeps the maximum of many values over time, as a step function.
//
// An `all` rule may have thousands of members. Each raises a few skylines as its events
// arrive, so the worst of any member at a moment is found without visiting the members.
package skyline

import (
	"math"
	"slices"
	"sort"

	"github.com/skewmon/skewmon/internal/base/serial"
)

// Ground is a Skyline's height where nothing was raised. It leaves room to add
// two heights.
const Ground = math.MinInt64 / 2

// Skyline is the greatest of many values, each given for a range of time. Its
// size follows the changes of that greatest value, not the number given.
type Skyline []step

// step gives the height from one time until the next step.
type step struct{ from, height int64 }

// find returns the index of the first step after t.
func (s Skyline) find(t int64) int {
	return sort.Search(len(s), func(i int) bool { return s[i].from > t })
}

func (s Skyline) before(i int) int64 {
	if i == 0 {
		return Ground
	}
	return s[i-1].height
}

// At returns the height at t, and when it next changes.
func (s Skyline) At(t int64) (height, until int64) {
	i := s.find(t)
	if i == len(s) {
		return s.before(i), math.MaxInt64
	}
	return s.before(i), s[i].from
}

// Highest returns the greatest height between two times, both included.
func (s Skyline) Highest(from, to int64) int64 {
	i := s.find(from)
	height := s.before(i)
	for ; i < len(s) && s[i].from <= to; i++ {
		height = max(height, s[i].height)
	}
	return height
}

// Raise makes the height at least the given one from one time up to another.
func (s *Skyline) Raise(from, to, height int64) {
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
	var room [8]step
	keep := first
	if first > 0 && old[first-1].from == from {
		keep--
	}
	raised, level := room[:0], old.before(keep)
	add := func(from, height int64) {
		if height != level {
			raised, level = append(raised, step{from, height}), height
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

// Forget drops what concerns only the time before t.
func (s *Skyline) Forget(t int64) { *s = (*s)[max(s.find(t), 1)-1:] }

// Visit saves or restores the skyline.
func (s *Skyline) Visit(c *serial.Codec) {
	var last int64
	serial.Slice(c, (*[]step)(s), func(l *step) {
		serial.Near(c, &l.from, last)
		serial.Ints(c, &l.height)
		last = l.from
	})
}

// Exceed reports whether two skylines add up to over a limit at t, and until when that stays so at least.
// The first is mostly at the ground.
func Exceed(rare, other Skyline, t, limit int64) (over bool, until int64) {
	height, until := rare.At(t)
	if height == Ground {
		return false, until
	}
	more, moreUntil := other.At(t)
	return height+more > limit, min(until, moreUntil)
}
