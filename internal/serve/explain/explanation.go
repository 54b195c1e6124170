package explain

import (
	"encoding/json"
	"time"

	"github.com/skewmon/skewmon/internal/serve/api"
)

// Explanation is the answer to GET /v1/explain.
type Explanation struct {
	// Verdict is as GET /v1/verdicts gives it.
	Verdict json.RawMessage `json:"verdict"`
	// Why says in one sentence why it is proven, possible, uncertain or clear.
	Why     string       `json:"why"`
	When    string       `json:"when,omitempty"`
	Epsilon api.Duration `json:"epsilon"`
	// Reaches has an entry for each cited interval, and Course is set for a violation.
	Reaches []Reach `json:"reaches,omitempty"`
	Course  *Course `json:"course,omitempty"`
	// Shared has the items in common, for a violation of a rule that tests for any.
	Shared []Shared `json:"shared,omitempty"`
	// Notes say what limits the evidence.
	Notes []string `json:"notes"`

	// Lanes has the predicate's processes, and then any relays. Until is where
	// the verdict's span ends on their axis, or 0.
	Lanes    []Lane    `json:"lanes"`
	Messages []Message `json:"messages"`
	Until    Offset    `json:"until"`

	// Covered counts the violations in a folded verdict. Covers lists the first.
	Covered int               `json:"covered,omitempty"`
	Covers  []json.RawMessage `json:"covers,omitempty"`

	// Rules and Trace are files for `skewmon check`. Each stream of the trace is
	// numbered from 1. Reproduced says that they were seen to give this verdict.
	Rules      string `json:"rules,omitempty"`
	Trace      string `json:"trace,omitempty"`
	Reproduced bool   `json:"reproduced"`
}

// Offset is a place on the timeline, in nanoseconds after the verdict's from.
// Like from, it is corrected by the middle of the clock bounds.
type Offset int64

func (o Offset) String() string {
	if o > 0 {
		return "+" + rounded(int64(o)).String()
	}
	return rounded(int64(o)).String()
}

// rounded drops the digits that would only distract a reader.
func rounded(ns int64) time.Duration {
	if d := time.Duration(ns); d.Abs() < 10*time.Microsecond {
		return d
	}
	return time.Duration(ns).Round(time.Microsecond)
}

// Lane is one process's part of the timeline.
type Lane struct {
	Process string  `json:"process"`
	Relay   bool    `json:"relay,omitempty"`
	Events  []Point `json:"events"`
	// Intervals tile the lane wherever its state is known.
	Intervals []Bar `json:"intervals"`
}

// Point is a saved event.
type Point struct {
	Incarnation uint64 `json:"incarnation,string"`
	Seq         uint64 `json:"seq"`
	// Time is the process's own reading.
	Time api.Time `json:"time"`
	At   Offset   `json:"at"`
	// Bounds are the earliest and latest that it can have happened, if known.
	Bounds *[2]Offset `json:"bounds,omitempty"`
	// Note marks a gap, a step of the clock or a restart.
	Note string `json:"note,omitempty"`
}

// Bar is an interval.
type Bar struct {
	// Start and End index the lane's events. If Open, it lasts beyond End.
	Start int             `json:"start"`
	End   int             `json:"end"`
	Open  bool            `json:"open,omitempty"`
	Cited bool            `json:"cited,omitempty"`
	State json.RawMessage `json:"state"`
}

// Message left at or after one event, and arrived before another.
type Message struct {
	From End `json:"from"`
	To   End `json:"to"`
}

// End indexes Lanes, and then that lane's Events.
type End struct {
	Lane  int `json:"lane"`
	Event int `json:"event"`
}
