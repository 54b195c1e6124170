package track

import "github.com/skewmon/skewmon/internal/model/event"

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

func middlesOf(c *Clock) middles {
	m := middles{steady: c.measured > 0 && !c.Carried && !c.Astray && c.shows == 0, n: c.measured, believed: event.Range{Lo: c.Shift, Hi: c.Shift}}
	if c.recalls {
		high, low := c.recalled()
		widen(&m.believed, low, high)
	}
	for i, b := range c.bounds[:c.measured] {
		on := &m.on[i]
		on.ref, on.middle, on.widest = b.Ref, event.Range{Lo: b.Mid(), Hi: b.Mid()}, b.Width()
	}
	return m
}

func (m *middles) join(o *middles) {
	m.steady = m.steady && o.steady && m.n == o.n
	widen(&m.believed, o.believed.Lo, o.believed.Hi)
	for i := range m.on[:m.n] {
		a, b := &m.on[i], &o.on[i]
		m.steady, a.widest = m.steady && a.ref == b.ref, max(a.widest, b.widest)
		widen(&a.middle, b.middle.Lo, b.middle.Hi)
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
