package track

import "github.com/skewmon/skewmon/internal/judge/skew"

// Estimate returns the event's estimate, if it has one.
func (e At) Estimate() (skew.Estimate, bool) { return e.Clock().Estimate(e.Point().Time) }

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
