package rules

import (
	"math"
	"math/big"
	"slices"
	"time"

	"cel.dev/cel-go/common/functions"
	"cel.dev/cel-go/common/operators"
	"cel.dev/cel-go/common/overloads"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
	"cel.dev/cel-go/common/types/traits"
	"cel.dev/cel-go/interpreter"
)

// replacements stand in for the functions of CEL that round an int to compare it
// with a double, or that consult the machine's time zone.
var replacements = map[string]functions.FunctionOp{
	operators.Equals:               func(args ...ref.Val) ref.Val { return types.Bool(equalExactly(args[0], args[1])) },
	operators.NotEquals:            func(args ...ref.Val) ref.Val { return types.Bool(!equalExactly(args[0], args[1])) },
	operators.In:                   func(args ...ref.Val) ref.Val { return containsExactly(args[1], args[0]) },
	operators.Less:                 ordering(operators.Less),
	operators.LessEquals:           ordering(operators.LessEquals),
	operators.Greater:              ordering(operators.Greater),
	operators.GreaterEquals:        ordering(operators.GreaterEquals),
	leastFunction:                  extreme(leastFunction, types.IntNegOne),
	greatestFunction:               extreme(greatestFunction, types.IntOne),
	overloads.TypeConvertTimestamp: toTimestamp,
	intersectsFunction:             setFunction(intersectsFunction),
	containsFunction:               setFunction(containsFunction),
	equivalentFunction:             setFunction(equivalentFunction),
}

// These are what math.least and math.greatest expand to.
const leastFunction, greatestFunction = "math.@min", "math.@max"

// replaceFunctions returns the decorator for one program.
func replaceFunctions() interpreter.InterpretableDecoratorV2 {
	literals := &budget{maxLiteralCost}
	return func(step interpreter.InterpretableV2) (interpreter.InterpretableV2, error) {
		call, ok := step.(interpreter.InterpretableCall)
		switch {
		case ok && call.Function() == overloads.Matches:
			return newMatchCall(call, literals)
		case ok && replacements[call.Function()] != nil:
			return interpreter.NewCall(call.ID(), call.Function(), call.OverloadID(), call.Args(), replacements[call.Function()]), nil
		default:
			return step, nil
		}
	}
}

func noOverload(function string) ref.Val { return types.NewErr("no such overload: %s", function) }

// toTimestamp keeps the offset that the text gave. Go's parser takes an offset that
// the machine's zone also has to mean that zone, summer time and all.
func toTimestamp(args ...ref.Val) ref.Val {
	converted := args[0].ConvertToType(types.TimestampType)
	t, ok := converted.(types.Timestamp)
	if !ok {
		return converted
	}
	_, offset := t.Zone()
	return types.Timestamp{Time: t.In(time.FixedZone("", offset))}
}

// exact returns a number without rounding, or nil for anything else. It must not be NaN.
func exact(v ref.Val) *big.Float {
	switch n := v.(type) {
	case types.Int:
		return new(big.Float).SetInt64(int64(n))
	case types.Uint:
		return new(big.Float).SetUint64(uint64(n))
	case types.Double:
		return big.NewFloat(float64(n))
	default:
		return nil
	}
}

// breakTie orders two values that CEL holds equal. Only a tie can come of rounding.
func breakTie(x, y ref.Val) types.Int {
	if x.Type() == y.Type() {
		return 0
	}
	if m, n := exact(x), exact(y); m != nil && n != nil {
		return types.Int(m.Cmp(n))
	}
	return 0
}

// compareExactly gives -1, 0, 1 or an error.
func compareExactly(function string, x, y ref.Val) ref.Val {
	comparer, ok := x.(traits.Comparer)
	if !ok {
		return noOverload(function)
	}
	if sign := comparer.Compare(y); sign != types.IntZero {
		return sign
	}
	return breakTie(x, y)
}

func isNaN(v ref.Val) bool {
	f, ok := v.(types.Double)
	return ok && math.IsNaN(float64(f))
}

func ordering(function string) functions.FunctionOp {
	results := orderings[function]
	return func(args ...ref.Val) ref.Val {
		if _, ordered := args[0].(traits.Comparer); ordered && slices.ContainsFunc(args, isNaN) {
			return types.False
		}
		result := compareExactly(function, args[0], args[1])
		if sign, ok := result.(types.Int); ok {
			return types.Bool(results[sign+1])
		}
		return result
	}
}

func equalExactly(x, y ref.Val) bool { return types.Equal(x, y) == types.True && noneRounded(x, y) }

// noneRounded looks through two values that CEL holds equal.
func noneRounded(x, y ref.Val) bool {
	switch x := x.(type) {
	case traits.Lister:
		other, _ := y.(traits.Lister)
		for i := types.IntZero; i != x.Size(); i++ {
			if !noneRounded(x.Get(i), other.Get(i)) {
				return false
			}
		}
		return true
	case traits.Mapper:
		other, _ := y.(traits.Mapper)
		for keys := x.Iterator(); keys.HasNext() == types.True; {
			if key := keys.Next(); !noneRounded(x.Get(key), other.Get(key)) {
				return false
			}
		}
		return true
	default:
		return breakTie(x, y) == 0
	}
}

func containsExactly(container, v ref.Val) ref.Val {
	switch c := container.(type) {
	case traits.Lister:
		for items := c.Iterator(); items.HasNext() == types.True; {
			if equalExactly(v, items.Next()) {
				return types.True
			}
		}
		return types.False
	case traits.Mapper:
		return c.Contains(v)
	default:
		return types.NoSuchOverloadErr()
	}
}

// extreme picks among numbers, or from one list of them, the first that no other is beyond.
func extreme(function string, beyond types.Int) functions.FunctionOp {
	return func(args ...ref.Val) ref.Val {
		if list, ok := args[0].(traits.Lister); ok && len(args) == 1 {
			args = nil
			for items := list.Iterator(); items.HasNext() == types.True; {
				args = append(args, items.Next())
			}
		}
		if len(args) == 0 {
			return types.NewErr("%s(list) argument must not be empty", function)
		}
		best := args[0]
		for _, v := range args[1:] {
			if sign := compareExactly(function, v, best); types.IsError(sign) {
				return sign
			} else if sign == beyond {
				best = v
			}
		}
		if t := best.Type(); t != types.IntType && t != types.UintType && t != types.DoubleType {
			return noOverload(function)
		}
		return best
	}
}
