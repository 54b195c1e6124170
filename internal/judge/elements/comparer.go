package elements

import (
	"slices"

	"github.com/skewmon/skewmon/internal/model/rules"
)

// Comparer tells whether two states share an element. It is not safe for concurrent use. The zero value is ready.
type Comparer struct {
	disjoint *[1 << disjointBits]disjoint
	// merges counts the times that it has gone through two whole sets.
	merges int
}

const disjointBits = 13

// disjoint names a version of each of two lineages, which share nothing.
type disjoint struct {
	lineages [2]uint64
	versions [2]int
}

// Share reports whether two states do. Of a state that is not Long, only the Mark counts.
func (c *Comparer) Share(x, y Of, flip rules.Element) bool {
	if x.set != nil && y.set != nil {
		return c.shareSets(x.set, y.set, flip)
	}
	if x.set != nil {
		x, y = y, x
	}
	for m := x.Mark; m != 0; m >>= halfBits {
		if y.hasHalf(uint16(m) ^ uint16(flip>>halfBits)) {
			return true
		}
	}
	return false
}

func (e Of) hasHalf(half uint16) bool {
	if m := e.Mark; e.set == nil {
		return uint16(m) == half || uint16(m>>halfBits) == half || uint16(m>>(2*halfBits)) == half || uint16(m>>(3*halfBits)) == half
	}
	i, _ := slices.BinarySearch(e.set.sorted, rules.Element(half)<<halfBits)
	return i < len(e.set.sorted) && uint16(e.set.sorted[i]>>halfBits) == half
}

func (c *Comparer) shareSets(x, y *set, flip rules.Element) bool {
	if x.lineage.id > y.lineage.id {
		x, y = y, x
	}
	if c.disjoint == nil {
		c.disjoint = new([1 << disjointBits]disjoint)
	}
	const mixer = 0x9e3779b97f4a7c15
	now := disjoint{[2]uint64{x.lineage.id, y.lineage.id}, [2]int{x.version, y.version}}
	known := &c.disjoint[(x.lineage.id*mixer+y.lineage.id)*mixer>>(64-disjointBits)]
	share, ok := false, false
	if known.lineages == now.lineages {
		share, ok = shareChanged(x, y, known.versions, flip)
	}
	if !ok {
		c.merges++
		share = Overlap(x.sorted, y.sorted, flip)
	}
	if !share {
		*known = now
	}
	return share
}

// shareChanged tries the elements that have changed since two versions, unless a merge would be quicker.
func shareChanged(x, y *set, since [2]int, flip rules.Element) (share, ok bool) {
	const searchSteps = 16
	xs, ys := x.changedSince(since[0]), y.changedSince(since[1])
	if (len(xs)+len(ys))*searchSteps > len(x.sorted)+len(y.sorted) {
		return false, false
	}
	return bothHaveAny(x, y, xs, flip) || bothHaveAny(y, x, ys, flip), true
}

func bothHaveAny(own, other *set, elements []rules.Element, flip rules.Element) bool {
	return slices.ContainsFunc(elements, func(e rules.Element) bool { return other.has(e^flip) && own.has(e) })
}

func (s *set) has(e rules.Element) bool {
	_, found := slices.BinarySearch(s.sorted, e)
	return found
}
