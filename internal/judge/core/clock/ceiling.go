package clock

import "github.com/skewmon/skewmon/internal/model/event"

// Ceiling has the most by which any of some clocks is known to be ahead. The zero value covers none.
type Ceiling struct {
	// Shift is the greatest, and leads has the greatest lower bound against each of n references. If there are more, it is full.
	Shift     int64
	n         uint8
	any, full bool
	leads     [event.MaxBounds]struct {
		ref uint64
		lo  int64
	}
}

// Add includes a clock.
func (h *Ceiling) Add(c *Clock) {
	if !h.any || c.Shift > h.Shift {
		h.Shift, h.any = c.Shift, true
	}
	for _, b := range c.Bounds[:c.N] {
		i := uint8(0)
		for i < h.n && h.leads[i].ref != b.Ref {
			i++
		}
		switch {
		case i < h.n:
			h.leads[i].lo = max(h.leads[i].lo, b.Lo)
		case i < event.MaxBounds:
			h.leads[i].ref, h.leads[i].lo, h.n = b.Ref, b.Lo, i+1
		default:
			h.full = true
		}
	}
}

// Lead is at least the Lo that Between gives for any of the clocks and another.
func (h *Ceiling) Lead(c *Clock) int64 {
	if h.full {
		return event.MaxTime
	}
	lead := int64(-event.MaxTime)
	for i := range h.leads[:h.n] {
		own := &h.leads[i]
		if b := &c.Bounds[i]; b.Ref == own.ref && i < int(c.N) {
			lead = max(lead, own.lo-b.Hi)
		} else if r, ok := c.On(own.ref); ok {
			lead = max(lead, own.lo-r.Hi)
		}
	}
	return lead
}
