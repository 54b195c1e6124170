package rules

import (
	"hash/maphash"
	"math"
	"math/bits"
	"slices"

	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/operators"
	"cel.dev/cel-go/common/overloads"

	"github.com/skewmon/skewmon/internal/model/event"
)

// listCall lowers a function of a state's list, or returns nil if the call is not one.
func (l *lowering) listCall(name string, args []ast.Expr) term {
	switch {
	case name == overloads.Size:
		// These two also take text or maps, which are left to CEL.
		l.partial = true
		x := l.lower(args[0])
		return func(a, b []value) value { return length(x(a, b)) }
	case name == operators.In:
		l.partial = true
		x, list := l.lower(args[0]), l.lower(args[1])
		return func(a, b []value) value { return among(x(a, b), list(a, b)) }
	case slices.Contains(setFunctions, name):
		first, second, scratch := l.wholeList(args[0]), l.wholeList(args[1]), new(itemSet)
		return func(a, b []value) value {
			x, y := first(a, b), second(a, b)
			if x.Kind != event.List || y.Kind != event.List {
				return noValue
			}
			return boolean(relate(name, x, y, scratch.finds))
		}
	default:
		return nil
	}
}

// wholeList is lower, but takes a list of constants for one value, if a state could hold it.
func (l *lowering) wholeList(e ast.Expr) term {
	if e.Kind() != ast.ListKind {
		return l.lower(e)
	}
	var list event.ListBuilder
	for _, item := range e.AsList().Elements() {
		if err := list.Add(literal(item)); err != nil {
			return l.leave()
		}
	}
	return constant(list.Value())
}

// canonical makes a whole double an int. A value then equals an item of a list just if the two are ==.
func canonical(v value) value {
	if f := math.Float64frombits(v.Bits); v.Kind == event.Float && f == math.Trunc(f) && -1<<63 <= f && f < 1<<63 {
		return integer(int64(f))
	}
	return v
}

func length(list value) value {
	if list.Kind != event.List {
		return noValue
	}
	return integer(int64(bulkOf(list).items))
}

func among(x, list value) value {
	if x.Kind >= unsure || list.Kind != event.List {
		return noValue
	}
	x = canonical(x)
	for item := range list.Items {
		if canonical(item) == x {
			return boolean(true)
		}
	}
	return boolean(false)
}

func equalLists(x, y value) bool {
	same := func(x, y value) bool { return canonical(x) == canonical(y) }
	return x.Text == y.Text || slices.EqualFunc(slices.Collect(x.Items), slices.Collect(y.Items), same)
}

// itemSet is a hash table of one list's items, whose memory serves again.
type itemSet struct {
	items []value
	// slots holds one more than an item's index, or 0.
	slots []int32
}

// finds reports whether the presence in a list of some item of another is as given.
func (s *itemSet) finds(list, other value, present bool) bool {
	const shortList = 32
	if len(list.Text) > shortList {
		s.fill(list)
		// The items point into a state.
		defer clear(s.items)
	}
	for item := range other.Items {
		if len(list.Text) <= shortList && is(among(item, list), present) || len(list.Text) > shortList && (*s.slot(canonical(item)) != 0) == present {
			return true
		}
	}
	return false
}

func (s *itemSet) fill(list value) {
	s.items = s.items[:0]
	for item := range list.Items {
		s.items = append(s.items, canonical(item))
	}
	s.slots = append(s.slots[:0], make([]int32, 4<<bits.Len(uint(len(s.items))))...)
	for i, item := range s.items {
		*s.slot(item) = int32(i + 1)
	}
}

var itemSeed = maphash.MakeSeed()

// slot returns the one that holds an item, or else where it belongs.
func (s *itemSet) slot(item value) *int32 {
	var h uint64
	if item.Kind == event.String {
		h = maphash.String(itemSeed, item.Text)
	} else {
		h = maphash.Comparable(itemSeed, item.Bits)
	}
	for ; ; h++ {
		if slot := &s.slots[h&uint64(len(s.slots)-1)]; *slot == 0 || s.items[*slot-1] == item {
			return slot
		}
	}
}
