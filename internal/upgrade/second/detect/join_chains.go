package detect

import (
	"math"

	"github.com/skewmon/skewmon/internal/upgrade/second/track"
)

// Only a predicate follows chains of messages, so a guest at which an early one may end is loosened.

// noteReceipt takes in a receipt whose HLC is dragged. One of the Go SDK's waits for the round, which knows the cost.
func (g *guest) noteReceipt(e track.At) {
	if !e.FromSDK() {
		g.doubt(e.Label())
		return
	}
	g.drags, g.draggedTo = g.drags+1, max(g.draggedTo, e.Label())
}

// noteCoarse records that e's clock counts up to a label, if its measurements leave room for an early chain.
func (j *join) noteCoarse(e track.At, to int64) {
	if _, sharp := e.Clock().Basis(j.rule.epsilon); !sharp || !e.Clock().Measured() {
		j.coarseTo = max(j.coarseTo, to)
	}
}

// heedDrags doubts the guests whose dragged receipts are not published for all their pairs, as far as the allowance goes.
func (j *join) heedDrags(d *Detector) {
	// These are rough figures, for a pair's life and for one search.
	const pairWork, searchWork = 1000, 32
	from, total, now := max(j.slowest(), math.MinInt64/2)-j.rule.reach(), 0, j.newest()
	for _, g := range j.guests {
		total += g.drags
	}
	for _, g := range j.guests {
		partners := len(j.guests) - 1
		if j.graph != nil {
			partners = len(g.neighbours)
		}
		work := partners * (pairWork + searchWork*(g.drags+total/len(j.guests)))
		if g.drags = 0; min(g.draggedTo, j.coarseTo) >= from && g.draggedTo > g.unsure && work <= j.allowance.left(now) {
			j.allowance.spend(now, work)
			g.doubt(g.draggedTo)
			g.stir(d)
		}
	}
}
