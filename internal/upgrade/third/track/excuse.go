package track

import "time"

// Excuse takes time in which the process could save nothing off its silence, and off its standstill.
func (t *Track) Excuse(elapsed time.Duration) {
	elapsed = min(elapsed, t.Silence())
	t.heard, t.stride.at = t.heard+elapsed, t.stride.at+elapsed
}
