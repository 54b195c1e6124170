package skew

import (
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/model/event"
)

// Middle returns about how far the envelope's clocks are ahead of label time.
func (v *Envelope) Middle() int64 { return v.believed.high/2 + v.believed.low/2 }

// Distance ranks envelopes by how far their clocks stray from a place. It decides which of two that clash is blamed.
func (v *Envelope) Distance(place int64) int64 {
	if v.slewing || v.apart != nil || v.outblurs(v) {
		return event.MaxTime
	}
	return max(v.believed.high-place, place-v.believed.low, v.lead.Shown()-max(place, 0), 0)
}

// Mislabelled reports whether two envelopes' clocks agree on a reference, though their labels are corrected far apart.
// Neither is then to blame, and only their pairs can find what overlaps.
func (v *Envelope) Mislabelled(o *Envelope, epsilon int64) bool {
	return v.shift.apart(o.shift, 2*epsilon) && slices.ContainsFunc(v.on, func(x extentOn) bool {
		return slices.ContainsFunc(o.on, func(y extentOn) bool { return x.ref == y.ref && !x.apart(y.extent, epsilon) })
	})
}

// MayHide reports whether the clock's blur can keep skew from being ruled out against some other.
func (c *Clock) MayHide() bool { return c.hides(math.MaxInt64) }

// MayStaySkewed reports whether skew that was shown between two clocks may stand, though they no longer show it.
func MayStaySkewed(a, b *Clock) bool { return a.hides(b.outAt) || b.hides(a.outAt) }
