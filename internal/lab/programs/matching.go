package programs

import "github.com/skewmon/skewmon/lab"

func init() {
	lab.Register("matching", func(lab.Setup) (lab.Program, error) { return matching{}, nil })
}

// matching is the maximal matching of Manne, Mjelde, Pilard and Tixeuil. A tower
// points at a partner, and a flag tells others whether that partner points back.
type matching struct{}

const (
	partner = id + 1 + iota
	married
)

func (matching) Fields() []string { return []string{"id", "partner", "married"} }

// Conflict holds for an unanswered pointer, two free neighbours, or a wrong flag.
func (matching) Conflict() string {
	return "a.partner == b.id && b.partner != a.id || a.partner < 0 && b.partner < 0 || (a.married == 1) != (a.partner >= 0)"
}

func (matching) Arbitrary(t *lab.Tower) lab.State {
	return lab.State{id: int32(t.ID), married: t.Rand.Int32N(2), partner: anyNeighbour(t)}
}

func (m matching) Enabled(t *lab.Tower) bool { return m.Step(t) != t.State }

func (matching) Step(t *lab.Tower) lab.State {
	s := t.State
	var chosen lab.State
	suitor, candidate := int32(nobody), int32(nobody)
	for _, n := range t.View {
		switch {
		case n[id] == s[partner]:
			chosen = n
		case n[partner] == s[id]:
			suitor = n[id]
		case n[partner] == nobody && n[married] == 0 && n[id] < s[id]:
			candidate = max(candidate, n[id])
		}
	}
	answered := s[partner] != nobody && chosen[partner] == s[id]
	switch {
	case answered != (s[married] == 1):
		s[married] = 1 - s[married]
	case s[partner] == nobody && suitor != nobody:
		s[partner] = suitor
	case s[partner] == nobody:
		s[partner] = candidate
	case !answered && (chosen[married] == 1 || s[partner] > s[id]):
		s[partner] = nobody
	}
	return s
}
