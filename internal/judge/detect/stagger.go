package detect

import (
	"slices"

	"github.com/skewmon/skewmon/internal/judge/groupskew"
	"github.com/skewmon/skewmon/internal/judge/track"
)

// If the cluster's time is off, a distant sender's labels are corrected by less than a near one's.
// Whatever looks past the end of a process must then go by readings too.

// reaches reports whether an opening at e may overlap an interval that ends its process.
func (r *rule) reaches(end, e track.At) bool {
	after := e.Label() - end.Label()
	return after <= r.reach() || after <= groupskew.LongestStagger && e.Point().Time-end.Point().Time <= r.reach()
}

// staggered lists the members that left out of reach of the new one's first label, but not of its first reading.
func (a *admission) staggered(r *rule, g *tenure) (partners []*track.Track) {
	first, near := a.track.At(a.first), a.since-r.reach()
	if !first.OK() || !first.Clock().Measured() {
		return nil
	}
	// The labels differ by no more than the cluster's error, which its range holds.
	spread := first.Clock().Spread
	for _, gone := range a.departuresSince(near - min(max(spread.Hi, -spread.Lo), longestSpan)) {
		t, w := gone.track, a.watchersOf(gone.track)
		if gone.until >= near || gone.until != w.until || t == a.track || !g.matches(t) {
			continue
		}
		if end := t.At(w.stop - 1); end.OK() && r.reaches(end, first) && !slices.Contains(partners, t) {
			partners = append(partners, t)
		}
	}
	return partners
}
