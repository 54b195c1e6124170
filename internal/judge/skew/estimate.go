package skew

import (
	"math"

	"github.com/skewmon/skewmon/internal/judge/bounds"
	"github.com/skewmon/skewmon/internal/model/event"
)

// estimate finds the likeliest value within the primary bound. Without the
// frame's own estimate that is the middle, unless the bound is too wide to tell.
func (c *Clock) estimate(m *event.Measurement, epsilon int64) {
	switch bound := c.bounds[0]; {
	case c.n == 0:
	case c.Carried:
		own := m.Bounds[0]
		if by := own.Lo - bound.Lo; m.Estimated && c.measured > 0 && 0 <= by && by <= math.MaxInt32 && own.Hi <= bound.Hi {
			c.estimated, c.lean, c.widened = true, min(max(m.Estimate, own.Lo), own.Hi)-own.Lo, int32(by)
		}
	case m.Estimated && c.measured > 0:
		c.estimated, c.lean = true, min(max(m.Estimate, bound.Lo), bound.Hi)-bound.Lo
	case bounds.Narrow(bound.Range, epsilon):
		c.estimated, c.lean = true, bound.Width()/2
	}
}

// Estimate is the likeliest time of an event. It proves and refutes nothing.
type Estimate struct {
	// OnRef is the time on the reference Ref, and OnLabels the time in which labels are given.
	Ref             uint64
	OnRef, OnLabels int64
}

// Measured reports whether the estimate comes from the traffic. Only then are its labels the cluster's.
func (e Estimate) Measured() bool { return e.Ref != TrueTime }

// Estimate returns the estimate for a reading, if the clock has one.
func (c *Clock) Estimate(reading int64) (Estimate, bool) {
	time := reading - c.lean
	return Estimate{c.bounds[0].Ref, time - c.bounds[0].Lo - int64(c.widened), time - c.Spread.Lo}, c.estimated
}
