package refclock

import "github.com/skewmon/skewmon/internal/model/event"

// A frame of an outage could have gone in any batch that left after it was cut, so the trip of any such batch
// may be carried back to it. The judge holds a frame whose trip was slow, and a backlog's batches often are.

// roundTrip bounds a client's steady clock minus the node's reference clock, by one batch and the reply before it.
type roundTrip struct {
	event.Range
	// The batch left at the client's instant sent, and had come by arrived on that reference.
	sent, arrived int64
}

func (p *Path) newestTrip() roundTrip {
	return roundTrip{event.Range{Lo: p.sent - p.arrived - tick, Hi: p.sent - p.left}, p.sent, p.arrived}
}

// noteTrip keeps the quickest trip. It starts again if the newest shows that either clock has moved.
func (p *Path) noteTrip() {
	newest, best := p.newestTrip(), &p.quickest
	if newest.Width() <= best.Width() || newest.Lo > best.Hi || newest.Hi < best.Lo {
		*best = newest
	}
}

// carried returns the range of the quickest trip that began after a frame was cut, and after any doubt of the node's clock.
func (p *Path) carried(v *View, e *Evidence) event.Range {
	if p.quickest.sent <= e.Last() || p.quickest.arrived <= v.shakenUntil {
		p.quickest = p.newestTrip()
	}
	return p.quickest.Range
}
