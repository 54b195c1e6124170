package skew

import (
	"github.com/skewmon/skewmon/internal/judge/bounds"
	"github.com/skewmon/skewmon/internal/model/event"
)

// middles sums up measured clocks by the middles of their bounds. On a real network a Hull is too
// wide to confirm epsilon, but these still show that no two clocks are skewed.
type middles struct {
	// steady says that all were measured on the same references, and that none is astray.
	steady bool
	n      uint8
	// believed holds what Clock.believed may say of any.
	believed event.Range
	on       [event.MaxBounds]struct {
		ref    uint64
		middle event.Range
		widest int64
	}
}

// reset makes m sum up no clock, and expect the references of c.
func (m *middles) reset(c *Clock) {
	*m = middles{steady: c.measured > 0, n: c.measured, believed: event.Range{Lo: c.Shift, Hi: c.Shift}}
	for i, b := range c.bounds[:c.measured] {
		m.on[i].ref, m.on[i].middle = b.Ref, event.Range{Lo: b.Mid(), Hi: b.Mid()}
	}
}

func (m *middles) include(c *Clock) {
	steady := m.steady && c.measured == m.n && !c.Carried && !c.Astray && c.shows == 0
	bounds.Widen(&m.believed, c.Shift, c.Shift)
	if c.recalls {
		high, low := c.recalled()
		bounds.Widen(&m.believed, low, high)
	}
	for i := range m.on[:m.n] {
		on, b := &m.on[i], &c.bounds[i]
		steady, on.widest = steady && on.ref == b.Ref, max(on.widest, b.Width())
		middle := b.Mid()
		bounds.Widen(&on.middle, middle, middle)
	}
	m.steady = steady
}

func (m *middles) join(o *middles) {
	m.steady = m.steady && o.steady && m.n == o.n
	bounds.Widen(&m.believed, o.believed.Lo, o.believed.Hi)
	for i := range m.on[:m.n] {
		a, b := &m.on[i], &o.on[i]
		m.steady, a.widest = m.steady && a.ref == b.ref, max(a.widest, b.widest)
		bounds.Widen(&a.middle, b.middle.Lo, b.middle.Hi)
	}
}

// agree reports whether the middles show that no two clocks are skewed. It says Confirmed
// only if one reference confirms that of them all.
func (m *middles) agree(o *middles, epsilon int64) (agreement Agreement, ok bool) {
	if !m.steady || !o.steady || !near(m.believed, o.believed, epsilon) {
		return Declared, false
	}
	agreement = Declared
	for i := range m.on[:m.n] {
		a, b := &m.on[i], &o.on[i]
		// Nearly always both have the same references, in the same order.
		for j := 0; b.ref != a.ref && j < len(o.on); j++ {
			b = &o.on[j]
		}
		switch {
		case a.ref != b.ref:
		case !near(a.middle, b.middle, epsilon):
			return Declared, false
		case uint64(a.widest)+uint64(b.widest) <= uint64(epsilon):
			agreement, ok = Confirmed, true
		default:
			ok = true
		}
	}
	return agreement, ok
}
