package detect

import (
	"slices"
	"sort"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/upgrade/third/track"
)

// maxBars bounds a sieve while its predicate waits. Leaving a bar out only costs time.
const maxBars = 1 << 14

// sieve holds the time in which, by the clock bounds, some member of a crowd certainly
// did not satisfy the rule. It is filled as events arrive, also while one member is
// silent. The members' short lapses join into long bars, which the search passes
// without reading an event.
//
// Bars join only on one reference, where no margin is needed between them.
type sieve []struct {
	ref  uint64
	bars []bar
}

// bar runs between two instants.
type bar struct{ from, to instant }

// instant is a moment on a reference, and about where that is in label time.
type instant struct{ at, label int64 }

// span returns the earliest and latest that e can have happened.
func span(e track.At) (earliest, latest instant) {
	clock, time := e.Clock(), e.Point().Time
	bound, _ := clock.Primary()
	return instant{time - bound.Hi, time - clock.Spread.Hi}, instant{time - bound.Lo, time - clock.Spread.Lo}
}

// lapse is a member's present failure to satisfy the rule, if ongoing.
type lapse struct {
	ongoing bool
	ref     uint64
	since   instant
}

// follow takes the member's events from index i up to j of a chunk, which share a clock.
func (l *lapse) follow(s *sieve, c *track.Chunk, keys []track.Key, i, j int) {
	clock := track.At{Chunk: c, Index: i}.Clock()
	bound, _ := clock.Primary()
	if l.ongoing = l.ongoing && l.ref == bound.Ref; !clock.Sure() {
		l.ongoing = false
		return
	}
	for ; i < j; i++ {
		fails, e := keys[i].Class() != holds, track.At{Chunk: c, Index: i}
		if l.ongoing && (!fails || i == j-1) {
			until, _ := span(e)
			s.add(l.ref, bar{l.since, until})
		}
		if fails && !l.ongoing {
			_, l.since = span(e)
			l.ref = bound.Ref
		}
		l.ongoing = fails
	}
}

func (s *sieve) add(ref uint64, b bar) {
	if b.from.at >= b.to.at {
		return
	}
	r := 0
	for r < len(*s) && (*s)[r].ref != ref {
		r++
	}
	if r == len(*s) {
		*s = append(*s, sieve{{ref: ref}}...)
	}
	bars := (*s)[r].bars
	first := sort.Search(len(bars), func(i int) bool { return bars[i].to.at > b.from.at })
	end := first
	for ; end < len(bars) && bars[end].from.at < b.to.at; end++ {
		if bars[end].from.at < b.from.at {
			b.from = bars[end].from
		}
		if bars[end].to.at > b.to.at {
			b.to = bars[end].to
		}
	}
	if end > first || len(bars) < maxBars {
		(*s)[r].bars = slices.Replace(bars, first, end, b)
	}
}

// reach returns the label at which the furthest bar that holds the given one ends, or
// that label if none does.
func (s sieve) reach(label int64) int64 {
	end := label
	for _, on := range s {
		i := sort.Search(len(on.bars), func(i int) bool { return on.bars[i].to.label > label })
		if i < len(on.bars) && on.bars[i].from.label < label {
			end = max(end, on.bars[i].to.label)
		}
	}
	return end
}

// forget drops the bars that end before a label.
func (s *sieve) forget(label int64) {
	kept := (*s)[:0]
	for _, on := range *s {
		for len(on.bars) > 0 && on.bars[0].to.label < label {
			on.bars = on.bars[1:]
		}
		if len(on.bars) > 0 {
			kept = append(kept, on)
		}
	}
	*s = kept
}

func (s *sieve) visit(c *serial.Codec) {
	if n := c.Len(len(*s)); c.Reading() {
		*s = make(sieve, n)
	}
	for i := range *s {
		serial.Ints(c, &(*s)[i].ref)
		serial.Slice(c, &(*s)[i].bars, func(b *bar) { serial.Ints(c, &b.from.at, &b.from.label, &b.to.at, &b.to.label) })
	}
}
