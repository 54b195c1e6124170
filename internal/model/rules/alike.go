package rules

import (
	"bytes"
	"slices"
	"sync/atomic"

	"github.com/skewmon/skewmon/internal/model/event"
)

// Alike returns a test of whether two states agree in all that the rule reads. It is safe for concurrent use.
func (r *Rule) Alike() func(a, b event.State) bool {
	c, _ := r.condition()
	l := lowering{edge: new([]value)}
	if c == nil || r.Sum != "" || l.readsWhole(c.tree) {
		return event.State.Equal
	}
	return (&likeness{fields: l.fields}).alike
}

// likeness compares states by some of their fields.
type likeness struct {
	fields []string
	// newest is the last shape that two states had in common.
	newest atomic.Pointer[readShape]
}

// readShape says which of a shape's columns are read.
type readShape struct {
	shape   string
	columns []event.Column
	read    []bool
}

func (l *likeness) alike(a, b event.State) bool {
	if a.Shape != b.Shape {
		return slices.Equal(l.fieldsOf(a), l.fieldsOf(b))
	}
	// Equal values have equal bytes.
	s, x, y := l.shapeOf(a.Shape), a.Values, b.Values
	for i, c := range s.columns {
		m, n := event.ValueSize(c.Kind, x), event.ValueSize(c.Kind, y)
		if m < 0 || n < 0 || s.read[i] && !bytes.Equal(x[:m], y[:n]) {
			return false
		}
		x, y = x[m:], y[n:]
	}
	return true
}

func (l *likeness) shapeOf(shape string) *readShape {
	s := l.newest.Load()
	if s == nil || s.shape != shape {
		s = &readShape{shape: shape}
		s.columns, _ = event.Columns(shape)
		for _, c := range s.columns {
			s.read = append(s.read, slices.Contains(l.fields, c.Name))
		}
		l.newest.Store(s)
	}
	return s
}

func (l *likeness) fieldsOf(s event.State) (fields []event.Field) {
	for f := range s.Fields() {
		if slices.Contains(l.fields, f.Name) {
			fields = append(fields, f)
		}
	}
	return fields
}
