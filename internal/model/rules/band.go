package rules

import (
	"math"

	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/operators"

	"github.com/skewmon/skewmon/internal/model/event"
)

// band is the matcher of a rule that needs a number to be near on both sides. It
// cuts the numbers into bands of that distance, so that only states in the same
// band or the next can match.
type band struct {
	*matcher
	slot int
	// distance is the limit, whose kind the field is expected to share.
	distance value
}

// findBand looks among a condition's parts for limits on both a.f - b.f and
// b.f - a.f, or on math.abs of either.
func findBand(l *lowering, parts []ast.Expr, greatest event.State) (b band, found bool) {
	limited := map[int]sides{}
	limits := map[int]value{}
	for _, part := range parts {
		slot, minuends, limit := limitedDifference(l, part, greatest)
		if minuends == 0 {
			continue
		}
		if old, ok := limits[slot]; !ok || float(limit) > float(old) {
			limits[slot] = limit
		}
		if limited[slot] |= minuends; limited[slot] == sideA|sideB {
			b.slot, b.distance = slot, limits[slot]
			return b, true
		}
	}
	return band{}, false
}

// limitedDifference recognises x.f - y.f < constant, and returns the side of x.
// That is both sides under math.abs, and none if e is anything else.
func limitedDifference(l *lowering, e ast.Expr, greatest event.State) (slot int, minuends sides, limit value) {
	args := arguments(e, operators.Less)
	if args == nil {
		args = arguments(e, operators.LessEquals)
	}
	if args == nil {
		return 0, 0, noValue
	}
	limit = upperLimit(args[1], greatest)
	if !numeric(limit) || !(float(limit) > 0) {
		return 0, 0, noValue
	}
	difference := args[0]
	if inner := arguments(difference, "math.abs"); inner != nil {
		difference, minuends = inner[0], sideA|sideB
	}
	terms := arguments(difference, operators.Subtract)
	if terms == nil || !isField(terms[0]) || !isField(terms[1]) {
		return 0, 0, noValue
	}
	x, slot, xOK := l.field(terms[0])
	y, other, yOK := l.field(terms[1])
	if !xOK || !yOK || x == y || slot != other {
		return 0, 0, noValue
	}
	return slot, minuends | x, limit
}

// upperLimit returns the value of a constant, or the greatest of an edge's column.
func upperLimit(e ast.Expr, greatest event.State) value {
	of, name := selection(e)
	for f := range greatest.Fields() {
		if of != nil && isEdge(of) && f.Name == name {
			return f.Value
		}
	}
	return literal(e)
}

func (m *band) Reach() Class { return 1 }

func (m *band) Class(s event.State) Class {
	ofKeys := m.matcher.Class(s)
	if ofKeys == Never || ofKeys == Wild {
		return ofKeys
	}
	v := m.load(&m.a, s)[m.slot]
	// The margins keep rounding and overflow from parting two near numbers.
	number := float(v) / (float(m.distance) * 1.001)
	switch {
	case len(m.keys) > 0:
		return m.classBeside(ofKeys, v, number)
	case v.Kind == m.distance.Kind && math.Abs(number) < 1<<30 && math.Abs(float(v)) < 1<<50:
		return hashClass(uint64(int64(math.Floor(number))))
	}
	return Wild
}

// classBeside is Class beside an equality. It leaves room for timestamps.
func (m *band) classBeside(ofKeys Class, v value, number float64) Class {
	family := likeBound
	if v.Kind != m.distance.Kind {
		family = unlikeBound
	}
	switch positive := v.Bits + 1<<62; {
	case v.Kind == event.Int && positive < 1<<63 && float(m.distance) < 1<<53:
		return bandedClass(family, ofKeys, int64(positive/uint64(math.Ceil(float(m.distance)))))
	case v.Kind == event.Float && math.Abs(number) < 1<<40:
		return bandedClass(family, ofKeys, int64(math.Floor(number)))
	}
	return bandedClass(unbanded, ofKeys, 0)
}
