package truetime

import (
	"cmp"
	"flag"
	"iter"
)

var (
	plays     = flag.Uint64("plays", 0, "stories of a group to compare with true time, in place of a test's own number")
	firstPlay = flag.Uint64("first-play", 0, "the seed of the first of those")
)

// Plays yields so many stories, unless the test's flags ask for others.
func Plays(count uint64) iter.Seq[*Play] {
	return func(yield func(*Play) bool) {
		for i := range cmp.Or(*plays, count) {
			if !yield(Draw(*firstPlay + i).Unsettle()) {
				return
			}
		}
	}
}
