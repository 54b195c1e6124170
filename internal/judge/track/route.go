package track

import (
	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/bounds"
)

// A chain that is slower than the skew is not early. Its relays' events show how long it lay in them, and how many messages it took.

// Route is how a chain came to its receiver. The zero value says that nothing is known of it.
type Route struct {
	waited, hops int64
	// partial says that a relay's sending is not saved, so that the chain may have waited for any time.
	partial bool
}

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
		c.Bools(&r.partial)
	}
}

// hopFlags is what a handoff has of a route. The fourth release reads those in an upgrade, and ignores only flags.
type hopFlags [3]bool

func (r Route) hopFlags() (flags hopFlags) {
	for i := range flags {
		flags[i] = min(r.hops, 1<<len(flags)-1)>>i&1 != 0
	}
	return flags
}

func routeOf(flags hopFlags) (r Route) {
	for i, set := range flags {
		if set {
			r.hops |= 1 << i
		}
	}
	return r
}

// handedOn returns d for a store that lacks its events. Its waits count as lead there, but still begin no dispute.
func (d Dispute) handedOn(epsilon int64) Dispute {
	if d.lead > epsilon {
		d.lead, d.route.waited = d.skew(), 0
	}
	return d
}

// skew is the least by which the sender's clock at the sending was ahead of the receiver's at the receipt.
func (d *Dispute) skew() int64 { return max(d.lead, bounds.Clamp(bounds.Clamp(d.lead)+d.route.waited)) }

// refutedBy reports whether a later chain shows no skew, and is not known to be slower than d's. One of more hops counts
// only if it seems to have spent no time on the way, which on skewed clocks takes a delay that equals the skew.
func (d *Dispute) refutedBy(later *Dispute, epsilon int64) bool {
	longer := 0 < d.route.hops && d.route.hops < later.route.hops
	return !later.route.partial && later.skew() <= epsilon && (!longer || later.skew() >= -epsilon)
}
