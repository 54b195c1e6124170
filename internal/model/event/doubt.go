package event

import (
	"bytes"
	"encoding/json"
	"errors"
	"slices"
)

// Doubt is the evidence against a process's clock that lies before the first event of its export.
type Doubt struct {
	// Stepped sums its jumps, if nothing has shown it to be right since.
	Stepped int64 `json:"stepped,omitempty,string"`
	// Early lists the messages and chains that reached it before they were sent.
	Early []EarlyMessage `json:"early,omitempty"`
}

// EarlyMessage names the event that sent one, and says by how much it was early.
type EarlyMessage struct {
	Process     string `json:"process"`
	Incarnation uint64 `json:"incarnation,string"`
	Seq         uint64 `json:"seq"`
	Time        int64  `json:"time,string"`
	By          int64  `json:"by,string"`
	Relayed     bool   `json:"relayed,omitempty"`
}

// AppendJSON appends the doubt, which may be nil.
func (d *Doubt) AppendJSON(b []byte) []byte {
	text, _ := json.Marshal(d) // It has only numbers and text.
	return append(b, text...)
}

// ReadDoubt reads what AppendJSON wrote from the start of b, and returns its length.
func ReadDoubt(b []byte) (d *Doubt, n int, err error) {
	in := json.NewDecoder(bytes.NewReader(b))
	in.DisallowUnknownFields()
	if err := in.Decode(&d); err != nil {
		return nil, 0, err
	}
	invalid := func(m EarlyMessage) bool {
		return m.Process == "" || m.By <= 0 || m.By > MaxTime || m.Time < 0 || m.Time > MaxTime
	}
	if d != nil && (d.Stepped < -MaxTime || d.Stepped > MaxTime || slices.ContainsFunc(d.Early, invalid)) {
		return nil, 0, errors.New("a process is missing, or a number is out of range")
	}
	return d, int(in.InputOffset()), nil
}
