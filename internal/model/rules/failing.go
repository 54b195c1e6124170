package rules

import "github.com/skewmon/skewmon/internal/model/event"

// failing is the matcher of a condition that cannot be compiled, which an earlier
// version may have saved. All that it would judge is uncertain.
type failing struct{ err error }

func (failing) Class(event.State) Class { return Wild }
func (failing) Reach() Class            { return 0 }
func (failing) Cost() int               { return 1 }

func (f failing) Pair(_, _ event.State) (bool, error) { return false, f.err }
func (f failing) One(event.State) (bool, error)       { return false, f.err }

func (f failing) Evaluate(_, _ event.State) (holds bool, cost int, err error) {
	return false, f.Cost(), f.err
}

func (f failing) EvaluateOn(_ Link, a, b event.State) (holds bool, cost int, err error) {
	return f.Evaluate(a, b)
}
