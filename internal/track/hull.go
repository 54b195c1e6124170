package track

import (
	"github.com/skewmon/skewmon/internal/event"
	"github.com/skewmon/skewmon/internal/snap"
)

// Hull sums up several clocks of one process, so that two runs of clocks can be
// compared without comparing each with each.
type Hull struct {
	// Range holds all their primary bounds, if shared says that these are on ref.
	event.Range
	ref    uint64
	shared bool
	// plain says that they have only measured bounds, with no later one to count,
	// and none that they have no bounds. fine says that any is Fine.
	plain, none, fine bool
}

// HullOf sums up one or more clocks.
func HullOf(clocks []Clock, epsilon int64) Hull {
	h := hullOfOne(&clocks[0], epsilon)
	for i := 1; i < len(clocks); i++ {
		h.Join(new(hullOfOne(&clocks[i], epsilon)))
	}
	return h
}

func hullOfOne(c *Clock, epsilon int64) Hull {
	return Hull{c.bounds[0].Range, c.bounds[0].Ref, c.n > 0, c.n == c.measured && c.then == nil, c.n == 0, c.Fine(epsilon)}
}

// Join makes h sum up o's clocks as well.
func (h *Hull) Join(o *Hull) {
	h.Lo, h.Hi, h.shared = min(h.Lo, o.Lo), max(h.Hi, o.Hi), h.comparable(o)
	h.plain, h.none, h.fine = h.plain && o.plain, h.none && o.none, h.fine || o.fine
}

// Visit saves or restores the hull.
func (h *Hull) Visit(c *snap.Codec) {
	c.Bools(&h.shared, &h.plain, &h.none, &h.fine)
	snap.Ints(c, &h.Lo, &h.Hi)
	snap.Ints(c, &h.ref)
}

func (h *Hull) comparable(o *Hull) bool { return h.shared && o.shared && h.ref == o.ref }

// Agree returns the worst that Agree would say of any two clocks in the hulls, if
// the hulls show it.
func (h *Hull) Agree(o *Hull, epsilon int64) (Agreement, bool) {
	if h.none && o.none {
		return Declared, true
	}
	return Confirmed, h.plain && o.plain && h.comparable(o) && confirms(difference(h.Range, o.Range), epsilon)
}

// Leeway returns the most by which a start, read on one of h's clocks, can exceed
// an end, read on one of o's, while the two intervals may still overlap or seem to.
// Bounds count only if refute.
func (h *Hull) Leeway(o *Hull, epsilon int64, refute bool) int64 {
	leeway := widest(epsilon, h.fine && o.fine)
	if refute && h.comparable(o) {
		return min(leeway, h.Hi-o.Lo)
	}
	return leeway
}
