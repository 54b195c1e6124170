// Package sieve records the time in which an `all` rule cannot be violated, since by the
// clock bounds some member certainly did not satisfy it.
//
// A Sieve is filled as events arrive, also while one member is silent. Each member's short
// lapses join the others' into long bars, which the search passes without reading an event.
package sieve

import (
	"slices"
	"sort"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/track"
)

// maxBars bounds a sieve while its predicate waits. Leaving a bar out only costs time.
const maxBars = 1 << 14

// Sieve holds the time that is ruled out. Bars join only on one reference, where no margin is needed between them.
type Sieve []struct {
	ref  uint64
	bars []bar
}

// bar runs between two instants.
type bar struct{ from, to Instant }

// Instant is a moment on a reference, and about where that is in label time.
type Instant struct{ At, Label int64 }

// span returns the earliest and latest that e can have happened.
func span(e track.At) (earliest, latest Instant) {
	clock, time := e.Clock(), e.Point().Time
	bound, _ := clock.Primary()
	return Instant{time - bound.Hi, time - clock.Spread.Hi}, Instant{time - bound.Lo, time - clock.Spread.Lo}
}

// Lapse is a member's present failure to satisfy the rule, if Ongoing.
type Lapse struct {
	Ongoing bool
	Ref     uint64
	Since   Instant
}

// Follow takes the member's events from index i up to j of a chunk, which share a clock.
// Those of class holds satisfy the rule.
func (l *Lapse) Follow(s *Sieve, c *track.Chunk, keys []track.Key, holds uint16, i, j int) {
	clock := track.At{Chunk: c, Index: i}.Clock()
	bound, _ := clock.Primary()
	if l.Ongoing = l.Ongoing && l.Ref == bound.Ref; !clock.Sure() {
		l.Ongoing = false
		return
	}
	for ; i < j; i++ {
		fails, e := keys[i].Class() != holds, track.At{Chunk: c, Index: i}
		if l.Ongoing && (!fails || i == j-1) {
			until, _ := span(e)
			s.add(l.Ref, bar{l.Since, until})
		}
		if fails && !l.Ongoing {
			_, l.Since = span(e)
			l.Ref = bound.Ref
		}
		l.Ongoing = fails
	}
}

func (s *Sieve) add(ref uint64, b bar) {
	if b.from.At >= b.to.At {
		return
	}
	r := 0
	for r < len(*s) && (*s)[r].ref != ref {
		r++
	}
	if r == len(*s) {
		*s = append(*s, Sieve{{ref: ref}}...)
	}
	bars := (*s)[r].bars
	first := sort.Search(len(bars), func(i int) bool { return bars[i].to.At > b.from.At })
	end := first
	for ; end < len(bars) && bars[end].from.At < b.to.At; end++ {
		if bars[end].from.At < b.from.At {
			b.from = bars[end].from
		}
		if bars[end].to.At > b.to.At {
			b.to = bars[end].to
		}
	}
	if end > first || len(bars) < maxBars {
		(*s)[r].bars = slices.Replace(bars, first, end, b)
	}
}

// Reach returns the label at which the furthest bar that holds the given one ends, or
// that label if none does.
func (s Sieve) Reach(label int64) int64 {
	end := label
	for _, on := range s {
		i := sort.Search(len(on.bars), func(i int) bool { return on.bars[i].to.Label > label })
		if i < len(on.bars) && on.bars[i].from.Label < label {
			end = max(end, on.bars[i].to.Label)
		}
	}
	return end
}

// Forget drops the bars that end before a label.
func (s *Sieve) Forget(label int64) {
	kept := (*s)[:0]
	for _, on := range *s {
		for len(on.bars) > 0 && on.bars[0].to.Label < label {
			on.bars = on.bars[1:]
		}
		if len(on.bars) > 0 {
			kept = append(kept, on)
		}
	}
	*s = kept
}

// Visit saves or restores the sieve.
func (s *Sieve) Visit(c *serial.Codec) {
	if n := c.Len(len(*s)); c.Reading() {
		*s = make(Sieve, n)
	}
	for i := range *s {
		serial.Ints(c, &(*s)[i].ref)
		serial.Slice(c, &(*s)[i].bars, func(b *bar) { serial.Ints(c, &b.from.At, &b.from.Label, &b.to.At, &b.to.Label) })
	}
}
