package skew

import (
	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/bounds"
	"github.com/skewmon/skewmon/internal/model/event"
)

// Hull sums up several clocks of one process, so that two runs of clocks can be
// compared without comparing each with each.
type Hull struct {
	// Range holds all their primary bounds, if shared says that these are on ref.
	event.Range
	ref    uint64
	shared bool
	// plain says that they have only measured bounds, with no later one to count,
	// and none that nothing is known of them.
	plain, none bool
	// lead sums up those of which nothing else is known.
	lead Lead
}

// HullOf sums up one clock.
func HullOf(c *Clock) Hull {
	first := &c.bounds[0]
	return Hull{
		Range: first.Range, ref: first.Ref, shared: c.trusted(),
		plain: c.n == c.measured && c.then == nil, none: c.n == 0 && !c.recalls && !c.Astray, lead: c.lead,
	}
}

// Include makes h sum up another clock.
func (h *Hull) Include(c *Clock) { h.Join(new(HullOf(c))) }

// Join makes h sum up another hull's clocks.
func (h *Hull) Join(o *Hull) {
	h.Lo, h.Hi = min(h.Lo, o.Lo), max(h.Hi, o.Hi)
	h.shared, h.plain, h.none = h.comparable(o), h.plain && o.plain, h.none && o.none
	h.lead = h.lead.join(o.lead)
}

// Visit saves or restores the hull.
func (h *Hull) Visit(c *serial.Codec) {
	c.Bools(&h.shared, &h.plain, &h.none)
	serial.Ints(c, &h.Lo, &h.Hi)
	serial.Ints(c, &h.ref)
	h.lead.visit(c)
}

func (h *Hull) comparable(o *Hull) bool { return h.shared && o.shared && h.ref == o.ref }

// Agree returns the worst that Agree would say of any two clocks in the hulls, if
// the hulls show it.
func (h *Hull) Agree(o *Hull, epsilon int64) (Agreement, bool) {
	if h.none && o.none {
		return Declared, !h.lead.Outruns(o.lead, epsilon) && !o.lead.Outruns(h.lead, epsilon)
	}
	return Confirmed, h.plain && o.plain && h.comparable(o) && bounds.Confirms(bounds.Difference(h.Range, o.Range), epsilon)
}
