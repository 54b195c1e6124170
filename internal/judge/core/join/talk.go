package join

import (
	"math/bits"

	"github.com/skewmon/skewmon/internal/base/simd"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/model/rules"
)

// Talk joins two processes that often send each other messages. With wide bounds, as after an outage, a spell has dozens of
// the other's within reach, and messages part it from all but a few. Talk looks at only those few, and needs no index.
type Talk struct {
	a, b    column.Dialogue
	classes []rules.Class
	found   []simd.Found
}

// Join appends those of Merge's hits that no direct message is seen to part, for views with no Wild class, where only equal classes meet.
// It reports false, and appends none, if an Index would be quicker.
func (t *Talk) Join(hits []Hit, a, b *column.View, w Window) (_ []Hit, done bool) {
	const least, uneven = 48, 4
	if min(len(a.Classes), len(b.Classes)) < least || max(a.GapUntil, b.GapUntil) >= w.From-w.Reach || !crowds(a, w.Reach) {
		return hits, false
	}
	firstA, endA := a.Between(w.From-w.Reach, w.To)
	firstB, endB := b.Between(w.From-w.Reach, w.To)
	n, m := endA-firstA, endB-firstB
	if min(n, m) < least || n > uneven*m || m > uneven*n || n+m > mostSpells || !repeats(a.Classes[firstA:][:least]) || !t.a.Set(a, firstA, endA) || !t.b.Set(b, firstB, endB) {
		return hits, false
	}
	if !t.a.Hear(&t.b) || !t.b.Hear(&t.a) {
		return hits, false
	}
	t.classes = append(t.classes[:0], a.Classes[firstA:endA]...)
	for range simd.Lanes {
		t.classes, t.a.Heard = append(t.classes, rules.Never), append(t.a.Heard, column.Unclosed)
	}
	// Each of b's spells begins at the first of a's that it had not heard to end, and stops at one that had heard of its own end.
	probes, gates := simd.Probes[rules.Class]{Keys: b.Classes[firstB:endB], Starts: t.b.Heard, Limits: t.b.Closes, Firsts: t.a.Ended()}, t.a.Heard
	t.found = probes.Match(t.found, t.classes, gates)
	before, spare := len(hits), simd.Lanes*m
	meet := func(i, j int) {
		i, j = firstA+i, firstB+j
		if from := max(a.Starts[i], b.Starts[j]); w.From <= from && from < w.To && from <= min(a.Starts[i+1], b.Starts[j+1])+w.Reach {
			hits = append(hits, Hit{from, int32(i), int32(j)})
		}
	}
	for _, f := range t.found {
		j := int(f.Probe)
		for rows := f.Rows; rows != 0; rows &= rows - 1 {
			meet(int(f.First)+bits.TrailingZeros16(rows), j)
		}
		for i := int(f.First) + simd.Lanes; f.Further != 0 && gates[i] < probes.Limits[j]; i++ {
			if spare--; spare < 0 {
				// They have stopped talking.
				return hits[:before], false
			}
			if t.classes[i] == probes.Keys[j] {
				meet(i, j)
			}
		}
	}
	return hits, true
}

// crowds reports whether many of a view's spells lie within a reach, on average.
func crowds(v *column.View, reach int64) bool {
	const many = 4
	n := len(v.Classes)
	return (v.Starts[n]-v.Starts[1])/int64(n) < reach/many
}

// repeats reports whether several of some classes do. Otherwise an index has few hits, whatever the reach.
func repeats(classes []rules.Class) bool {
	const several, words = 4, 64
	var seen [words]uint64
	count := uint64(0)
	for _, class := range classes {
		word := &seen[class/64%words]
		count += *word >> (class % 64) & uint64(min(class, 1))
		*word |= 1 << (class % 64)
	}
	return count >= several
}
