package rules

import (
	"cmp"
	"errors"
	"slices"

	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/operators"
	"cel.dev/cel-go/common/overloads"
	"cel.dev/cel-go/common/types"

	"github.com/skewmon/skewmon/internal/model/event"
)

// Costs are estimates in nanoseconds. They are never measured, as every replica
// must reach the same answer. A byte of text costs one, so they bound memory too.
const (
	// maxCost bounds one evaluation, one way round.
	maxCost = 25_000_000
	// stepCost is one node of an expression in CEL's interpreter.
	stepCost = 40
	// loweredGain is how many times faster a lowered node is.
	loweredGain = 16
	// startCost is paid each time CEL is asked, and stateByteCost for each byte
	// of the names of a state that CEL is given.
	startCost, stateByteCost = 500, 32
	// parseFactor is for text that is parsed, or quoted in an error.
	parseFactor = 8
	// ordinaryText is the length of the text in an ordinary state.
	ordinaryText = 16
	// unaffordable is where estimates stop growing, so that they cannot overflow.
	unaffordable = 64 * maxCost
)

var (
	errNotAList      = errors.New("a loop must be over a list, since replicas would visit a map in different orders")
	errCostly        = errors.New("the condition is past its cost limit: shorten its lists, nest fewer loops, or build smaller values")
	errCostlyText    = errors.New("the condition is past its cost limit on a state with this much text")
	errCostlyPattern = errors.New("a regular expression is past its cost limit: shorten it, its repeats or the text that it is given")
)

// costBound bounds a condition's cost, apart from its regular expressions. It is
// linear in the longest text that is read.
type costBound struct{ fixed, perByte int }

func (c costBound) at(text int) int { return c.fixed + c.perByte*text }

// longestText is the most text that the condition can afford.
func (c costBound) longestText() int { return (maxCost - c.fixed) / max(c.perByte, 1) }

// boundCost is for states without lists: every list is then written in the
// condition, and the turns of every loop are known. CEL's own estimate and limit
// miss work on untyped values, and charge an operation only once it is done.
func boundCost(e ast.Expr) (costBound, error) {
	var s estimator
	fixed, _ := s.estimate(e)
	if s.err != nil {
		return costBound{}, s.err
	}
	// The estimate is convex in the text, so it stays under the line to any later point.
	// If it has stopped growing at one, the point at half of that is past the limit too.
	for s.text = event.MaxStateBytes; s.text >= ordinaryText; s.text /= 2 {
		cost, _ := s.estimate(e)
		if bound := (costBound{fixed, (cost - fixed + s.text - 1) / s.text}); cost < unaffordable && bound.at(ordinaryText) <= maxCost {
			return bound, nil
		}
	}
	return costBound{}, errCostly
}

// extent bounds a value.
type extent struct {
	// size is the cost of visiting all of it.
	size int
	// list says that it is no map, and has up to length items if it is a list.
	list   bool
	length int
	// item bounds the items of a list, or the values of a map. It is nil if there are none.
	item *extent
}

var (
	scalar    = extent{size: stepCost}
	emptyList = extent{size: stepCost, list: true}
)

func sum(x, y int) int     { return int(min(int64(x)+int64(y), unaffordable)) }
func larger(x, y int) int  { return max(x, y) }
func product(x, y int) int { return int(min(int64(x)*int64(y), unaffordable)) }

func (x extent) element() extent {
	if x.item == nil {
		return scalar
	}
	return *x.item
}

// join bounds a value that is made of x and y. Their sizes and lengths are combined
// by sum if it holds both, and by larger if it is one of them.
func join(x, y extent, combine func(int, int) int) extent {
	joined := extent{combine(x.size, y.size), x.list && y.list, combine(x.length, y.length), cmp.Or(x.item, y.item)}
	if x.item != nil && y.item != nil {
		joined.item = new(join(*x.item, *y.item, larger))
	}
	return joined
}

// estimator finds the worst case, for states whose texts and lists are up to a length.
type estimator struct {
	text, items int
	variables   scope[extent]
	err         error
}

func (s *estimator) estimate(e ast.Expr) (cost int, result extent) {
	switch e.Kind() {
	case ast.IdentKind:
		if bound, ok := s.variables.find(e.AsIdent()); ok {
			return stepCost, bound
		}
		return stepCost, extent{size: stepCost + stateByteCost*s.text, item: new(s.field())}
	case ast.SelectKind:
		cost, result = s.estimate(e.AsSelect().Operand())
		return sum(cost, stepCost), result.element()
	case ast.ListKind:
		return s.collection(e.AsList().Elements())
	case ast.MapKind:
		keys, values := keysAndValues(e.AsMap())
		keyCost, allKeys := s.collection(keys)
		valueCost, allValues := s.collection(values)
		return product(sum(keyCost, valueCost), 2), extent{size: sum(allKeys.size, allValues.size), item: allValues.item}
	case ast.CallKind:
		return s.call(e.AsCall())
	case ast.ComprehensionKind:
		return s.loop(e.AsComprehension())
	default:
		text, _ := e.AsLiteral().(types.String)
		raw, _ := e.AsLiteral().(types.Bytes)
		return stepCost, extent{size: stepCost + len(text) + len(raw)}
	}
}

func (s *estimator) collection(items []ast.Expr) (cost int, result extent) {
	result = emptyList
	for _, e := range items {
		itemCost, item := s.estimate(e)
		cost, result = sum(cost, itemCost), join(result, extent{item.size, true, 1, &item}, sum)
	}
	return sum(cost, result.size), result
}

var (
	// copiers give a value as large as their arguments. Other functions give a small one.
	copiers = []string{operators.Add, overloads.TypeConvertDyn, overloads.TypeConvertString, overloads.TypeConvertBytes}
	parsers = []string{
		overloads.TypeConvertBool, overloads.TypeConvertInt, overloads.TypeConvertUint, overloads.TypeConvertDouble,
		overloads.TypeConvertTimestamp, overloads.TypeConvertDuration,
	}
)

// call relies on every function taking time, and giving a value, in proportion to
// its arguments. The exception is `matches`, which pays as it runs.
func (s *estimator) call(call ast.CallExpr) (cost int, result extent) {
	var args []extent
	all := extent{list: true}
	for _, e := range operands(call) {
		argCost, arg := s.estimate(e)
		cost, args, all = sum(cost, argCost), append(args, arg), join(all, arg, sum)
	}
	switch name := call.FunctionName(); {
	case name == operators.Conditional:
		return sum(cost, stepCost), join(args[1], args[2], larger)
	case name == operators.Index:
		return sum(cost, args[1].size), args[0].element()
	case slices.Contains(copiers, name):
		// Lists are joined without copying, so each join slows the reading of every item.
		all.size = sum(all.size, product(all.length, stepCost))
		return sum(cost, all.size), all
	case slices.Contains(setFunctions, name):
		return sum(cost, setCost(args[0], args[1])), scalar
	case slices.Contains(parsers, name):
		return sum(cost, product(all.size, parseFactor)), scalar
	default:
		return sum(cost, all.size), scalar
	}
}

// loop relies on CEL's macros, whose steps only add to the accumulator.
func (s *estimator) loop(loop ast.ComprehensionExpr) (cost int, result extent) {
	listCost, over := s.estimate(loop.IterRange())
	if !over.list {
		s.err = errNotAList
	}
	initCost, start := s.estimate(loop.AccuInit())
	outer := s.variables
	s.variables = outer.with(loop.AccuVar(), start).with(loop.IterVar(), over.element())
	testCost, _ := s.estimate(loop.LoopCondition())
	turnCost, added := s.estimate(loop.LoopStep())
	s.variables = outer
	turns := over.length
	cost = sum(sum(sum(listCost, over.size), initCost), product(turns, sum(testCost, turnCost)))
	if loop.AccuInit().Kind() != ast.ListKind {
		return cost, scalar
	}
	return cost, extent{product(turns, added.size), true, product(turns, added.length), added.item}
}
