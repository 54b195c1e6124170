package rules

import (
	"errors"
	"fmt"
	"math"
	"math/bits"
	"strings"
	"sync"

	"cel.dev/cel-go/common/types"

	"github.com/skewmon/skewmon/internal/model/event"
)

// Summer is the Matcher of a sum, and is safe for concurrent use. A state satisfies it if its weight is
// positive. Its class then bounds that weight, so that a search need evaluate few states a second time.
type Summer struct {
	// Matcher is that of the rule's condition.
	Matcher
	terms sync.Pool
	// problem is set if the term cannot be compiled.
	problem error
	scale   float64
	need    int64
	cost    int
}

// NewSummer returns an evaluator of a rule that has a sum.
func (r *Rule) NewSummer() *Summer {
	s := &Summer{Matcher: r.NewSharedMatcher(), scale: r.scale(), need: r.Need()}
	c, problems := compileTerm(r.Sum)
	if c == nil {
		s.problem = errors.New(strings.Join(problems, "; "))
		return s
	}
	newTerm := func() Matcher { return newMatcher(c, All, RoleA|RoleB, event.State{}) }
	s.terms.New, s.cost = func() any { return newTerm() }, newTerm().Cost()
	return s
}

func compileTerm(source string) (*condition, []string) { return compileAs(source, All, true) }

var termKinds = []types.Kind{types.IntKind, types.UintKind, types.DoubleKind, types.DynKind}

// evalTerm runs CEL itself.
func (c *condition) evalTerm(p event.State, patterns *budget) (float64, error) {
	result, err := c.run(event.State{}, p, event.State{}, patterns)
	if err != nil {
		return 0, err
	}
	switch n := result.(type) {
	case types.Int:
		return float64(n), nil
	case types.Uint:
		return float64(n), nil
	case types.Double:
		return float64(n), nil
	}
	return 0, fmt.Errorf("the sum's term gave a value of type %s, not a number", result.Type().TypeName())
}

// number is One for a term.
func (m *matcher) number(p event.State) (float64, error) {
	lowered, err := m.lowerOne(p)
	switch {
	case err != nil:
		return 0, err
	case lowered.Kind == event.Int:
		return float64(int64(lowered.Bits)), nil
	case lowered.Kind == event.Float:
		return math.Float64frombits(lowered.Bits), nil
	}
	known := m.recall(p, event.State{})
	m.spent += known.cost
	return known.number, known.err
}

var (
	errNegativeTerm = errors.New("the sum's term is negative")
	errNaNTerm      = errors.New("the sum's term is NaN")
)

// decimalError is how far a double, once scaled, may be from the decimal that it stands for.
const decimalError = 0x1p-51

// Weight returns what a state adds to the total. Digits that it cannot hold are dropped, so rounding never makes a violation.
func (s *Summer) Weight(p event.State) (int64, error) {
	weight, _, err := s.weigh(p)
	return weight, err
}

// Term returns that of a state which has a weight. Unlike the weight, it is not cut off.
func (s *Summer) Term(p event.State) float64 {
	m, _ := s.terms.Get().(*matcher)
	defer s.terms.Put(m)
	term, _ := m.number(p)
	return term
}

func (s *Summer) weigh(p event.State) (weight int64, cost int, _ error) {
	holds, cost, err := s.Evaluate(p, event.State{})
	if !holds || s.problem != nil {
		return 0, cost, errors.Join(s.problem, err)
	}
	m, _ := s.terms.Get().(*matcher)
	defer s.terms.Put(m)
	m.spent = 0
	weight, err = s.scaled(m.number(p))
	return weight, cost + m.costOf(p, event.State{}, 0, err), err
}

func (s *Summer) scaled(term float64, err error) (int64, error) {
	switch {
	case err != nil:
		return 0, err
	case math.IsNaN(term):
		return 0, errNaNTerm
	case term < 0:
		return 0, errNegativeTerm
	case term > 0 && s.need == 1:
		return 1, nil
	default:
		return int64(min(term*s.scale*(1+decimalError), float64(s.need))), nil
	}
}

// One reports whether the state adds to the total.
func (s *Summer) One(p event.State) (bool, error) {
	weight, err := s.Weight(p)
	return weight > 0, err
}

// Cost is that of the condition and the term.
func (s *Summer) Cost() int { return s.Matcher.Cost() + s.cost }

// A class holds the leading weightBits of one less than the weight, and how many bits follow those.
const weightBits = 10

// Class returns Never, Wild for an error, or a class for MostWeight.
func (s *Summer) Class(p event.State) Class { return classOfWeight(s.Weight(p)) }

func (s *Summer) price(p event.State) (Class, int) {
	weight, cost, err := s.weigh(p)
	return classOfWeight(weight, err), cost
}

func classOfWeight(weight int64, err error) Class {
	switch {
	case err != nil:
		return Wild
	case weight == 0:
		return Never
	default:
		dropped := max(bits.Len64(uint64(weight-1))-weightBits, 0)
		return firstHash + Class(dropped<<(weightBits-1)) + Class((weight-1)>>dropped)
	}
}

// MostWeight bounds the weight of a state that satisfies a count or a sum, to within 0.2%.
func (c Class) MostWeight() int64 {
	code := int64(c - firstHash)
	dropped := max(code>>(weightBits-1)-1, 0)
	return (code - dropped<<(weightBits-1) + 1) << dropped
}
