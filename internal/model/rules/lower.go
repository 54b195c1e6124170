package rules

import (
	"slices"
	"strings"

	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/operators"
	"cel.dev/cel-go/common/types"

	"github.com/skewmon/skewmon/internal/model/event"
)

// A term is an expression lowered to a closure. It reads the fields of a (or p)
// and of b, by slot, and gives either CEL's own result or noValue. Because CEL's
// && and || ignore an error when the other side decides, a term can be sure of
// the whole while it is unsure of a part.
type term func(a, b []value) value

// sides is the set of states that an expression reads.
type sides uint8

const (
	sideA sides = 1 << iota
	sideB
)

var (
	unary = map[string]func(value) value{
		operators.LogicalNot: not, operators.Negate: negate, "math.abs": abs, "double": toDouble,
	}
	binary = map[string]func(x, y value) value{
		operators.Equals: equal, operators.NotEquals: func(x, y value) value { return not(equal(x, y)) },
		operators.Add: add, operators.Subtract: subtract, operators.Multiply: multiply,
		operators.Divide: divide, operators.Modulo: remainder,
		"startsWith": onText(strings.HasPrefix), "endsWith": onText(strings.HasSuffix), "contains": onText(strings.Contains),
	}
	// orderings holds each comparison's result for less, equal and greater.
	orderings = map[string][3]bool{
		operators.Less: {true, false, false}, operators.LessEquals: {true, true, false},
		operators.Greater: {false, false, true}, operators.GreaterEquals: {false, true, true},
	}
)

// lowering gives each field that a condition reads a slot.
type lowering struct {
	fields    []string
	variables scope[*value]
	// edge will hold the values of the edge, by slot.
	edge *[]value
	// partial says that something is always left to CEL.
	partial bool
}

// leave stands for an expression that is left to CEL.
func (l *lowering) leave() term {
	l.partial = true
	return constant(noValue)
}

func constant(v value) term { return func(_, _ []value) value { return v } }

func (l *lowering) lower(e ast.Expr) term {
	if variable, ok := l.variables.find(e.AsIdent()); ok {
		return func(_, _ []value) value { return *variable }
	}
	if side, slot, ok := l.field(e); ok {
		return readField(side, slot, e.Kind() == ast.SelectKind && e.AsSelect().IsTestOnly())
	}
	if slot, ok := l.edgeValue(e); ok {
		values := l.edge
		return func(_, _ []value) value { return (*values)[slot] }
	}
	switch e.Kind() {
	case ast.LiteralKind:
		return constant(literal(e))
	case ast.CallKind:
		return l.call(e.AsCall())
	case ast.ComprehensionKind:
		return l.loop(e.AsComprehension())
	default:
		return l.leave()
	}
}

func literal(e ast.Expr) value {
	switch v := e.AsLiteral().(type) {
	case types.Bool:
		return boolean(bool(v))
	case types.Int:
		return integer(int64(v))
	case types.Double:
		return double(float64(v))
	case types.String:
		return value{Kind: event.String, Text: string(v)}
	case types.Null:
		return value{Kind: event.Null}
	default:
		return noValue
	}
}

// field recognises a.name, a["name"] and has(a.name).
func (l *lowering) field(e ast.Expr) (side sides, slot int, ok bool) {
	state, name := selection(e)
	if state == nil || state.Kind() != ast.IdentKind || reads(state) == 0 {
		return 0, 0, false
	}
	if _, hidden := l.variables.find(state.AsIdent()); hidden {
		return 0, 0, false
	}
	return reads(state), l.slot(name), true
}

func (l *lowering) slot(name string) int {
	if !slices.Contains(l.fields, name) {
		l.fields = append(l.fields, name)
	}
	return slices.Index(l.fields, name)
}

func readField(side sides, slot int, presence bool) term {
	read := term(func(a, _ []value) value { return a[slot] })
	if side == sideB {
		read = func(_, b []value) value { return b[slot] }
	}
	if !presence {
		return read
	}
	return func(a, b []value) value {
		if kind := read(a, b).Kind; kind != unsure {
			return boolean(kind != absent)
		}
		return noValue
	}
}

// operands lists a call's arguments, after its receiver if it has one.
func operands(call ast.CallExpr) []ast.Expr {
	if call.IsMemberFunction() {
		return slices.Concat([]ast.Expr{call.Target()}, call.Args())
	}
	return call.Args()
}

func (l *lowering) call(call ast.CallExpr) term {
	name, args := call.FunctionName(), operands(call)
	if name == operators.In && args[1].Kind() == ast.ListKind {
		return member(l.lower(args[0]), l.list(args[1]))
	}
	if t := l.listCall(name, args); t != nil {
		return t
	}
	terms := make([]term, len(args))
	for i, arg := range args {
		terms[i] = l.lower(arg)
	}
	switch results, ordering := orderings[name]; {
	case name == operators.LogicalAnd || name == operators.LogicalOr:
		return logical(terms[0], terms[1], name == operators.LogicalOr)
	case name == operators.Conditional:
		return conditional(terms[0], terms[1], terms[2])
	case ordering:
		return compare(terms[0], terms[1], results)
	case len(terms) == 1 && unary[name] != nil:
		f, x := unary[name], terms[0]
		return func(a, b []value) value { return f(x(a, b)) }
	case len(terms) == 2 && binary[name] != nil:
		f, x, y := binary[name], terms[0], terms[1]
		return func(a, b []value) value { return f(x(a, b), y(a, b)) }
	default:
		return l.leave()
	}
}

// logical is || if true decides the result, and && if false does.
func logical(x, y term, decides bool) term {
	return func(a, b []value) value {
		left := x(a, b)
		if is(left, decides) {
			return left
		}
		if right := y(a, b); is(right, decides) || left.Kind == event.Bool && right.Kind == event.Bool {
			return right
		}
		return noValue
	}
}

func conditional(test, yes, no term) term {
	return func(a, b []value) value {
		result := noValue
		if t := test(a, b); is(t, true) {
			result = yes(a, b)
		} else if is(t, false) {
			result = no(a, b)
		}
		return result
	}
}

func compare(x, y term, results [3]bool) term {
	return func(a, b []value) value {
		if sign, ok := order(x(a, b), y(a, b)); ok {
			return boolean(results[sign+1])
		}
		return noValue
	}
}

// arguments returns those of e if it calls the function, or else nil.
func arguments(e ast.Expr, function string) []ast.Expr {
	if e.Kind() == ast.CallKind && e.AsCall().FunctionName() == function {
		return e.AsCall().Args()
	}
	return nil
}

// readsWhole gives a slot to every field that e names, and reports whether it also
// uses a state in some other way.
func (l *lowering) readsWhole(e ast.Expr) bool {
	otherUses := 0
	ast.PreOrderVisit(e, ast.NewExprVisitor(func(e ast.Expr) {
		if _, _, ok := l.field(e); ok {
			otherUses--
		} else if e.Kind() == ast.IdentKind && reads(e) != 0 {
			otherUses++
		}
	}))
	return otherUses > 0
}

// conjuncts splits e at its outermost &&s.
func conjuncts(e ast.Expr) []ast.Expr {
	if args := arguments(e, operators.LogicalAnd); args != nil {
		return append(conjuncts(args[0]), conjuncts(args[1])...)
	}
	return []ast.Expr{e}
}

func reads(e ast.Expr) (s sides) {
	ast.PreOrderVisit(e, ast.NewExprVisitor(func(e ast.Expr) {
		switch strings.TrimPrefix(e.AsIdent(), ".") { // a dot reaches past a loop's variable
		case "a", "p":
			s |= sideA
		case "b":
			s |= sideB
		}
	}))
	return s
}
