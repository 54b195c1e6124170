// Package antichain chooses intervals that may all have been open at once, and whose weights reach a total.
//
// Where one interval ended before another began, only one of them can be chosen. If that order is
// transitive, the heaviest choice is a heaviest antichain, which a maximum flow finds. Being unable to
// prove an overlap is no such order, so a choice that must be proven takes a bounded search.
//
// A test of two intervals may be dear. Both searches therefore test only those of a choice that is heavy enough.
package antichain

import "slices"

// Item is an interval.
type Item struct {
	// ID names it to Search.Precedes. No two items of one Owner, which is a small number, are chosen together.
	ID, Owner int
	Weight    int64
	// End is about when it ended.
	End int64
}

// Search looks for items that weigh Need together. It takes them in the
// order of their starts, and of a choice that is heavier than need be it keeps the earliest.
type Search struct {
	Need int64
	// Precedes reports whether one item's end keeps it from being chosen with another's start.
	Precedes func(end, start int) bool
}

// spareTries is how many choices Pairwise tries, beyond one for each item. It covers all those of ten items.
const spareTries = 1024

// Pairwise finds a choice in which no item precedes another, whatever chains there are. It may give up among
// many items, unless Precedes compares numbers: then one try for each item is enough.
func (s *Search) Pairwise(items []Item) (choice []Item, found bool) {
	tries := spareTries + 2*len(items)
	return s.branch(items, s.Need, &tries)
}

// branch takes an item that is in the way of the best choice, and tries with it and without it.
func (s *Search) branch(items []Item, need int64, tries *int) ([]Item, bool) {
	for ; *tries > 0; *tries-- {
		choice, found := enough(bestOfEach(items), need)
		i := s.firstToEnd(choice)
		if i < 0 {
			return choice, found
		}
		kept := choice[i]
		if rest, found := s.branch(s.Beside(kept, items, need-kept.Weight), need-kept.Weight, tries); found {
			return append(rest, kept), true
		}
		items = without(items, func(item Item) bool { return item.ID == kept.ID })
	}
	return nil, false
}

// Beside returns the items that can be chosen with a given one, or none as soon as they cannot weigh need.
func (s *Search) Beside(kept Item, items []Item, need int64) []Item {
	// The sum may be too large to hold, and then nothing is given up early.
	spare, beside := -need, make([]Item, 0, len(items))
	for i := range items {
		spare = min(spare+items[i].Weight, unlimited/2)
	}
	for _, item := range items {
		switch {
		case spare < 0:
			return nil
		case item.Owner != kept.Owner && !s.precedes(item, kept) && !s.precedes(kept, item):
			beside = append(beside, item)
		case spare < unlimited/2:
			spare -= item.Weight
		}
	}
	return beside
}

func without(items []Item, drop func(Item) bool) []Item {
	return slices.DeleteFunc(slices.Clone(items), drop)
}

func (s *Search) precedes(end, start Item) bool {
	return end.ID != start.ID && s.Precedes(end.ID, start.ID)
}

// bestOfEach keeps each owner's heaviest item, and of equals the latest.
func bestOfEach(items []Item) []Item {
	owners := 0
	for i := range items {
		owners = max(owners, items[i].Owner+1)
	}
	// best has one more than the index of each owner's.
	best := make([]int32, owners)
	for i := range items {
		if other := best[items[i].Owner]; other == 0 || items[other-1].Weight <= items[i].Weight {
			best[items[i].Owner] = int32(i + 1)
		}
	}
	return without(items, func(item Item) bool { return items[best[item.Owner]-1].ID != item.ID })
}

// enough returns as many of the items as it takes.
func enough(items []Item, need int64) ([]Item, bool) {
	n := 0
	for ; need > 0; n++ {
		if n == len(items) {
			return nil, false
		}
		need -= items[n].Weight
	}
	return items[:n], true
}

// firstToEnd returns the index of the earliest item to end that precedes another, or -1.
func (s *Search) firstToEnd(choice []Item) int {
	first := -1
	for i, end := range choice {
		if first >= 0 && choice[first].End <= end.End {
			continue
		}
		if slices.ContainsFunc(choice, func(start Item) bool { return s.precedes(end, start) }) {
			first = i
		}
	}
	return first
}
