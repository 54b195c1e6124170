package ingest

import (
	"time"

	"github.com/skewmon/skewmon/internal/clock/refclock"
)

const (
	// LateAfter is the age from which a frame is part of a backlog.
	LateAfter = 200 * time.Millisecond
	// longestGathering is more than any client that is in touch leaves between two flushes.
	longestGathering = 2500 * time.Millisecond
)

// ageOf dates a frame that left at an instant. One of a backlog is as old as its first event, which is when the
// detector needs it. A client that is cut off puts as much time in a frame as its bytes allow, so by its last
// event a quiet process's whole outage would come after all that its neighbours did meanwhile.
func ageOf(e *refclock.Evidence, sent int64) time.Duration {
	if waited := time.Duration(sent - e.Last()); waited < LateAfter && time.Duration(e.Span) < longestGathering {
		return max(waited, 0)
	}
	return time.Duration(max(sent-e.First, 0))
}
