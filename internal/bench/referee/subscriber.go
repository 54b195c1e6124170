package referee

import (
	"bytes"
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

// line is a verdict with the true time at which it arrived.
type line struct {
	arrived int64
	text    []byte
	verdict
	err error
}

// Subscriber collects one verdict stream. Lines are only copied as they come,
// and parsed later, so that the referee's work is no part of their delay.
type Subscriber struct {
	// towers are those that it follows, or nil for all.
	towers []int32
	alarms int64

	mu    sync.Mutex
	lines []line
}

// Take hands over a line and the true time at which it arrived. It is safe to
// call while the referee works.
func (s *Subscriber) Take(text []byte, arrived int64) {
	text = bytes.Clone(text)
	s.mu.Lock()
	s.lines = append(s.lines, line{arrived: arrived, text: text})
	s.mu.Unlock()
}

// arrivedBefore removes and returns the lines that arrived before a true time.
func (s *Subscriber) arrivedBefore(t int64) []line {
	s.mu.Lock()
	defer s.mu.Unlock()
	n := len(s.lines)
	for n > 0 && s.lines[n-1].arrived >= t {
		n--
	}
	ready := s.lines[:n]
	s.lines = append(make([]line, 0, len(s.lines)), s.lines[n:]...)
	return ready
}

func (l *line) parse() { l.err = json.Unmarshal(l.text, &l.verdict) }
