package elements

import (
	"slices"
	"sync/atomic"

	"github.com/skewmon/skewmon/internal/model/rules"
)

// set is the elements of a long state. It never changes.
type set struct {
	sorted  []rules.Element
	changes int
	// version is how many of its lineage's changes came before or with it.
	lineage *lineage
	version int
}

// lineage lists the elements that came or went in a run of sets. Any two of those differ only in the elements between their versions.
type lineage struct {
	id      uint64
	changed []rules.Element
}

var lineages atomic.Uint64

// newSet makes the one that follows last, which may be nil.
func newSet(sorted []rules.Element, last *set) *set {
	s := &set{sorted: sorted}
	if last != nil {
		l := last.lineage
		l.changed = appendDifference(l.changed, last.sorted, s.sorted)
		s.lineage, s.version, s.changes = l, len(l.changed), len(l.changed)-last.version
		if s.changes <= len(s.sorted)/2 {
			return s
		}
		l.changed = l.changed[:last.version]
	}
	s.lineage, s.version = &lineage{id: lineages.Add(1)}, 0
	return s
}

// changedSince returns the elements in which the set may differ from another version, earlier or later.
func (s *set) changedSince(version int) []rules.Element {
	return s.lineage.changed[min(version, s.version):max(version, s.version)]
}

// sort is SortedSet, but starts from the column's last set, if there is one and they differ in one place.
func (c *Column) sort(elements []rules.Element, last *set) []rules.Element {
	const mostChanged = 8
	went, came := c.newest, elements
	for len(went) > 0 && len(came) > 0 && went[0] == came[0] {
		went, came = went[1:], came[1:]
	}
	for len(went) > 0 && len(came) > 0 && went[len(went)-1] == came[len(came)-1] {
		went, came = went[:len(went)-1], came[:len(came)-1]
	}
	if last == nil || len(went)+len(came) > mostChanged {
		c.newest = append(c.newest[:0], elements...)
		return SortedSet(elements)
	}
	sorted := append(make([]rules.Element, 0, len(last.sorted)+len(came)), last.sorted...)
	for _, e := range went {
		if i, found := slices.BinarySearch(sorted, e); found && !slices.Contains(elements, e) {
			sorted = slices.Delete(sorted, i, i+1)
		}
	}
	for _, e := range came {
		if i, found := slices.BinarySearch(sorted, e); !found {
			sorted = slices.Insert(sorted, i, e)
		}
	}
	c.newest = append(c.newest[:0], elements...)
	return sorted
}

// SortedSet returns some elements in order and in new memory, each once. It may reorder those that it is given.
func SortedSet(elements []rules.Element) []rules.Element {
	const worthRadix = 64
	sorted := slices.Clone(elements)
	if len(sorted) < worthRadix {
		slices.Sort(sorted)
		return slices.Compact(sorted)
	}
	var starts [4][256]int32
	for _, e := range sorted {
		starts[0][byte(e)]++
		starts[1][byte(e>>8)]++
		starts[2][byte(e>>16)]++
		starts[3][byte(e>>24)]++
	}
	for pass := range starts {
		next, sum := &starts[pass], int32(0)
		for digit, n := range next {
			next[digit], sum = sum, sum+n
		}
		for _, e := range sorted {
			place := &next[byte(e>>(8*pass))]
			elements[*place] = e
			*place++
		}
		sorted, elements = elements, sorted
	}
	return slices.Compact(sorted)
}

// appendDifference appends the elements that only one of two sorted sets has.
func appendDifference(to, a, b []rules.Element) []rules.Element {
	i, j := 0, 0
	for i < len(a) && j < len(b) {
		switch {
		case a[i] == b[j]:
			i, j = i+1, j+1
		case a[i] < b[j]:
			to, i = append(to, a[i]), i+1
		default:
			to, j = append(to, b[j]), j+1
		}
	}
	return append(append(to, a[i:]...), b[j:]...)
}

// Overlap reports whether two sorted sets share an element, as rules.Sharing means that.
func Overlap(a, b []rules.Element, flip rules.Element) bool {
	if flip == 0 {
		return intersect(a, b, 0)
	}
	i, _ := slices.BinarySearch(a, flip)
	j, _ := slices.BinarySearch(b, flip)
	return intersect(a[:i], b[j:], flip) || intersect(a[i:], b[:j], flip)
}

func intersect(a, b []rules.Element, flip rules.Element) bool {
	for i, j := 0, 0; i < len(a) && j < len(b); {
		gap := int64(a[i]) - int64(b[j]^flip)
		if gap == 0 {
			return true
		}
		// Which is less comes at random, so a branch would be mispredicted.
		less := int(uint64(gap) >> 63)
		i, j = i+less, j+1-less
	}
	return false
}
