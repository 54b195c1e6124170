// Package elements finds the states that may share an item, for rules such as sets.intersects(a.keys, b.keys).
//
// A state with up to four elements is summed up in one word, its Mark, and an Index joins many of those at
// once. A longer one has a sorted set. Consecutive sets that differ little form a lineage, and a Comparer that has once
// found two lineages disjoint looks only at what has changed since. So a handover costs the same whatever the lists' length.
//
// Elements are hashes, so a yes is only a reason to evaluate the rule. No answer depends on what is remembered.
package elements

import (
	"slices"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
)

// Mark has the upper halves of a state's elements, and 0 for any that it lacks.
type Mark uint64

const (
	markElements, halfBits = 4, 16
	// Long is the Mark of a state with more elements than fit. An Index takes it to meet every other.
	Long Mark = 1
)

// Of is the elements of one state.
type Of struct {
	Mark Mark
	// set is nil unless the mark is Long.
	set *set
}

// Changes is how many elements came or went with a long state. Comparing it costs about in proportion.
func (e Of) Changes() int {
	if e.set == nil {
		return 0
	}
	return e.set.changes
}

// Sorted returns the elements of a Long state, which must not be changed, or else nil.
func (e Of) Sorted() []rules.Element {
	if e.set == nil {
		return nil
	}
	return e.set.sorted
}

// Column holds the elements of the state in force after each of some consecutive events. The zero value is empty.
type Column struct {
	Marks []Mark
	// sets runs beside Marks, as far as the last that is Long.
	sets []*set
	// held is the bytes of their elements.
	held int
	// newest has those of the last set, in the order in which they were given.
	newest []rules.Element
}

// Reset empties the column and keeps its memory.
func (c *Column) Reset() {
	clear(c.sets)
	c.Marks, c.sets, c.held = c.Marks[:0], c.sets[:0], 0
}

// Footprint is about the bytes that the column takes. It may be nil.
func (c *Column) Footprint() int {
	if c == nil {
		return 0
	}
	return event.BytesOf(c.Marks) + event.BytesOf(c.sets) + c.held
}

// At returns those after an event.
func (c *Column) At(i int) Of {
	if c.Marks[i] != Long {
		return Of{Mark: c.Marks[i]}
	}
	return Of{Long, c.sets[i]}
}

// Add appends a state's elements, which it may reorder.
func (c *Column) Add(elements []rules.Element) {
	if len(elements) > markElements {
		var last *set
		if len(c.sets) > 0 {
			last = c.sets[len(c.sets)-1]
		}
		c.held += event.BytesOf(slices.Clip(elements))
		c.append(Of{Long, newSet(c.sort(elements, last), last)})
		return
	}
	var m Mark
	for _, e := range elements {
		m = m<<halfBits | Mark(e>>halfBits)
	}
	c.Marks = append(c.Marks, m)
}

// Repeat appends an event that leaves the state as it is.
func (c *Column) Repeat() { c.append(c.At(len(c.Marks) - 1)) }

func (c *Column) append(e Of) {
	if e.set != nil {
		c.sets = append(append(c.sets, make([]*set, len(c.Marks)-len(c.sets))...), e.set)
	}
	c.Marks = append(c.Marks, e.Mark)
}
