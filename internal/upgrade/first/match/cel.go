package match

import (
	"fmt"
	"sync"

	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/ext"
	"cel.dev/cel-go/interpreter"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
)

// maxCost bounds a loop, in CEL's own units.
const maxCost = 100_000

var pairEnv, oneEnv = environment("a", "b"), environment("p")

func environment(variables ...string) func() (*cel.Env, error) {
	return sync.OnceValues(func() (*cel.Env, error) {
		options := []cel.EnvOption{cel.CrossTypeNumericComparisons(true), ext.Math()}
		for _, name := range variables {
			options = append(options, cel.Variable(name, cel.MapType(cel.StringType, cel.DynType)))
		}
		return cel.NewEnv(options...)
	})
}

// condition is a checked CEL expression.
type condition struct {
	tree    ast.Expr
	program cel.Program
}

func compile(when string, over rules.Scope) (*condition, error) {
	newEnv := pairEnv
	if over == rules.All {
		newEnv = oneEnv
	}
	env, err := newEnv()
	if err != nil {
		return nil, err
	}
	checked, issues := env.Compile(when)
	if issues.Err() != nil {
		return nil, issues.Err()
	}
	options := []cel.ProgramOption{cel.OptimizeRegex(interpreter.MatchesRegexOptimization)}
	if len(ast.MatchDescendants(ast.NavigateAST(checked.NativeRep()), ast.KindMatcher(ast.ComprehensionKind))) > 0 {
		options = append(options, cel.CostLimit(maxCost))
	}
	program, err := env.Program(checked, options...)
	return &condition{checked.NativeRep().Expr(), program}, err
}

// eval runs CEL itself. The variable p is the same as a.
func (c *condition) eval(a, b event.State) (bool, error) {
	first := object(a)
	result, _, err := c.program.Eval(map[string]any{"a": first, "p": first, "b": object(b)})
	if err != nil {
		return false, err
	}
	holds, ok := result.(types.Bool)
	if !ok {
		return false, fmt.Errorf("the condition gave a value of type %s, not true or false", result.Type().TypeName())
	}
	return bool(holds), nil
}

func object(s event.State) map[string]any {
	fields := map[string]any{}
	for f := range s.Fields() {
		fields[f.Name] = f.Any()
	}
	return fields
}
