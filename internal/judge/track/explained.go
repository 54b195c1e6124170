package track

import (
	"github.com/skewmon/skewmon/internal/judge/bounds"
	"github.com/skewmon/skewmon/internal/judge/skew"
)

// A chain needs no doubt of its own if other evidence keeps its clocks in doubt for as long as they are skewed. Only fine
// measurements of both do. Any other doubt may end when one clock is excused, or set right, while the other is still wrong.

// KnownSkewed reports whether such measurements show that the clocks of a message's two ends were skewed.
func KnownSkewed(sent, received At, epsilon int64) bool {
	return measuredWell(sent, received, epsilon) && skew.Agree(sent.Clock(), received.Clock(), epsilon) == skew.Skewed
}

// measuredWell reports whether both clocks were measured, and not too coarsely to compare with epsilon.
// A carried measurement is followed by one of its own.
func measuredWell(a, b At, epsilon int64) bool {
	r, current := measuredBetween(a, b, epsilon)
	return bothMeasured(a, b) && (!current || bounds.Narrow(r, epsilon))
}

// blamed reports whether other evidence shows which clock made a message early.
func blamed(sent, received At, epsilon int64) bool {
	if sent.Has(Bad) || received.Has(Bad) || skew.Agree(sent.Clock(), received.Clock(), epsilon) != skew.Skewed {
		return sent.Has(Bad) || received.Has(Bad)
	}
	lead := sent.Point().Time - received.Point().Time
	r, shared := skew.Between(sent.Clock(), received.Clock(), epsilon)
	return shared || r.Hi >= max(lead/2, lead-epsilon) || sent.Clock().Lead().Outruns(received.Clock().Lead(), epsilon)
}

// misquotes reports whether the disputed stamp has another reading than the event that it names.
func (d *Dispute) misquotes(sent At) bool { return sent.OK() && sent.Point().Time != d.Sent.Time }

// needless reports whether a chain adds nothing to the doubt of its ends.
func (d *Dispute) needless(sent, received At, epsilon int64) bool {
	return d.misquotes(sent) || measuredWell(sent, received, epsilon) && sent.Has(Bad) || KnownSkewed(sent, received, epsilon)
}
