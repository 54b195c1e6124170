package rules

import (
	"slices"
	"sync"

	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/operators"
	"github.com/cespare/xxhash/v2"

	"github.com/skewmon/skewmon/internal/model/event"
)

// Element is a hash of an item that a state may share with another, and of its class. Of the eleven bits below OfB, some are set.
type Element uint32

// OfB is set in the elements that a state offers as b, unless the rule reads the same list of both sides.
const OfB Element = 1 << 31

// Sharing serves a rule that holds only if two states share an item. Such a pair matches, or fails to
// evaluate, only if one class is Wild, or an element of one state is that of the other with Flip applied.
// It is safe for concurrent use.
type Sharing struct {
	// Flip is 0 or OfB.
	Flip Element
	idle sync.Pool
}

// NewSharing returns nil unless one of the parts that && joins is sets.intersects(a.f, b.g), a.f in b.g or a.f.exists(x, x in b.g).
// It reads the states of processes with the given role.
func (r *Rule) NewSharing(role Role) *Sharing {
	newMatcher := r.matcherMaker()
	first := newElementReader(newMatcher(), role)
	if first == nil {
		return nil
	}
	return &Sharing{Flip: first.flip, idle: sync.Pool{New: func() any { return newElementReader(newMatcher(), role) }}}
}

// Borrow returns a reader for one goroutine, until Return.
func (s *Sharing) Borrow() *ElementReader {
	r, _ := s.idle.Get().(*ElementReader)
	return r
}

// Return undoes Borrow.
func (s *Sharing) Return(r *ElementReader) { s.idle.Put(r) }

// overlap is an expression that is true just if a field of a and one of b share an item.
type overlap [2]struct {
	slot int
	// single says that the field is itself the item.
	single bool
}

// findOverlap recognises one.
func (l *lowering) findOverlap(e ast.Expr) (o overlap, ok bool) {
	args, single := arguments(e, intersectsFunction), false
	if in := arguments(e, operators.In); in != nil {
		args, single = in, true
	} else if e.Kind() == ast.ComprehensionKind {
		args = searchedLists(e.AsComprehension())
	}
	var found sides
	for i, arg := range args {
		if side, slot, ok := l.field(arg); ok && !arg.AsSelect().IsTestOnly() && (side == sideA || side == sideB) {
			found |= side
			o[side/sideB].slot, o[side/sideB].single = slot, single && i == 0
		}
	}
	return o, found == sideA|sideB
}

// searchedLists returns x and y if a loop is x.exists(item, item in y).
func searchedLists(loop ast.ComprehensionExpr) []ast.Expr {
	step := arguments(loop.LoopStep(), operators.LogicalOr)
	if step == nil || loop.IterVar() == "a" || loop.IterVar() == "b" {
		return nil
	}
	if in := arguments(step[1], operators.In); in != nil && in[0].AsIdent() == loop.IterVar() {
		return []ast.Expr{loop.IterRange(), in[1]}
	}
	return nil
}

// ElementReader finds the elements of states.
type ElementReader struct {
	m        *matcher
	role     Role
	flip     Element
	elements []Element
	// last has the newest long list of each side.
	last [2]lastList
	// bare says that one list is all that decides a class. No state of up to affordable bytes is too long.
	bare       bool
	affordable int
}

func newElementReader(from Matcher, role Role) *ElementReader {
	m, ok := from.(*matcher)
	if !ok || m.overlap == nil {
		return nil
	}
	// With less room, what two cores write for every state would share a cache line.
	const room = 64
	r := &ElementReader{m: m, role: role, flip: OfB, elements: make([]Element, 0, room)}
	m.a.slots = slices.Grow(m.a.slots, room)
	if m.overlap[0] == m.overlap[1] {
		r.flip, r.bare = 0, len(m.keys)+len(m.guards[0])+len(m.guards[1]) == 0
	}
	for size := ordinaryText; size <= min(m.longest, event.MaxStateBytes) && m.listCosts.affords(size); size *= 2 {
		r.affordable = size
	}
	return r
}

// Read returns a state's class, which takes the place of the Matcher's, and its elements. Those
// may repeat, and are the caller's until the next call. Only Never and Wild have none.
func (r *ElementReader) Read(s event.State) (Class, []Element) {
	m := r.m
	fields := m.load(&m.a, s)
	if len(s.Shape)+len(s.Values) > r.affordable && (m.tooLong(s) || m.listsTooLong(s)) {
		return Wild, nil
	}
	r.elements = r.elements[:0]
	if v := &fields[m.overlap[0].slot]; r.bare && v.Kind == event.List && v.Text != "" {
		r.add(*v, firstHash, 0)
		return firstHash, r.elements
	}
	as := [2]Class{Never, Never}
	if r.role&RoleA != 0 {
		as[0] = m.classAs(0, fields, m.unknown)
	}
	if r.role&RoleB != 0 {
		as[1] = m.classAs(1, m.unknown, fields)
	}
	for side, f := range m.overlap {
		switch v := &fields[f.slot]; {
		case as[side] == Never:
		case v.Kind >= unsure || (v.Kind == event.List) == f.single:
			return Wild, nil
		case !f.single && v.Text == "":
			as[side] = Never
		}
	}
	class := eitherSide(as[0], as[1])
	if class < firstHash {
		return class, nil
	}
	if as[0] != Never {
		r.add(fields[m.overlap[0].slot], class, 0)
	}
	if as[1] != Never && (r.flip != 0 || as[0] == Never) {
		r.add(fields[m.overlap[1].slot], class, r.flip)
	}
	return class, r.elements
}

func (r *ElementReader) add(v value, class Class, side Element) {
	if v.Kind != event.List {
		r.elements = append(r.elements, elementOf(v, class)|side)
		return
	}
	if len(v.Text) >= longList {
		r.elements = append(r.elements, r.last[side/OfB].follow(v, class, side)...)
		return
	}
	if v.HasInts() {
		for n := range v.Ints {
			r.elements = append(r.elements, mixElement(uint64(n), class)|side)
		}
		return
	}
	for item := range v.Items {
		r.elements = append(r.elements, elementOf(item, class)|side)
	}
}

func elementOf(item value, class Class) Element {
	h := item.Bits
	switch item.Kind {
	case event.String:
		h = xxhash.Sum64String(item.Text)
	case event.Float:
		h = canonical(item).Bits
	}
	return mixElement(h, class)
}

// mixElement spreads consecutive numbers evenly over the upper bits, so that channels do not collide.
func mixElement(h uint64, class Class) Element {
	const least = 1 << 20
	e := Element((h ^ h>>32 + uint64(class)<<40) * mixer >> 33)
	if e < least {
		return e + least
	}
	return e
}

// Shared is the items that a field of one state and a field of another have in common.
type Shared struct {
	Fields [2]string
	Items  []event.Value
}

// Shared lists what two states have in common wherever the condition tests for that, each way round that it holds.
func (r *Rule) Shared(x, y event.State) (shared []Shared) {
	c, _ := compile(r.When, r.Over)
	if c == nil {
		return nil
	}
	var l lowering
	states := [2]event.State{x, y}
	for first := range states {
		if holds, err := c.eval(states[first], states[1-first], &budget{maxCost}); !holds && err == nil {
			continue
		}
		ast.PreOrderVisit(c.tree, ast.NewExprVisitor(func(e ast.Expr) {
			o, ok := l.findOverlap(e)
			if !ok {
				return
			}
			names := [2]string{l.fields[o[first].slot], l.fields[o[1-first].slot]}
			items := commonItems(itemsOf(x, names[0]), itemsOf(y, names[1]))
			if len(items) > 0 && !slices.ContainsFunc(shared, func(s Shared) bool { return s.Fields == names }) {
				shared = append(shared, Shared{names, items})
			}
		}))
	}
	return shared
}

// itemsOf returns those of a field that is a list, or else the field itself.
func itemsOf(s event.State, name string) []value {
	for f := range s.Fields() {
		if f.Name == name && f.Kind == event.List {
			return slices.Collect(f.Items)
		} else if f.Name == name {
			return []value{f.Value}
		}
	}
	return nil
}

func commonItems(xs, ys []value) (common []value) {
	left := map[value]bool{}
	for _, y := range ys {
		left[canonical(y)] = true
	}
	for _, x := range xs {
		if left[canonical(x)] {
			common, left[canonical(x)] = append(common, x), false
		}
	}
	return common
}
