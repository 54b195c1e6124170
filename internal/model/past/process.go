package past

import "github.com/skewmon/skewmon/internal/model/verdict"

// Process describes one that has saved events.
type Process struct {
	Name        string
	Incarnation uint64
	// First and Newest are the times of its oldest kept event and of its newest.
	First, Newest int64
	// Kept and Expired count its events.
	Kept, Expired uint64
	// Ended says that its newest incarnation is sealed.
	Ended bool
}

// State is what is known of a process at one instant.
type State struct {
	Process string
	// Intervals are those that may cover it. Unless there is Doubt, one of them does.
	Intervals []verdict.Interval
	Doubt     Doubt
	// Measured says that this rests on clock bounds, and not on the declared epsilon. Reported says that some of those are the process's own offsets.
	Measured, Reported bool
	// Assumed says that it rests on epsilon though the process is live or its time is undecided, which proves nothing.
	Assumed bool
	// Dragged says that a message has reached the process before it was sent, so that its Skew may be the sender's.
	Dragged bool
}

// Doubt says why a state is uncertain.
type Doubt string

// The doubts. Absent is before a process's first event, or after it has ended.
const (
	Skew      Doubt = "skew"
	Gap       Doubt = "gap"
	Absent    Doubt = "absent"
	Expired   Doubt = "expired"
	Undecided Doubt = "undecided"
)

// Certainty is "proven", "possible" or "uncertain".
func (s *State) Certainty() string {
	switch {
	case s.Doubt != "":
		return "uncertain"
	case len(s.Intervals) == 1 && !s.Assumed:
		return "proven"
	}
	return "possible"
}
