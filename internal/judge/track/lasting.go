package track

import "github.com/skewmon/skewmon/internal/model/event"

// A message that is not early may only have been slow. Between clocks that nothing measures it is the best evidence
// there is. Between measured ones it ends no dispute while even coarse bounds suggest that the skew is still there.

// lasts reports whether coarse bounds on the receiver's event e and the sender's last are centred on about epsilon
// or more, as the message was. A lopsided path does that too, so a fall by half of the message's lead counts as an end.
func (d *Dispute) lasts(e, sender At, epsilon int64) bool {
	now, measured := measuredBetween(sender, e, epsilon)
	if !measured || narrow(now, epsilon) || d.suspected {
		return false
	}
	then, compares := measuredBetween(e.Track().store.saved(d.Sent), d.receipt(e.Track()), epsilon)
	if !compares {
		then = now
	}
	// A frame that was held up widens its range unevenly, so the wider one is read by its less favourable end.
	half := min(now.Width(), then.Width()) / 2
	skew := now.Hi - half
	return skew > epsilon-epsilon/10 && then.Lo+half-skew < d.lead/2
}

// measuredBetween returns the range for one event's clock less another's, if both were measured on one reference.
func measuredBetween(a, b At, epsilon int64) (r event.Range, measured bool) {
	if !a.OK() || !b.OK() || a.Clock().Carried || b.Clock().Carried {
		return r, false
	}
	return between(a.Clock(), b.Clock(), epsilon)
}
