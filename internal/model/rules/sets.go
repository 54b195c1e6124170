package rules

import (
	"math"
	"slices"

	"cel.dev/cel-go/common/functions"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
	"cel.dev/cel-go/common/types/traits"

	"github.com/skewmon/skewmon/internal/model/event"
)

// The functions of CEL's sets extension. Its own versions round large ints, and compare every two items.
const intersectsFunction, containsFunction, equivalentFunction = "sets.intersects", "sets.contains", "sets.equivalent"

var setFunctions = []string{intersectsFunction, containsFunction, equivalentFunction}

// relate applies one of those. finds reports whether the presence in a list of some item of another is as given.
func relate[List any](function string, x, y List, finds func(list, other List, present bool) bool) bool {
	switch function {
	case intersectsFunction:
		return finds(x, y, true)
	case containsFunction:
		return !finds(x, y, false)
	default:
		return !finds(x, y, false) && !finds(y, x, false)
	}
}

func setFunction(function string) functions.FunctionOp {
	return func(args ...ref.Val) ref.Val {
		x, xOK := args[0].(traits.Lister)
		y, yOK := args[1].(traits.Lister)
		if !xOK || !yOK {
			return noOverload(function)
		}
		return types.Bool(relate(function, x, y, findsExactly))
	}
}

func findsExactly(list, other traits.Lister, present bool) bool {
	filed := map[value][]ref.Val{}
	has := func(item ref.Val) bool {
		return slices.ContainsFunc(filed[bucketOf(item)], func(each ref.Val) bool { return equalExactly(item, each) })
	}
	for items := list.Iterator(); items.HasNext() == types.True; {
		if item := items.Next(); !isNaN(item) && !has(item) {
			filed[bucketOf(item)] = append(filed[bucketOf(item)], item)
		}
	}
	for items := other.Iterator(); items.HasNext() == types.True; {
		if item := items.Next(); has(item) == present {
			return true
		}
	}
	return false
}

// bucketOf is the same for equal values. Few others share one, unless they are lists or maps.
func bucketOf(v ref.Val) value {
	switch v := v.(type) {
	case types.Int:
		return integer(int64(v))
	case types.Uint:
		if rounded := types.Double(v); v > math.MaxInt64 && breakTie(v, rounded) == 0 {
			return bucketOf(rounded)
		}
		return integer(int64(v))
	case types.Double:
		return canonical(double(float64(v)))
	case types.String:
		return value{Kind: event.String, Text: string(v)}
	case types.Bytes:
		return value{Text: string(v)}
	case types.Timestamp:
		return integer(v.Unix()*1e9 + int64(v.Nanosecond()))
	case types.Duration:
		return integer(int64(v.Duration))
	default:
		return value{}
	}
}
