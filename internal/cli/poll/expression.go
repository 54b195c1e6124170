package poll

import (
	"cmp"
	"errors"
	"fmt"
	"math"

	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
	"cel.dev/cel-go/common/types/traits"
	"cel.dev/cel-go/ext"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/jsonl"
)

// maxCost stops an expression that a large answer makes slow, at about a tenth of a second.
const maxCost = 1_000_000

var errNotAMap = errors.New(`a state is a map with text for keys, as in {"leader": body.role == "leader"}`)

// Expression makes a state from an answer.
type Expression struct{ program cel.Program }

// Compile reads CEL that gives a flat map. It may use an answer's JSON as body or as rounded, and its HTTP status as status.
func Compile(source string) (*Expression, error) {
	env, err := cel.NewEnv(cel.Variable("body", cel.DynType), cel.Variable("rounded", cel.DynType), cel.Variable("status", cel.IntType),
		cel.CrossTypeNumericComparisons(true), cel.OptionalTypes(), ext.Strings(), ext.Math())
	if err != nil {
		return nil, err
	}
	checked, issues := env.Compile(source)
	if issues.Err() != nil {
		return nil, issues.Err()
	}
	if kind := checked.OutputType().Kind(); kind != types.MapKind && kind != types.DynKind {
		return nil, errNotAMap
	}
	program, err := env.Program(checked, cel.CostLimit(maxCost))
	return &Expression{program}, err
}

// evaluate returns a state as JSON, whose text is the same whenever the state is.
func (e *Expression) evaluate(a answer) (string, error) {
	exact, rounding := new(bodyReader), &bodyReader{rounds: true}
	// The body is parsed only if it is used, so that the status of any page will do.
	result, _, err := e.program.Eval(map[string]any{
		"status":  a.status,
		"body":    func() ref.Val { return exact.open(a) },
		"rounded": func() ref.Val { return rounding.open(a) },
	})
	if err != nil {
		return "", err
	}
	state, err := stateText(result)
	if err := cmp.Or(err, exact.err, rounding.err); err != nil {
		return "", err
	}
	return state, nil
}

func stateText(result ref.Val) (string, error) {
	entries, ok := result.(traits.Mapper)
	if !ok {
		return "", errNotAMap
	}
	var fields []event.Field
	for keys := entries.Iterator(); keys.HasNext() == types.True; {
		name, ok := keys.Next().(types.String)
		if !ok {
			return "", errNotAMap
		}
		value, err := flat(entries.Get(name))
		if err != nil {
			return "", fmt.Errorf("field %q: %w", string(name), err)
		}
		fields = append(fields, event.Field{Name: string(name), Value: value})
	}
	state, err := event.NewState(fields...)
	if err != nil {
		return "", err
	}
	return string(jsonl.AppendState(nil, state)), nil
}

func flat(value ref.Val) (event.Value, error) {
	switch v := value.(type) {
	case types.Bool:
		return event.Value{Kind: event.Bool, Bits: uint64(varint.Bit(bool(v), 1))}, nil
	case types.Int:
		return event.Value{Kind: event.Int, Bits: uint64(v)}, nil
	case types.Double:
		return event.Value{Kind: event.Float, Bits: math.Float64bits(float64(v))}, nil
	case types.String:
		return event.Value{Kind: event.String, Text: string(v)}, nil
	case types.Null:
		return event.Value{Kind: event.Null}, nil
	case traits.Lister:
		return list(v)
	case *types.Err:
		return event.Value{}, v
	case types.Uint:
		return event.Value{}, errors.New("a state has no unsigned numbers: use int() or string()")
	default:
		return event.Value{}, fmt.Errorf("a state is flat, and cannot hold a %s", value.Type().TypeName())
	}
}

func list(items traits.Lister) (event.Value, error) {
	var list event.ListBuilder
	for each := items.Iterator(); each.HasNext() == types.True; {
		item, err := flat(each.Next())
		if err != nil {
			return event.Value{}, err
		}
		if err := list.Add(item); err != nil {
			return event.Value{}, fmt.Errorf("it %w", err)
		}
	}
	return list.Value(), nil
}
