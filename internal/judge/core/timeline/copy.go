package timeline

import (
	"slices"

	"github.com/skewmon/skewmon/internal/model/verdict"
)

// copied is a verdict that has been taken back. It borrows what it cites from the pages, until it must outlast a run.
// That of a pair with small states then fits in its own memory, so a storm allocates nothing.
type copied struct {
	borrowed bool
	verdict.Verdict
	intervals [2]verdict.Interval
	values    [32]byte
}

func (c *copied) borrow(v *verdict.Verdict) { c.Verdict, c.borrowed = *v, true }

// own copies what it has borrowed.
func (c *copied) own() {
	if !c.borrowed {
		return
	}
	c.Intervals, c.borrowed = append(c.intervals[:0], c.Intervals...), false
	size := 0
	for i := range c.Intervals {
		size += len(c.Intervals[i].State.Values)
	}
	values := slices.Grow(c.values[:0], size)
	for i := range c.Intervals {
		state, first := &c.Intervals[i].State, len(values)
		values = append(values, state.Values...)
		state.Values = values[first:len(values):len(values)]
	}
}
