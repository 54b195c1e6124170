package rules

import (
	"errors"

	"cel.dev/cel-go/common/ast"

	"github.com/skewmon/skewmon/internal/model/event"
)

// Pricer gives the class of a state under an `all` rule, which is Wild only for an error, and what that has cost in nanoseconds.
// It is safe for concurrent use.
type Pricer func(event.State) (_ Class, cost int)

// PricerOf takes a shared matcher or a Summer. It returns nil unless some state may be dear to evaluate.
func PricerOf(m Matcher) Pricer {
	s, sums := m.(*Summer)
	switch {
	case sums && (mayBeDear(s.Matcher) || mayBeDear(s.terms.Get())):
		return s.price
	case !mayBeDear(m):
		return nil
	}
	return func(p event.State) (Class, int) {
		holds, cost, err := m.Evaluate(p, event.State{})
		return classOfAnswer(holds, err), cost
	}
}

// mayBeDear reports whether a matcher is costly on ordinary states, or has a loop.
// Cost is for states without lists, so it says nothing of a loop over one.
func mayBeDear(of any) (dear bool) {
	const ordinary = 4000
	switch m := of.(type) {
	case *shared:
		return mayBeDear(m.borrow())
	case *matcher:
		ast.PreOrderVisit(m.tree, ast.NewExprVisitor(func(e ast.Expr) { dear = dear || e.Kind() == ast.ComprehensionKind }))
		return dear || m.Cost() > ordinary
	}
	return false
}

func classOfAnswer(holds bool, err error) Class {
	switch {
	case err != nil:
		return Wild
	case holds:
		return firstHash
	default:
		return Never
	}
}

// costOf returns that of the evaluation that has just ended with an error, or none. Any second state had so much text.
func (m *matcher) costOf(a, b event.State, text int, err error) int {
	switch {
	case errors.Is(err, errCostlyText):
		return m.loweredCost(0) // the slots may be those of earlier states
	case errors.Is(err, errCostlyLists):
		return stateBytes(a) + stateBytes(b)
	case m.listCost > 0:
		return m.ways()*m.listCost/loweredGain + m.spent
	}
	return m.loweredCost(max(text, m.text(a, m.a.slots))) + m.spent
}
