package rules

import "github.com/skewmon/skewmon/internal/event"

// sameField is the matcher of a.field == b.field. Its short cut is for a state
// whose first field is that one, and holds an int of one or two bytes.
type sameField struct {
	general *matcher
	// shape is the last one seen to start with the field as an int.
	shape string
}

// smallInt decodes the varint that starts b, if it takes one or two bytes.
func smallInt(b []byte) (n int64, ok bool) {
	x := uint64(b[0])
	if x >= 0x80 {
		x = x&0x7f | uint64(b[1])<<7
	}
	return unzigzag(x), x < 1<<14
}

func (m *sameField) Class(s event.State) Class {
	if s.Shape == m.shape && m.shape != "" {
		if n, ok := smallInt(s.Values); ok {
			return hashClass(uint64(n))
		}
	}
	return m.learn(s)
}

func (m *sameField) learn(s event.State) Class {
	class := m.general.Class(s)
	if columns := m.general.a.columns; len(columns) == 1 && columns[0].kind == event.Int {
		m.shape = s.Shape
	}
	return class
}

func (m *sameField) Pair(a, b event.State) (bool, error) {
	if a.Shape == m.shape && b.Shape == m.shape && m.shape != "" {
		x, small := smallInt(a.Values)
		if y, alsoSmall := smallInt(b.Values); small && alsoSmall {
			return x == y, nil
		}
	}
	return m.general.Pair(a, b)
}

func (m *sameField) One(p event.State) (bool, error) { return m.general.One(p) }

func (m *sameField) Reach() Class { return 0 }
