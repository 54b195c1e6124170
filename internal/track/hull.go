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
	first := &clocks[0].bounds[0]
	h := Hull{Range: first.Range, ref: first.Ref, shared: true, plain: true, none: true}
	h.Include(clocks, epsilon)
	return h
}

// Include makes h sum up more clocks.
func (h *Hull) Include(clocks []Clock, epsilon int64) {
	for i := range clocks {
		c := &clocks[i]
		h.Lo, h.Hi = min(h.Lo, c.bounds[0].Lo), max(h.Hi, c.bounds[0].Hi)
		h.shared = h.shared && c.n > 0 && c.bounds[0].Ref == h.ref
		h.plain, h.none = h.plain && c.n == c.measured && c.then == nil, h.none && c.n == 0
		h.fine = h.fine || c.Fine(epsilon)
	}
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
