package clock

import (
	"slices"

	"github.com/skewmon/skewmon/internal/model/event"
)

// Moments sums up many events, so that one comparison stands for a Compare with each. The zero value has none.
type Moments struct {
	count int
	hull  Hull
	// reading goes by the readings, claimed by the credible offsets, and refs by each reference's bounds.
	reading, claimed extremes
	refs             []extremes
}

// extremes sums up when some of the events can have happened.
type extremes struct {
	ref   uint64
	count int
	// All happened within the range. The event with the number last cannot have before notBefore, and no other shows as much.
	event.Range
	notBefore int64
	last      int
}

func (e *extremes) add(number int, time int64, offset event.Range) {
	when := minus(point(time), offset)
	if e.count == 0 {
		e.Range = when
	}
	if e.count == 0 || when.Lo > e.notBefore {
		e.notBefore, e.last = when.Lo, number
	}
	e.Range, e.count = cover(e.Range, when), e.count+1
}

// Reset empties it, and keeps its memory.
func (m *Moments) Reset() { *m = Moments{refs: m.refs[:0]} }

// Add includes an event. They are numbered from 0.
func (m *Moments) Add(time int64, c *Clock) {
	m.reading.add(m.count, time, event.Range{})
	if c.Is(Credible) {
		m.claimed.add(m.count, time, c.Offset)
	}
	for _, b := range c.Bounds[:c.N] {
		e := m.on(b.Ref)
		if e == nil {
			m.refs = append(m.refs, extremes{ref: b.Ref})
			e = &m.refs[len(m.refs)-1]
		}
		e.add(m.count, time, b.Range)
	}
	if c.N == 0 {
		// Only claims need the hull, and Precede uses none where a clock is measured.
		m.hull.Add(c, 0)
	}
	m.count++
}

func (m *Moments) on(ref uint64) *extremes {
	if i := slices.IndexFunc(m.refs, func(e extremes) bool { return e.ref == ref }); i >= 0 {
		return &m.refs[i]
	}
	return nil
}

// AppendLatest appends the numbers of a few of the events. If an event on a clock is Before any, or reads much
// earlier than any, then the same holds for one of these, unless that is by offsets and their clocks are in doubt.
func (m *Moments) AppendLatest(numbers []int, c *Clock) []int {
	numbers = append(numbers, m.reading.last)
	if c.Is(Credible) && m.claimed.count > 0 {
		numbers = append(numbers, m.claimed.last)
	}
	for _, b := range c.Bounds[:c.N] {
		if e := m.on(b.Ref); e != nil && !slices.Contains(numbers, e.last) {
			numbers = append(numbers, e.last)
		}
	}
	return numbers
}

// Precede returns a basis on which an event is After each of them. It may give None though there is one.
func (m *Moments) Precede(time int64, c *Clock, epsilon int64) Basis {
	for _, b := range c.Bounds[:c.N] {
		if e := m.on(b.Ref); e != nil && e.count == m.count && time-b.Hi > e.Hi {
			return ByBounds
		}
	}
	if len(m.refs) > 0 || c.N > 0 {
		return None
	}
	var own Hull
	own.Add(c, 0)
	switch {
	case !Calm(&m.hull, &own, epsilon):
	case (m.hull.some | own.some).Is(disputed):
		// Only Compare knows what is left of their offsets.
	case c.Is(Credible) && m.claimed.count == m.count && time-c.Offset.Hi > m.claimed.Hi:
		return ByOffsets
	case (m.hull.all & c.Traits).Is(History) && (m.claimed.count == 0 || !c.Is(Credible)) && time-m.reading.Hi > epsilon:
		return ByEpsilon
	}
	return None
}

// Earliest returns an event that happened no later than any of them, on a clock that has only the references which they all do.
func (m *Moments) Earliest() (time int64, c Clock) {
	time = m.reading.Lo
	for _, e := range m.refs {
		if e.count == m.count {
			c.Bounds[c.N] = event.Bound{Ref: e.ref, Range: point(limit(time - e.Lo))}
			c.N++
		}
	}
	return time, c
}
