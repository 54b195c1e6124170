package referee

import (
	"bytes"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/goccy/go-json"
)

// verdict is a line of the verdict stream, as the public contract gives it.
type verdict struct {
	Rule      string     `json:"rule"`
	Processes []string   `json:"processes"`
	Status    string     `json:"status"`
	Certainty string     `json:"certainty"`
	Reason    string     `json:"reason"`
	Folded    bool       `json:"folded"`
	Likely    *bool      `json:"likely"`
	Overlap   *span      `json:"overlap_ns"`
	From      instant    `json:"from"`
	To        instant    `json:"to"`
	Intervals []citation `json:"intervals"`
}

type citation struct {
	Process     string          `json:"process"`
	Incarnation number          `json:"incarnation"`
	Seq         number          `json:"seq"`
	Start       instant         `json:"start"`
	End         instant         `json:"end"`
	State       json.RawMessage `json:"state"`
}

// instant is a time in Unix nanoseconds, or 0 for null.
type instant int64

func (i *instant) UnmarshalJSON(text []byte) error {
	var t time.Time
	err := t.UnmarshalJSON(text)
	if !t.IsZero() {
		*i = instant(t.UnixNano())
	}
	return err
}

// number is an integer that may be quoted.
type number uint64

func (n *number) UnmarshalJSON(text []byte) error {
	value, err := strconv.ParseUint(string(bytes.Trim(text, `"`)), 10, 64)
	*n = number(value)
	return err
}

// span is a number of nanoseconds that may be quoted.
type span int64

func (s *span) UnmarshalJSON(text []byte) error {
	value, err := strconv.ParseInt(string(bytes.Trim(text, `"`)), 10, 64)
	*s = span(value)
	return err
}

// delivery is a verdict's text with the true time at which it arrived.
type delivery struct {
	arrived int64
	text    []byte
}

// line is a delivery that has been parsed.
type line struct {
	delivery
	verdict
	err error
	// open says that it cites an interval with no end.
	open bool
}

// Subscriber collects one verdict stream. Lines are only copied as they come,
// and parsed later, so that the referee's work is no part of their delay.
type Subscriber struct {
	// towers are those that it follows, or nil for all.
	towers []int32
	alarms int64

	mu      sync.Mutex
	waiting ring[delivery]
}

// Take hands over a line and the true time at which it arrived. It is safe to
// call while the referee works.
func (s *Subscriber) Take(text []byte, arrived int64) {
	text = bytes.Clone(text)
	s.mu.Lock()
	s.waiting.push(delivery{arrived, text})
	s.mu.Unlock()
}

// arrivedBefore moves the oldest lines that arrived before a true time into room, as far as they fit.
func (s *Subscriber) arrivedBefore(t int64, room []line) []line {
	s.mu.Lock()
	defer s.mu.Unlock()
	n := 0
	for q := &s.waiting; n < len(room) && q.first < q.end && q.at(q.first).arrived < t; q.first++ {
		room[n], *q.at(q.first) = line{delivery: *q.at(q.first)}, delivery{}
		n++
	}
	return room[:n]
}

func (l *line) parse() {
	l.err = json.Unmarshal(l.text, &l.verdict)
	l.open = slices.ContainsFunc(l.Intervals, func(c citation) bool { return c.End == 0 })
}
