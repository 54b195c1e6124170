package rules

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/ext"
	"cel.dev/cel-go/interpreter"

	"github.com/skewmon/skewmon/internal/model/event"
)

// Limits on one condition. Cost is in CEL's own units, about one an operation.
const (
	maxWhenRunes = 4096
	maxCost      = 100_000
)

var pairEnv, oneEnv = environment("a", "b"), environment("p")

func environment(variables ...string) func() (*cel.Env, error) {
	return sync.OnceValues(func() (*cel.Env, error) {
		options := []cel.EnvOption{
			cel.ParserExpressionSizeLimit(maxWhenRunes), cel.CrossTypeNumericComparisons(true), ext.Math(),
			cel.ASTValidators(cel.ValidateRegexLiterals()),
		}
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

// Problems lists what is wrong with the rule's condition, if anything.
func (r *Rule) Problems() []string {
	_, problems := compile(r.When, r.Over)
	return problems
}

// compile checks when, and returns either its condition or what is wrong.
func compile(when string, over Scope) (*condition, []string) {
	newEnv, hint := pairEnv, "a.FIELD and b.FIELD"
	if over == All {
		newEnv, hint = oneEnv, "p.FIELD"
	}
	env, err := newEnv()
	if err != nil {
		return nil, []string{err.Error()}
	}
	checked, issues := env.Compile(when)
	var problems []string
	for _, issue := range issues.Errors() {
		message := strings.TrimSuffix(issue.Message, " (in container '')")
		if strings.HasPrefix(message, "undeclared reference") {
			message += fmt.Sprintf("; a rule over %s speaks of %s", over, hint)
		}
		problems = append(problems, fmt.Sprintf("column %d: %s", max(issue.Location.Column(), 0)+1, message))
	}
	if problems != nil {
		return nil, problems
	}
	c, err := plan(env, checked)
	if err != nil {
		return nil, []string{err.Error()}
	}
	return c, nil
}

func plan(env *cel.Env, checked *cel.Ast) (*condition, error) {
	if t := checked.OutputType(); t.Kind() != types.BoolKind && t.Kind() != types.DynKind {
		return nil, fmt.Errorf("the condition must be true or false, but it is of type %s", t)
	}
	tree := ast.NavigateAST(checked.NativeRep())
	if slices.ContainsFunc(ast.MatchDescendants(tree, ast.KindMatcher(ast.CallKind)), readsZoneFiles) {
		return nil, errors.New(`a time zone must be "UTC" or an offset such as "+02:00", since nodes may differ on what a name means`)
	}
	options := []cel.ProgramOption{cel.OptimizeRegex(interpreter.MatchesRegexOptimization)}
	for _, loop := range ast.MatchDescendants(tree, ast.KindMatcher(ast.ComprehensionKind)) {
		if checked.NativeRep().GetType(loop.AsComprehension().IterRange().ID()).Kind() != types.ListKind {
			return nil, errors.New("a loop must be over a list, since replicas would visit a map in different orders")
		}
		// Counting slows evaluation, and without a loop the size limits bound the cost.
		options = append(options[:1], cel.CostLimit(maxCost))
	}
	program, err := env.Program(checked, options...)
	return &condition{checked.NativeRep().Expr(), program}, err
}

// readsZoneFiles reports whether e is a call such as t.getHours("Local"), for which
// CEL would consult the machine that it runs on.
func readsZoneFiles(e ast.NavigableExpr) bool {
	call := e.AsCall()
	if !strings.HasPrefix(call.FunctionName(), "get") || len(call.Args()) != 1 {
		return false
	}
	zone := literal(call.Args()[0]).Text
	return zone != "UTC" && !strings.Contains(zone, ":")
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
