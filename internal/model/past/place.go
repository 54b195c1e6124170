package past

import "github.com/skewmon/skewmon/internal/model/event"

// Place describes one saved event.
type Place struct {
	event.Stream
	// Opening is the seq that opened the interval in force after event Seq, or 0 if the state is unknown.
	Seq, Opening uint64
	// Offset is the reported offset in force, if HasOffset.
	Offset    event.Range
	HasOffset bool
}

// Ending is how far an interval is known to reach.
type Ending struct {
	// Known is false if the events that would tell have expired. Open says that
	// the interval reaches its process's newest event, and may go on.
	Known, Open bool
	// Final is the seq of the interval's last event, if no new state closed it and it is not open. Unless
	// that event ended its incarnation, the state is unknown from there on.
	Final uint64
	// Time is the process's own reading, and Label the same as verdicts give times.
	Time, Label int64
}
