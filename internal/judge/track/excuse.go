package track

import "time"

// Excuse takes time in which the process could save nothing off its silence.
func (t *Track) Excuse(elapsed time.Duration) { t.heard = min(t.heard+elapsed, t.store.now) }
