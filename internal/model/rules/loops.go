package rules

import (
	"cel.dev/cel-go/common/ast"

	"github.com/skewmon/skewmon/internal/model/event"
)

// list is a list that the condition spells out, lowered.
type list struct {
	values []value
	// computed are the items that are not constants, each with its place in values.
	computed []listItem
}

type listItem struct {
	index int
	term  term
}

func (l *lowering) list(e ast.Expr) *list {
	items := e.AsList().Elements()
	result := &list{values: make([]value, len(items))}
	for i, item := range items {
		if result.values[i] = literal(item); result.values[i].Kind == unsure {
			result.computed = append(result.computed, listItem{i, l.lower(item)})
		}
	}
	return result
}

// fill computes the values. It reports whether all are sure, since an error in
// any one is an error of the whole list.
func (s *list) fill(a, b []value) bool {
	for _, item := range s.computed {
		v := item.term(a, b)
		if v.Kind >= unsure {
			return false
		}
		s.values[item.index] = v
	}
	return true
}

// member lowers `in`.
func member(x term, items *list) term {
	return func(a, b []value) value {
		v := x(a, b)
		if v.Kind >= unsure || !items.fill(a, b) {
			return noValue
		}
		for _, item := range items.values {
			if same := equal(v, item); !is(same, false) {
				return same
			}
		}
		return boolean(false)
	}
}

// loop lowers exists, all and exists_one. It does not stop early, as their steps
// pass over the remaining items once the result is known.
func (l *lowering) loop(loop ast.ComprehensionExpr) term {
	if loop.AccuInit().Kind() != ast.LiteralKind {
		return l.leave()
	}
	// The items are those that the condition spells out, or those of a state's list.
	items, held, start := new(list), constant(value{Kind: event.List}), literal(loop.AccuInit())
	if loop.IterRange().Kind() == ast.ListKind {
		items = l.list(loop.IterRange())
	} else {
		held = l.lower(loop.IterRange())
	}
	var item, accumulator value
	outer := l.variables
	l.variables = outer.with(loop.AccuVar(), &accumulator).with(loop.IterVar(), &item)
	step, result := l.lower(loop.LoopStep()), l.lower(loop.Result())
	l.variables = outer
	return func(a, b []value) value {
		list := held(a, b)
		if list.Kind != event.List || !items.fill(a, b) {
			return noValue
		}
		accumulator = start
		for _, item = range items.values {
			accumulator = step(a, b)
		}
		for item = range list.Items {
			accumulator = step(a, b)
		}
		return result(a, b)
	}
}
