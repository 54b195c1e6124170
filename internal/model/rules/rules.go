// Package rules reads and compiles rules files.
package rules

import (
	"math"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/topology"
)

// Scope says which sets of processes a rule applies to.
type Scope uint8

// The scopes.
const (
	Neighbours Scope = iota
	Pairs
	All
)

var scopeNames = []string{"neighbours", "pairs", "all"}

// String returns the scope as a rules file spells it.
func (s Scope) String() string { return scopeNames[s] }

// Set is one checked version of the rules. It never changes.
type Set struct {
	Epsilon    time.Duration
	MaxDrift   float64
	MaxSilence time.Duration
	Refute     bool
	Fold       bool
	// Edges holds each edge of the default topology once, with no self-loops.
	Edges [][2]string
	// Topologies holds the named ones, and under "" the default one if a rule reads its values.
	Topologies map[string]topology.Table
	Rules      []Rule

	allEdges [][2]string
}

// DriftIn returns by how much a clock may mistake a length of time.
func (s *Set) DriftIn(d time.Duration) time.Duration {
	return time.Duration(math.Ceil(float64(d) * s.MaxDrift))
}

// LongestFor returns the most time that clocks can show before any rule's `for` has surely passed.
func (s *Set) LongestFor() (longest time.Duration) {
	for i := range s.Rules {
		longest = max(longest, s.Rules[i].For)
	}
	return longest + s.DriftIn(longest)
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
	// Size is how many members the group of an `all` rule with patterns has when it
	// is whole, listed names included. It is 0 if the rule does not say.
	Size int
	// For is how long the condition must hold unbroken, if the rule Lasts. It then has one verdict for each stretch.
	For   time.Duration
	Lasts bool
	Count
	// Groups divides the group of a rule over pairs.
	Groups *Groups
	// Topology names that of a rule over neighbours. Hops is 2, or else 0.
	Topology string
	Hops     int
	// Greatest holds the greatest number of each column that the condition reads.
	Greatest event.State
	// Labels and Annotations go on its alerts.
	Labels, Annotations map[string]string

	// part is empty for DefaultPart.
	part string
	// members indexes Processes, in a rule that was parsed.
	members map[string]bool
	// graph is nil if its pairs are just the default topology's edges.
	graph *Graph
	// compiled is set by Compiled, unless the condition has problems.
	compiled *condition
}

// Includes reports whether the rule's group names the process or has a pattern
// that matches it. A neighbours rule has no group, and leaves it to the topology.
func (r *Rule) Includes(process string) bool {
	if r.Over == Neighbours || r.members[process] || r.members == nil && slices.Contains(r.Processes, process) {
		return true
	}
	return slices.ContainsFunc(r.Patterns, func(pattern string) bool {
		matched, _ := matchGlob(pattern, process)
		return matched
	})
}

// matchGlob is path.Match, except that a slash is an ordinary character.
func matchGlob(pattern, name string) (bool, error) {
	return path.Match(strings.ReplaceAll(pattern, "/", "\x00"), strings.ReplaceAll(name, "/", "\x00"))
}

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
	// Cost estimates the nanoseconds that Pair or One takes on ordinary states.
	Cost() int
	// Evaluate is Pair, or One(a) for an `all` rule. It also estimates the nanoseconds
	// taken, which grow with long text and costly patterns. The estimate depends
	// only on the rule and the states.
	Evaluate(a, b event.State) (holds bool, cost int, err error)
	// EvaluateOn is Evaluate for the states of two processes that have a link.
	EvaluateOn(link Link, first, second event.State) (holds bool, cost int, err error)
}
