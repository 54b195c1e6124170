package storm

import (
	"time"

	"github.com/skewmon/skewmon/internal/base/serial"
)

const (
	// subsetWindow is the time over which Subsets takes a rate, and subsetStorm the violations in it that make a storm.
	subsetWindow = int64(100 * time.Millisecond)
	subsetStorm  = stormRate * subsetWindow / int64(time.Second)
	// Counting takes a search, so it is done at one in so many of a window's witnesses.
	countEvery = 8
)

// Subsets follows a rule that part of a group can violate. Where more intervals coexist than a
// witness needs, each subset that suffices is a violation, so a few witnesses can stand for a storm.
type Subsets struct {
	window int64
	// witnesses counts those of the window. all and likely are lower bounds on its violations, and on those that are not unlikely.
	witnesses, all, likely int64
	// next is the label from which no violation has been counted.
	next int64
	// follows says that the window before was a storm.
	follows bool
}

// Note takes a witness, and reports whether its subsets should be counted.
func (s *Subsets) Note(o Violation) bool {
	if window := o.From / subsetWindow; window > s.window {
		*s = Subsets{window: window, next: window * subsetWindow, follows: window == s.window+1 && s.all > subsetStorm}
	}
	s.witnesses++
	return !s.Exceeded(o) && (s.witnesses%countEvery == 0 || s.follows && s.witnesses == 1)
}

// Add counts the violations whose latest start is o.From, given that any spare of n intervals can be
// left out of one. No label is counted twice.
func (s *Subsets) Add(o Violation, n, spare int) {
	if o.From < s.next {
		return
	}
	s.next, s.all = o.From+1, s.all+ways(n, spare)
	if !o.Unlikely {
		s.likely += ways(n, spare)
	}
}

// Exceeded reports whether violations of that kind are a storm in the newest window.
func (s *Subsets) Exceeded(o Violation) bool {
	return s.likely > subsetStorm || o.Unlikely && s.all > subsetStorm
}

// Suffice reports whether the ways to leave out spare of n intervals are a storm by themselves.
func Suffice(n, spare int) bool { return ways(n, spare) > subsetStorm }

// ways returns n choose k, or some lesser number that makes a storm.
func ways(n, k int) int64 {
	count := int64(1)
	for i := 0; i < min(k, n-k) && count <= subsetStorm; i++ {
		count = count * int64(n-i) / int64(i+1)
	}
	return count
}

// Visit saves or restores the counts.
func (s *Subsets) Visit(c *serial.Codec) {
	serial.Ints(c, &s.window, &s.witnesses, &s.all, &s.likely, &s.next)
	c.Bools(&s.follows)
}
