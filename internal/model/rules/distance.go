package rules

import (
	"slices"

	"github.com/skewmon/skewmon/internal/model/event"
)

// Distance tests just the limits that a condition puts on differences. Most states in neighbouring bands
// are too far apart, and this says so at a small fixed cost, whatever the rest of the condition takes.
// It is safe for concurrent use.
type Distance struct {
	bands *shared
	keyed bool
}

// DistanceOf returns that of a shared matcher, or nil if its classes are not bands.
func DistanceOf(m Matcher) *Distance {
	bands, ok := m.(*shared)
	if !ok || m.Reach() == 0 {
		return nil
	}
	lent := bands.borrow()
	defer bands.idle.Put(lent)
	b, _ := lent.(*band)
	return &Distance{bands, len(b.keys) > 0}
}

// HasFamilies reports whether the matcher's classes can be of more than one. The Distance may be nil.
func (d *Distance) HasFamilies() bool { return d != nil && d.keyed }

// Exceeded reports whether a limit makes the condition false both ways round. Neither state may be Wild.
func (d *Distance) Exceeded(link *Link, first, second event.State) bool {
	lent := d.bands.borrow()
	defer d.bands.idle.Put(lent)
	m, _ := lent.(*band)
	m.setLink(*link)
	defer m.setLink(Link{})
	x, y := m.load(&m.a, first), m.load(&m.b, second)
	// An edge whose text is too long gives an error instead.
	return m.exceeded(x, y) && m.exceeded(y, x) && m.text(link.Edge, m.edge.slots) <= m.longest
}

func (m *band) exceeded(a, b []value) bool {
	return slices.ContainsFunc(m.limits, func(limit term) bool { return is(limit(a, b), false) })
}
