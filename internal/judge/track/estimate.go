package track

import "github.com/skewmon/skewmon/internal/model/event"

// estimate finds the likeliest value within the primary bound. Without the
// frame's own estimate that is the middle, unless the bound is too wide to tell.
func (c *Clock) estimate(m *event.Measurement, epsilon int64) {
	switch bound := c.bounds[0]; {
	case c.n == 0 || c.Carried:
	case m.Estimated && c.measured > 0:
		c.estimated, c.lean = true, min(max(m.Estimate, bound.Lo), bound.Hi)-bound.Lo
	case narrow(bound.Range, epsilon):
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
func (e Estimate) Measured() bool { return e.Ref != trueTime }

// Estimate returns the event's estimate, if it has one.
func (e At) Estimate() (Estimate, bool) {
	c := e.Clock()
	time := e.Point().Time - c.lean
	return Estimate{c.bounds[0].Ref, time - c.bounds[0].Lo, time - c.Spread.Lo}, c.estimated
}

// EstimateError is about the most that the estimate of an event's time is out, on a real network.
func EstimateError(e At) int64 {
	bound, _ := e.Clock().Primary()
	return bound.Width() / 64
}

// UnlikelyToMeet reports whether an interval that closes at end can be at most an unlikely
// violation, and no near miss, with one that has the given opening.
func UnlikelyToMeet(end, opening At) bool {
	last, known := end.Estimate()
	first, alsoKnown := opening.Estimate()
	return known && alsoKnown && last.Ref == first.Ref && first.OnRef-last.OnRef > EstimateError(end)+EstimateError(opening) &&
		!MayPrecede(opening, end)
}
