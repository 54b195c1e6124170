package clock

// Unsuspected reports whether all a hull's clocks are measured, and nothing but the width of their bounds makes them Troubled.
func Unsuspected(h *Hull, epsilon int64) bool {
	return allMeasured(h, h) && !h.some.Is(Adrift) &&
		max(apart(h.offsets, h.offsets), apart(h.estimates, h.estimates), apart(h.places, h.places), h.sign) <= epsilon
}
