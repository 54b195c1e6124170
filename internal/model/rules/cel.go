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
	"cel.dev/cel-go/common/types/ref"
	"cel.dev/cel-go/ext"

	"github.com/skewmon/skewmon/internal/model/event"
)

const maxWhenRunes = 4096

var pairEnv, oneEnv = environment("a", "b", edgeName), environment("p")

func environment(variables ...string) func() (*cel.Env, error) {
	return sync.OnceValues(func() (*cel.Env, error) {
		options := []cel.EnvOption{
			cel.ParserExpressionSizeLimit(maxWhenRunes), cel.CrossTypeNumericComparisons(true), ext.Math(), ext.Sets(),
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
	bound   costBound
	// columns are those of an edge that it reads.
	columns []string
	// isTerm says that it gives a number, for a sum.
	isTerm bool
	// bandsKeys says that states with equal keys are still parted by any distance.
	bandsKeys bool
}

// Problems lists what is wrong with the rule's condition, if anything.
func (r *Rule) Problems() []string {
	_, problems := compile(r.When, r.Over)
	return problems
}

// compile checks when, and returns either its condition or what is wrong.
func compile(when string, over Scope) (*condition, []string) { return compileAs(when, over, false) }

func compileAs(when string, over Scope, isTerm bool) (*condition, []string) {
	newEnv := pairEnv
	if over == All {
		newEnv = oneEnv
	}
	env, err := newEnv()
	if err != nil {
		return nil, []string{err.Error()}
	}
	parsed, issues := env.Parse(when)
	if issues.Err() != nil {
		return nil, describe(issues, over)
	}
	undo := untype(parsed.NativeRep())
	checked, issues := env.Check(parsed)
	if issues.Err() != nil {
		return nil, describe(issues, over)
	}
	c := &condition{tree: checked.NativeRep().Expr(), isTerm: isTerm}
	if c.program, err = env.Program(checked, cel.CustomDecoratorV2(replaceFunctions())); err != nil {
		return nil, []string{err.Error()}
	}
	undo()
	if err := vet(checked, isTerm); err != nil {
		return nil, []string{err.Error()}
	}
	c.columns, err = edgeColumns(c.tree)
	if err != nil {
		return nil, []string{err.Error()}
	}
	if len(c.columns) > 0 && over != Neighbours {
		return nil, []string{"only a rule over neighbours has an edge"}
	}
	if c.bound, err = boundCost(c.tree); err != nil {
		return nil, []string{err.Error()}
	}
	return c, nil
}

func describe(issues *cel.Issues, over Scope) (problems []string) {
	hint := "a.FIELD and b.FIELD"
	if over == All {
		hint = "p.FIELD"
	}
	for _, issue := range issues.Errors() {
		message := strings.TrimSuffix(issue.Message, " (in container '')")
		if strings.HasPrefix(message, "undeclared reference") {
			message += fmt.Sprintf("; a rule over %s speaks of %s", over, hint)
		}
		problems = append(problems, fmt.Sprintf("column %d: %s", max(issue.Location.Column(), 0)+1, message))
	}
	return problems
}

// vet refuses what CEL allows and a cluster cannot.
func vet(checked *cel.Ast, isTerm bool) error {
	tree := ast.NavigateAST(checked.NativeRep())
	all := func(kind ast.ExprKind) []ast.NavigableExpr { return ast.MatchDescendants(tree, ast.KindMatcher(kind)) }
	switch t := checked.OutputType(); {
	case isTerm && !slices.Contains(termKinds, t.Kind()):
		return fmt.Errorf("the term must be a number, but it is of type %s", t)
	case !isTerm && t.Kind() != types.BoolKind && t.Kind() != types.DynKind:
		return fmt.Errorf("the condition must be true or false, but it is of type %s", t)
	case slices.ContainsFunc(all(ast.CallKind), readsZoneFiles):
		return errors.New(`a time zone must be "UTC" or an offset such as "+02:00", since nodes may differ on what a name means`)
	case len(all(ast.StructKind)) > 0:
		return errors.New("a condition may not build a protobuf message")
	}
	return nil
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
func (c *condition) eval(a, b event.State, patterns *budget) (bool, error) {
	return c.evalOn(event.State{}, a, b, patterns)
}

func (c *condition) evalOn(edge, a, b event.State, patterns *budget) (bool, error) {
	result, err := c.run(edge, a, b, patterns)
	if err != nil {
		return false, err
	}
	holds, ok := result.(types.Bool)
	if !ok {
		return false, fmt.Errorf("the condition gave a value of type %s, not true or false", result.Type().TypeName())
	}
	return bool(holds), nil
}

func (c *condition) run(edge, a, b event.State, patterns *budget) (ref.Val, error) {
	first := object(a)
	result, _, err := c.program.Eval(map[string]any{"a": first, "p": first, "b": object(b), edgeName: object(edge), budgetName: patterns})
	if err != nil {
		return nil, shorten(err)
	}
	return result, nil
}

// shorten cuts a message that quotes a long value. Errors are remembered, and saved in verdicts.
func shorten(err error) error {
	const most = 300
	if text := err.Error(); len(text) > most {
		return fmt.Errorf("%.*s (cut short)", most, text)
	}
	return err
}

func object(s event.State) map[string]any {
	fields := map[string]any{}
	for f := range s.Fields() {
		fields[f.Name] = f.Any()
	}
	return fields
}
