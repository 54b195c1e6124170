package join

import (
	"math/bits"
	"slices"

	"github.com/skewmon/skewmon/internal/base/simd"
	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/model/rules"
)

// Talk joins two processes that often send each other messages. With wide bounds, as after an outage, a spell has dozens of
// the other's within reach, and messages part it from all but a few. Talk looks at only those few, and needs no index.
type Talk struct {
	a, b    column.Dialogue
	classes []rules.Class
	found   []simd.Found
	// further has the probes that go on, and spells says whose each is. rows counts from 0.
	probes, further simd.Probes[rules.Class]
	spells          []uint16
	rows            []int16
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
	t.probes.Keys, t.probes.Starts, t.probes.Limits, t.probes.Firsts = b.Classes[firstB:endB], t.b.Heard, t.b.Closes, t.a.Ended()
	t.found = t.probes.Match(t.found, t.classes, t.a.Heard)
	before, spare := len(hits), 2*m
	for len(t.found) > 0 {
		if spare -= t.probeFurther(n); spare < 0 {
			// They have stopped talking.
			return hits[:before], false
		}
		hits = meet(hits, t.found, a, b, firstA, firstB, w)
		t.found = t.further.Match(t.found, t.classes, t.a.Heard)
		for i := range t.found {
			t.found[i].Probe = t.spells[t.found[i].Probe]
		}
	}
	return hits, true
}

// probeFurther makes a probe for each that was found to go on past its rows, of which there are so many, and counts them.
// It leaves in found only those that have met any. Slow messages make both kinds common, so it does not branch on them.
func (t *Talk) probeFurther(rows int) (n int) {
	for len(t.rows) <= rows {
		t.rows = append(t.rows, int16(len(t.rows)))
	}
	most, p, met := len(t.found), &t.further, 0
	keys, starts, limits, spells := room(p.Keys, most), room(p.Starts, most), room(p.Limits, most), room(t.spells, most)
	for _, f := range t.found {
		keys[n], starts[n], limits[n], spells[n] = t.probes.Keys[f.Probe], int16(f.First+simd.Lanes), t.probes.Limits[f.Probe], f.Probe
		t.found[met] = f
		n, met = n+int(varint.Bit(f.Further != 0, 1)), met+int(varint.Bit(f.Rows != 0, 1))
	}
	p.Keys, p.Starts, p.Limits, p.Firsts, t.spells, t.found = keys[:n], starts[:n], limits[:n], t.rows[:rows+1], spells[:n], t.found[:met]
	return n
}

func room[T any](list []T, n int) []T { return slices.Grow(list[:0], n)[:n] }

// meet appends those of the pairs found that belong to a window. Their rows and probes count from two spells. It spoils the list.
func meet(hits []Hit, found []simd.Found, a, b *column.View, firstA, firstB int, w Window) []Hit {
	for starts, others := a.Starts, b.Starts; len(found) > 0; {
		n, left := len(hits), 0
		hits = slices.Grow(hits, len(found))[:n+len(found)]
		for _, f := range found {
			i, j := firstA+int(f.First)+bits.TrailingZeros16(f.Rows), firstB+int(f.Probe)
			from, to := max(starts[i], others[j]), min(starts[i+1], others[j+1])
			hits[n] = Hit{from, int32(i), int32(j)}
			n += 1 + int(w.misses(from, to)>>63)
			f.Rows &= f.Rows - 1
			found[left] = f
			left += int(varint.Bit(f.Rows != 0, 1))
		}
		hits, found = hits[:n], found[:left]
	}
	return hits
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
		if count += *word >> (class % 64) & uint64(min(class, 1)); count == several {
			return true
		}
		*word |= 1 << (class % 64)
	}
	return false
}
