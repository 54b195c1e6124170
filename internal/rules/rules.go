// Package rules reads and compiles rules files.
package rules

import (
	"time"

	"github.com/skewmon/skewmon/internal/event"
)

// Scope says which sets of processes a rule applies to.
type Scope uint8

// The scopes.
const (
	Neighbours Scope = iota
	Pairs
	All
)

// Set is one checked version of the rules. It never changes.
type Set struct {
	Epsilon    time.Duration
	MaxDrift   float64
	MaxSilence time.Duration
	Refute     bool
	Fold       bool
	// Edges holds each edge of the topology once, with no self-loops.
	Edges [][2]string
	Rules []Rule
}

// Rule is one named condition.
type Rule struct {
	Name string
	Over Scope
	// When is the CEL source.
	When string
	// Processes are the group's literal names, and Patterns its globs.
	Processes []string
	Patterns  []string
}

// Class is what a state says about a rule on its own.
type Class uint16

// A pair matches, or fails to evaluate, only if one class is Wild, or both are
// equal and not Never. Every other value is a hash of the compared fields.
// For an `all` rule, Never means that the condition is false, Wild that it may
// fail to evaluate or be false, and any other value that it is true.
const (
	Never Class = 0
	Wild  Class = 1
)

// Matcher evaluates one rule. It is deterministic, also across processes, and
// is not safe for concurrent use.
type Matcher interface {
	// Class is called for every state, so it must be fast.
	Class(s event.State) Class
	// Pair reports whether the condition holds either way round. It returns an
	// error only if neither way is true.
	Pair(a, b event.State) (bool, error)
	// One evaluates the condition of an `all` rule.
	One(p event.State) (bool, error)
}
