// Package match is the released form of the conditions in model/rules. It evaluates
// only those that the release accepted, so it checks nothing.
package match

import "github.com/skewmon/skewmon/internal/model/event"

// Class is what a state says about a rule on its own.
type Class uint16

// A pair matches, or fails to evaluate, only if its classes Meet. Besides Never and
// Wild, a class is a hash of the compared fields.
// For an `all` rule, Never means that the condition is false, Wild that it may
// fail to evaluate or be false, and any other value that it is true.
const (
	Never Class = 0
	Wild  Class = 1
)

// Aside returns the class that lies n from a hashed one.
func (c Class) Aside(n int) Class { return hashClass(uint64(int(c) - firstHash + n + hashes)) }

// Meet reports whether states of two classes may match, under a matcher's Reach.
func Meet(x, y, reach Class) bool {
	return x == Wild || y == Wild || (x-y+reach)%hashes <= 2*reach && x != Never && y != Never
}

// Matcher evaluates one rule. It is deterministic, also across processes.
type Matcher interface {
	// Class is called for every state, so it must be fast.
	Class(s event.State) Class
	// Reach is how far apart the classes of matching states can be.
	Reach() Class
	// Pair reports whether the condition holds either way round. It returns an
	// error only if neither way is true.
	Pair(a, b event.State) (bool, error)
	// One evaluates the condition of an `all` rule.
	One(p event.State) (bool, error)
}
