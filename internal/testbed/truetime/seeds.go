package truetime

import (
	"flag"
	"iter"
)

var (
	plays     = flag.Uint64("plays", 0, "stories of a group to compare with true time, in place of a test's own number")
	firstPlay = flag.Uint64("first-play", 0, "the seed of the first of those")
)

// Plays yields the stories of some seeds and so many more, unless the test's flags ask for others.
func Plays(count uint64, seeds ...uint64) iter.Seq[*Play] {
	return stories(count, seeds, func(seed uint64) *Play { return Draw(seed).Unsettle() })
}

// SkewedPlays is Plays for stories of bad clocks.
func SkewedPlays(count uint64, seeds ...uint64) iter.Seq[*Skewed] {
	return stories(count, seeds, DrawSkewed)
}

// TightPlays is Plays for stories that are too close for their clocks.
func TightPlays(count uint64, seeds ...uint64) iter.Seq[*Tight] {
	return stories(count, seeds, DrawTight)
}

// Seeds is Plays for a test that makes up its own stories.
func Seeds(count uint64, seeds ...uint64) iter.Seq[uint64] {
	return stories(count, seeds, func(seed uint64) uint64 { return seed })
}

func stories[Story any](count uint64, seeds []uint64, draw func(seed uint64) Story) iter.Seq[Story] {
	if *plays > 0 {
		count, seeds = *plays, nil
	}
	for i := range count {
		seeds = append(seeds, *firstPlay+i)
	}
	return func(yield func(Story) bool) {
		for _, seed := range seeds {
			if !yield(draw(seed)) {
				return
			}
		}
	}
}
