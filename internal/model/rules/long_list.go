package rules

import (
	"slices"
	"sort"
)

// longList is the length from which it pays to remember a list's elements.
const longList = 256

// lastList is the newest long list that a reader has hashed. In a backlog the next mostly differs from it in one place.
type lastList struct {
	text  []byte
	class Class
	// ends has the offset at which each item ends.
	ends     []int
	elements []Element
}

// follow makes it another list, and returns that one's elements.
func (l *lastList) follow(v value, class Class, side Element) []Element {
	const mostChanged = 4
	if class != l.class || len(l.text) == 0 || l.text[0] != v.Text[0] {
		l.ends, l.elements = l.ends[:0], l.elements[:0]
	}
	kept, at := sort.Search(len(l.ends), func(i int) bool {
		return l.ends[i] > len(v.Text) || string(l.text[:l.ends[i]]) != v.Text[:l.ends[i]]
	}), 1
	if kept > 0 {
		at = l.ends[kept-1]
	}
	// The new items go after the old ones at first. Those from index rest on are kept too.
	old, rest, grown := len(l.ends), len(l.ends), len(v.Text)-len(l.text)
	for at < len(v.Text) {
		if len(l.ends) <= old+mostChanged && l.endsWith(v.Text[at:], kept, old) {
			rest, _ = slices.BinarySearch(l.ends[:old], at-grown+1)
			break
		}
		var item value
		item, at = v.ItemAt(at)
		l.ends, l.elements = append(l.ends, at), append(l.elements, elementOf(item, class)|side)
	}
	for i := rest; i < old; i++ {
		l.ends[i] += grown
	}
	l.ends = slices.Replace(l.ends[:old], kept, rest, l.ends[old:]...)
	l.elements = slices.Replace(l.elements[:old], kept, rest, l.elements[old:]...)
	l.text, l.class = append(l.text[:0], v.Text...), class
	return l.elements
}

// endsWith reports whether some text is that of the last of the list's items, from one between two indexes on.
func (l *lastList) endsWith(text string, from, to int) bool {
	start := len(l.text) - len(text)
	_, between := slices.BinarySearch(l.ends[max(from-1, 0):to], start)
	return (between || start == 1 && from == 0 && to > 0) && string(l.text[start:]) == text
}
