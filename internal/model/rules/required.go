package rules

import (
	"slices"

	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/operators"

	"github.com/skewmon/skewmon/internal/model/event"
)

// Required lists, for each part of a pair's condition and each side, the fields without which that part cannot be evaluated.
type Required [][]string

// Required returns those of the rule's condition.
func (r *Rule) Required() (all Required) {
	c, _ := r.condition()
	if c == nil {
		return nil
	}
	for _, part := range conjuncts(c.tree) {
		all = append(all, strictFields(part, sideA), strictFields(part, sideB))
	}
	return all
}

// strictFields lists those of one side whose error is always that of e.
func strictFields(e ast.Expr, side sides) (names []string) {
	if isField(e) && reads(e) == side {
		return []string{e.AsSelect().FieldName()}
	}
	call := e.AsCall()
	if slices.Contains([]string{operators.LogicalAnd, operators.LogicalOr, operators.Conditional}, call.FunctionName()) {
		return nil
	}
	if call.IsMemberFunction() {
		names = strictFields(call.Target(), side)
	}
	for _, argument := range call.Args() {
		names = append(names, strictFields(argument, side)...)
	}
	return names
}

// Failure returns the error of a state that can make the condition true in neither of its roles, or nothing. always says
// that it has one with any partner. Otherwise a part that can be evaluated may be false, which would end the matter.
func (all Required) Failure(s event.State, roles Role) (message string, always bool) {
	has := map[string]bool{}
	for f := range s.Fields() {
		has[f.Name] = true
	}
	always = true
	for i, names := range slices.Backward(all) {
		if missing := slices.IndexFunc(names, func(name string) bool { return !has[name] }); missing < 0 {
			always = false
		} else {
			message, roles = "no such key: "+names[missing], roles&^(RoleA<<(i%2))
		}
	}
	if roles != 0 {
		return "", false
	}
	return message, always
}
