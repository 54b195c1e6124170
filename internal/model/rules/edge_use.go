package rules

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/operators"
	"cel.dev/cel-go/common/overloads"
	"cel.dev/cel-go/common/types"

	"github.com/skewmon/skewmon/internal/model/event"
)

// To CEL a number and a text are just unequal, so a column of the wrong kind would hide violations or invent them.
// Its checker cannot tell, since a state's fields have no types, and then neither has a.x - b.x. This file works out
// from the operators what each use of a column needs, so that the topology can be refused as it is read.

// kinds is a set of the kinds of column. Times count as numbers.
type kinds uint8

const (
	numberKind kinds = 1 << iota
	textKind
	boolKind
	anyKind = numberKind | textKind | boolKind
)

func (k kinds) String() string {
	var names []string
	for bit, name := range []string{"a number", "text", "true or false"} {
		if k&(1<<bit) != 0 {
			names = append(names, name)
		}
	}
	return strings.Join(names, " or ")
}

func kindsOfValue(v event.Value) kinds {
	switch {
	case numeric(v):
		return numberKind
	case v.Kind == event.String:
		return textKind
	case v.Kind == event.Bool:
		return boolKind
	}
	return anyKind
}

// conversions are those that can fail.
var conversions = map[string]*types.Type{
	overloads.TypeConvertInt: types.IntType, overloads.TypeConvertUint: types.UintType, overloads.TypeConvertDouble: types.DoubleType,
	overloads.TypeConvertBool: types.BoolType, overloads.TypeConvertDuration: types.DurationType, overloads.TypeConvertTimestamp: types.TimestampType,
}

// signature returns what a function's operands and its result can be.
func signature(function string) (takes, gives kinds) {
	switch function {
	case operators.Subtract, operators.Multiply, operators.Divide, operators.Modulo, operators.Negate:
		return numberKind, numberKind
	case operators.LogicalAnd, operators.LogicalOr, operators.LogicalNot:
		return boolKind, boolKind
	case overloads.StartsWith, overloads.EndsWith, overloads.Contains, overloads.Matches:
		return textKind, boolKind
	case overloads.Size:
		return textKind, numberKind
	case overloads.TypeConvertString:
		return anyKind, textKind
	}
	switch {
	case compares(function) || function == overloads.TypeConvertBool:
		return anyKind, boolKind
	case conversions[function] != nil:
		return anyKind, numberKind
	case strings.HasPrefix(function, "math.is"):
		return numberKind, boolKind
	case strings.HasPrefix(function, "math."):
		return numberKind, numberKind
	}
	return anyKind, anyKind
}

func compares(function string) bool {
	_, orders := orderings[function]
	return orders || slices.Contains([]string{operators.Equals, operators.NotEquals, operators.In, intersectsFunction, containsFunction, equivalentFunction}, function)
}

// kindsOf returns what an expression can give. A list has the kinds of its items, and a map those of its keys.
func kindsOf(e ast.Expr) kinds {
	if args := arguments(e, operators.Add); args != nil {
		return kindsOf(args[0]) & kindsOf(args[1])
	}
	keys, _ := keysAndValues(e.AsMap())
	choices := slices.Concat(e.AsList().Elements(), keys, arguments(e, overloads.TypeConvertDyn))
	if args := arguments(e, operators.Conditional); args != nil {
		choices = args[1:]
	}
	var k kinds
	for _, part := range choices {
		k |= kindsOf(part)
	}
	if k != 0 {
		return k
	}
	_, gives := signature(e.AsCall().FunctionName())
	return gives & kindsOfValue(literal(e))
}

// need is what a part of a condition must be.
type need struct {
	kinds kinds
	// conversion is the function, such as int, that it is given to.
	conversion string
	// sized says that only its size is taken, so that it may also be a list of anything.
	sized bool
}

// ofOperand returns what a call's operand must be, if n is what the call must be.
func (n need) ofOperand(call ast.CallExpr, i int) need {
	function := call.FunctionName()
	switch {
	case conversions[function] != nil || function == overloads.TypeConvertString:
		return need{kinds: anyKind, conversion: function}
	case function == overloads.Size:
		return need{kinds: textKind, sized: true}
	case compares(function):
		return need{kinds: kindsOf(call.Args()[1-i])}
	case function == operators.Index && i == 1:
		return need{kinds: kindsOfKey(call.Args()[0])}
	case function == operators.Add:
		return need{kinds: n.kinds & kindsOf(call.Args()[1-i]), sized: n.sized}
	case function == operators.Conditional && i == 0:
		return need{kinds: boolKind}
	case function == operators.Conditional || function == overloads.TypeConvertDyn:
		return n
	}
	takes, _ := signature(function)
	return need{kinds: takes}
}

// kindsOfKey returns what an expression can be indexed by.
func kindsOfKey(e ast.Expr) kinds {
	switch e.Kind() {
	case ast.MapKind:
		return kindsOf(e)
	case ast.ListKind:
		return numberKind
	default:
		return anyKind
	}
}

func addNeeds(set []need, more ...need) []need {
	for _, n := range more {
		if !slices.Contains(set, n) {
			set = append(set, n)
		}
	}
	return set
}

// edgeUse is what a rule needs of a column.
type edgeUse struct {
	rule string
	need
}

// edgeUses has those of one topology, by column. Each need is there once.
type edgeUses map[string][]edgeUse

// collect adds the uses in a part of a rule's condition, given all that is needed of that part.
// What a loop needs of its variable, it needs of its list.
func (all edgeUses) collect(rule string, e ast.Expr, loops scope[*[]need], needs ...need) {
	of, column := selection(e)
	switch anything := (need{kinds: anyKind}); {
	case of != nil && isEdge(of):
		if _, hidden := loops.find(of.AsIdent()); !hidden && !e.AsSelect().IsTestOnly() {
			all.add(rule, column, needs)
		}
	case of != nil:
		all.collect(rule, of, loops, anything)
	case e.Kind() == ast.CallKind:
		call, operands := e.AsCall(), e.AsCall().Args()
		if call.IsMemberFunction() {
			operands = append(slices.Clip(operands), call.Target())
		}
		for i, operand := range operands {
			var passed []need
			for _, n := range needs {
				passed = addNeeds(passed, n.ofOperand(call, i))
			}
			all.collect(rule, operand, loops, passed...)
		}
	case e.Kind() == ast.ListKind:
		var ofItems []need
		for _, n := range needs {
			if n.sized {
				n = anything
			}
			ofItems = addNeeds(ofItems, n)
		}
		for _, item := range e.AsList().Elements() {
			all.collect(rule, item, loops, ofItems...)
		}
	case e.Kind() == ast.MapKind:
		for _, part := range slices.Concat(keysAndValues(e.AsMap())) {
			all.collect(rule, part, loops, anything)
		}
	case e.Kind() == ast.ComprehensionKind:
		var ofItems []need
		loop := e.AsComprehension()
		all.collect(rule, loop.LoopStep(), loops.with(loop.IterVar(), &ofItems), anything)
		all.collect(rule, loop.IterRange(), loops, ofItems...)
	default:
		if ofItems, found := loops.find(e.AsIdent()); found {
			*ofItems = addNeeds(*ofItems, needs...)
		}
	}
}

func (all edgeUses) add(rule, column string, needs []need) {
	for _, n := range needs {
		if !slices.ContainsFunc(all[column], func(u edgeUse) bool { return u.need == n }) {
			all[column] = append(all[column], edgeUse{rule, n})
		}
	}
}

// dressedNumber is a number with a sign, marks between its thousands, or a unit. 007, 10.0.0.1 and 12ab34 are names.
var dressedNumber = regexp.MustCompile(`^[^\pL\d]*(0|[1-9]\d*)(([,'’]\d{3})*(\.\d+)?|(\.\d{3}){0,2}(,\d+)?)(\pZ.*|\D*)$`)

// check returns why a rule cannot use a column's value, if so.
func (all edgeUses) check(column, written string, v event.Value) error {
	for _, u := range all[column] {
		switch to := conversions[u.conversion]; {
		case to != nil && types.IsError(types.DefaultTypeAdapter.NativeToValue(v.Any()).ConvertToType(to)):
			return fmt.Errorf("the rule %q needs something that %s() can read", u.rule, u.conversion)
		case u.conversion == overloads.TypeConvertString && types.DefaultTypeAdapter.NativeToValue(v.Any()).ConvertToType(types.StringType) != types.String(written):
			return fmt.Errorf("that is read as %v, which string() in the rule %q would write otherwise: list the edges in the rules file, with such text in quotes", kindsOfValue(v), u.rule)
		case u.kinds != 0 && u.kinds&kindsOfValue(v) == 0:
			return fmt.Errorf("the rule %q needs %v, and that is %v", u.rule, u.kinds, kindsOfValue(v))
		case v.Kind == event.String && u.conversion == "" && u.kinds&numberKind != 0 && dressedNumber.MatchString(v.Text):
			return fmt.Errorf("that is text, which the rule %q may compare with a number: write just the number, or string(edge.%s) in the rule if text is meant", u.rule, column)
		}
	}
	return nil
}
