package match

import (
	"fmt"

	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/operators"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
)

const (
	// firstHash is the lowest class that is neither Never nor Wild.
	firstHash = 2
	hashes    = 1 << 15
	// These keep a rule's memory of CEL's answers to a few megabytes.
	maxAnswers, maxAnswerKey = 1 << 14, 128
)

func hashClass(h uint64) Class { return firstHash + Class(h%hashes) }

// matcher answers from the lowered condition where that is sure, and asks CEL
// for the rest, so every error message is CEL's own.
type matcher struct {
	layouts
	*condition
	over rules.Scope
	when term
	a, b operand
	// unknown stands for the state that Class does not have.
	unknown []value
	// keys are the two sides of each equality that a match needs.
	keys [][2]term
	// guards are the parts that a, and that b, may make false on its own.
	guards [2][]term
	// answers remembers what CEL said of small states, as it is slow.
	answers map[string]answer
	key     []byte
}

type answer struct {
	holds bool
	err   error
}

// New returns an evaluator of a condition that the release accepted.
func New(when string, over rules.Scope) Matcher {
	c, err := compile(when, over)
	if err != nil {
		panic(fmt.Errorf("the stored condition %q no longer compiles: %w", when, err))
	}
	var l lowering
	m := &matcher{condition: c, over: over, when: l.lower(c.tree), answers: map[string]answer{}}
	for _, part := range conjuncts(c.tree) {
		if x, y := equality(part); x != nil {
			m.keys = append(m.keys, [2]term{l.lower(x), l.lower(y)})
			continue
		}
		for i, side := range []sides{sideA, sideB} {
			if read := reads(part); read == side || read == sideA|sideB && !isComparison(part) {
				m.guards[i] = append(m.guards[i], l.lower(part))
			}
		}
	}
	near, banded := findBand(&l, conjuncts(c.tree))
	m.layouts = layouts{fields: l.fields, cache: map[string][]column{}}
	m.a, m.b, m.unknown = m.newOperand(absent), m.newOperand(absent), m.newOperand(unsure).slots
	if banded && len(m.keys) == 0 {
		near.matcher = m
		return &near
	}
	return m
}

// equality returns the sides of an == between something of a and something of b.
func equality(e ast.Expr) (ofA, ofB ast.Expr) {
	switch args := arguments(e, operators.Equals); {
	case args != nil && reads(args[0]) == sideA && reads(args[1]) == sideB:
		return args[0], args[1]
	case args != nil && reads(args[0]) == sideB && reads(args[1]) == sideA:
		return args[1], args[0]
	default:
		return nil, nil
	}
}

func isField(e ast.Expr) bool {
	return e.Kind() == ast.SelectKind && !e.AsSelect().IsTestOnly() && e.AsSelect().Operand().Kind() == ast.IdentKind
}

func isComparison(e ast.Expr) bool {
	_, ordering := orderings[e.AsCall().FunctionName()]
	return ordering
}

func (m *matcher) Reach() Class { return 0 }

func (m *matcher) Class(s event.State) Class {
	if m.over == rules.All {
		return m.classOfOne(s)
	}
	if len(m.keys)+len(m.guards[0])+len(m.guards[1]) == 0 {
		return firstHash
	}
	fields := m.load(&m.a, s)
	asA, asB := m.classAs(0, fields, m.unknown), m.classAs(1, m.unknown, fields)
	switch {
	case asA == asB || asB == Never:
		return asA
	case asA == Never:
		return asB
	default:
		return Wild
	}
}

// classAs is the class of a state that plays one side, with the other unknown.
func (m *matcher) classAs(side int, a, b []value) Class {
	for _, guard := range m.guards[side] {
		if is(guard(a, b), false) {
			return Never
		}
	}
	var h uint64
	for _, key := range m.keys {
		v := key[side](a, b)
		if v.Kind >= unsure {
			return Wild
		}
		h = h*mixer + hash(v)
	}
	return hashClass(h)
}

func (m *matcher) classOfOne(s event.State) Class {
	switch holds, err := m.One(s); {
	case err != nil:
		return Wild
	case holds:
		return firstHash
	default:
		return Never
	}
}

func (m *matcher) Pair(a, b event.State) (bool, error) {
	x, y := m.load(&m.a, a), m.load(&m.b, b)
	holds, err := m.decide(m.when(x, y), a, b)
	if holds {
		return true, nil
	}
	holds, reverseErr := m.decide(m.when(y, x), b, a)
	if holds || err == nil {
		return holds, reverseErr
	}
	return false, err
}

func (m *matcher) One(p event.State) (bool, error) {
	return m.decide(m.when(m.load(&m.a, p), m.unknown), p, event.State{})
}

func (m *matcher) decide(lowered value, a, b event.State) (bool, error) {
	if lowered.Kind == event.Bool {
		return lowered.Bits != 0, nil
	}
	if len(a.Shape)+len(a.Values)+len(b.Shape)+len(b.Values) > maxAnswerKey {
		return m.eval(a, b)
	}
	m.key = varint.AppendBytes(varint.AppendBytes(m.key[:0], a.Shape), a.Values)
	m.key = varint.AppendBytes(varint.AppendBytes(m.key, b.Shape), b.Values)
	known, ok := m.answers[string(m.key)]
	if !ok {
		if len(m.answers) == maxAnswers {
			clear(m.answers)
		}
		known.holds, known.err = m.eval(a, b)
		m.answers[string(m.key)] = known
	}
	return known.holds, known.err
}
