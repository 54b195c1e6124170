package track

import (
	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/bounds"
)

// A chain that is slower than the skew is not early. Its relays' events show how long it lay in them, and how many messages it took.

// Route is how a chain came to its receiver. The zero value says that nothing is known of it.
type Route struct{ waited, hops int64 }

// via returns r for a chain that reached a relay's event received, and took r from its event sent.
func (r Route) via(received, sent At) Route {
	// The relay's clock may have moved meanwhile, by its steps or by what its bounds show.
	moved := sent.stepsFrom(received.Pos() + 1)
	if from, to := received.Clock(), sent.Clock(); from != to && from.Sure() && to.Sure() {
		shown := bounds.Difference(to.Unslewed(to.Spread), from.Unslewed(from.Spread))
		moved = bounds.Clamp(min(max(moved, shown.Lo), shown.Hi))
	}
	r.waited = bounds.Clamp(r.waited + max(bounds.Clamp(bounds.Clamp(sent.Point().Time-received.Point().Time)-moved), 0))
	return r
}

// after returns r for an early chain that follows another. The shorter of the two is the one that an answer must match.
func (r Route) after(earlier Route) Route {
	if earlier.hops > 0 {
		r.hops = min(r.hops, earlier.hops)
	}
	return r
}

func (r *Route) visit(c *serial.Codec) {
	if c.Since(22) {
		serial.Ints(c, &r.waited, &r.hops)
	}
}

// skew is the least by which the sender's clock at the sending was ahead of the receiver's at the receipt.
func (d *Dispute) skew() int64 { return max(d.lead, bounds.Clamp(bounds.Clamp(d.lead)+d.route.waited)) }

// refutedBy reports whether a later chain shows no skew, and is not known to be slower than d's. One of more hops counts
// only if it seems to have spent no time on the way, which on skewed clocks takes a delay that equals the skew.
func (d *Dispute) refutedBy(later *Dispute, epsilon int64) bool {
	longer := 0 < d.route.hops && d.route.hops < later.route.hops
	return later.skew() <= epsilon && (!longer || later.skew() >= -epsilon)
}
