package rules

import (
	"errors"
	"math/bits"

	"cel.dev/cel-go/common/ast"

	"github.com/skewmon/skewmon/internal/model/event"
)

var errCostlyLists = errors.New("the condition is past its cost limit on lists this long: compare them with `sets`, not by a loop around another loop or `in`")

// bulk is what the cost of a condition depends on: the longest text that it reads, and the most items of a list.
type bulk struct{ text, items int }

func (x bulk) with(y bulk) bulk { return bulk{max(x.text, y.text), max(x.items, y.items)} }

func bulkOf(v value) (b bulk) {
	if v.Kind != event.List {
		return bulk{text: len(v.Text)}
	}
	for item := range v.Items {
		b = bulk{max(b.text, len(item.Text)), b.items + 1}
	}
	return b
}

// listCosts bounds a condition's cost on states that have lists. Loops multiply it, so no line will do.
type listCosts struct {
	tree  ast.Expr
	known map[bulk]int
	// affordable is a number of bytes up to which no state is too much.
	affordable int
}

// at rounds up to powers of two, which keeps the estimates few.
func (c *listCosts) at(b bulk) int {
	b = bulk{1 << bits.Len(uint(max(b.text, 1)-1)), 1 << bits.Len(uint(max(b.items, 1)-1))}
	cost, ok := c.known[b]
	if !ok {
		cost, _ = (&estimator{text: b.text, items: b.items}).estimate(c.tree)
		c.known[b] = cost
	}
	return cost
}

// affords reports whether any state of so many bytes is within the limit.
func (c *listCosts) affords(bytes int) bool {
	if bytes > c.affordable && c.at(bulk{bytes, bytes}) <= maxCost {
		c.affordable = bytes
	}
	return bytes <= c.affordable
}

// bulk measures a state, which an operand holds.
func (m *matcher) bulk(s event.State, o *operand) (b bulk) {
	if m.whole {
		for f := range s.Fields() {
			b = b.with(bulkOf(f.Value))
		}
		return b.with(bulk{text: stateBytes(s)})
	}
	for _, v := range o.slots {
		b = b.with(bulkOf(v))
	}
	return b
}

// listsTooLong reports whether a state, which is loaded as a, is too much for the condition whatever the other is.
func (m *matcher) listsTooLong(s event.State) bool {
	return m.a.lists && !m.listCosts.affords(stateBytes(s)) && m.listCosts.at(m.bulk(s, &m.a)) > maxCost
}

// weighLists sets listCost for the states that are loaded.
func (m *matcher) weighLists(a, b event.State) {
	m.listCost = 0
	if m.a.lists || m.b.lists {
		m.listCost = m.listCosts.at(m.bulk(a, &m.a).with(m.bulk(b, &m.b)))
	}
}

// field bounds any field of a state.
func (s *estimator) field() extent {
	x := extent{size: stepCost + s.text, list: true, length: s.items}
	if s.items > 0 {
		x.size += s.items*stepCost + min(s.items*s.text, event.MaxListBytes)
		x.item = &extent{size: stepCost + s.text}
	}
	return x
}

// setCost is that of one of the setFunctions, which hash all items but lists and maps.
func setCost(x, y extent) int {
	const hashFactor = 2
	if x.element().item == nil && y.element().item == nil {
		return product(sum(x.size, y.size), hashFactor)
	}
	return product(sum(x.size, y.size), sum(x.length, y.length))
}
