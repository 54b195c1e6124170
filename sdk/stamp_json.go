package sdk

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
)

// jsonStamp is a stamp as the "received" list of an event has it. A field that is left out is nil.
type jsonStamp struct {
	Process     string        `json:"process"`
	Incarnation *jsonNumber   `json:"incarnation"`
	Seq         *jsonNumber   `json:"seq"`
	Time        *jsonNumber   `json:"time"`
	HLC         []*jsonNumber `json:"hlc"`
}

// jsonNumber is a whole number, which may be written as a string. dated says that it was written as a date.
type jsonNumber struct {
	n     uint64
	dated bool
}

// maxExact is the greatest integer that survives a reader that uses doubles.
const maxExact = 1<<53 - 1

func (j *jsonNumber) MarshalJSON() ([]byte, error) {
	if j.n > maxExact {
		return fmt.Appendf(nil, `"%d"`, j.n), nil
	}
	return strconv.AppendUint(nil, j.n, 10), nil
}

func (j *jsonNumber) UnmarshalJSON(b []byte) error {
	text := string(bytes.Trim(b, `"`))
	if n, err := strconv.ParseUint(text, 10, 64); err == nil {
		*j = jsonNumber{n: n}
		return nil
	}
	date, err := time.Parse(time.RFC3339Nano, text)
	if err != nil || date.Unix() < 0 || date.After(time.Unix(0, event.MaxTime)) {
		return fmt.Errorf("%s is neither a whole number from 0 up, nor an RFC 3339 time between 1970 and 2116", b)
	}
	*j = jsonNumber{uint64(date.UnixNano()), true}
	return nil
}

// MarshalJSON implements json.Marshaler. It gives the form that an HTTP sender lists in "received",
// with numbers that a double would round as decimal strings. The zero Stamp is null.
func (s Stamp) MarshalJSON() ([]byte, error) {
	if s.seq == 0 {
		return []byte("null"), nil
	}
	return json.Marshal(jsonStamp{
		Process: s.Process(), Incarnation: &jsonNumber{n: s.Incarnation()}, Seq: &jsonNumber{n: s.seq},
		Time: &jsonNumber{n: uint64(s.time)}, HLC: []*jsonNumber{{n: uint64(s.hlc.L)}, {n: s.hlc.C}},
	})
}

// UnmarshalJSON implements json.Unmarshaler. It needs "process", "seq", "time" and "hlc", and
// refuses what UnmarshalBinary does. null gives the zero Stamp.
func (s *Stamp) UnmarshalJSON(b []byte) error {
	var j *jsonStamp
	decoder := json.NewDecoder(bytes.NewReader(b))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&j); err != nil {
		return fmt.Errorf("skewmon: malformed stamp: %w", err)
	}
	if j == nil {
		*s = Stamp{}
		return nil
	}
	if j.Incarnation == nil {
		j.Incarnation = &jsonNumber{n: 1}
	}
	if j.Seq == nil || j.Time == nil || len(j.HLC) != 2 || j.HLC[0] == nil || j.HLC[1] == nil {
		return errors.New(`skewmon: malformed stamp: it needs "process", "seq", "time" and "hlc", which is [l, c]`)
	}
	if j.Seq.n == 0 || j.Seq.dated || j.Incarnation.dated || j.HLC[1].dated {
		return errStampRange
	}
	// Nothing says how soon its event will be saved.
	next := Stamp{seq: j.Seq.n, time: int64(j.Time.n), hlc: event.HLC{L: int64(j.HLC[0].n), C: j.HLC[1].n}, outlook: unconfirmed}
	return s.accept(event.Stream{Process: j.Process, Incarnation: j.Incarnation.n}, next)
}
