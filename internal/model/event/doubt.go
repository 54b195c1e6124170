package event

import (
	"bytes"
	"encoding/json"
	"errors"
	"slices"
)

// Doubt is what an export would lack of a process's clock, since it lies before its first event.
type Doubt struct {
	// Clock, if set, takes the place of the other fields.
	Clock *ClockState `json:"clock,omitempty"`
	// Stepped sums its jumps, if nothing has shown it to be right since.
	Stepped int64 `json:"stepped,omitempty,string"`
	// Gained sums its reported steps since it was measured, even if arrivals have excused them.
	Gained int64 `json:"gained,omitempty,string"`
	// Ahead is how far its readings have been ahead of their arrival.
	Ahead int64 `json:"ahead,omitempty,string"`
	// OutLo and OutHi bound it less the cluster's time, if it was measured to be out.
	OutLo int64 `json:"out_lo,omitempty,string"`
	OutHi int64 `json:"out_hi,omitempty,string"`
	// Dragged is the most by which a receipt raised its HLC past its reading, where no message was found to be early or not.
	Dragged int64 `json:"dragged,omitempty,string"`
	// OffsetLo and OffsetHi are the offset in force, if HasOffset.
	OffsetLo  int64 `json:"offset_lo,omitempty,string"`
	OffsetHi  int64 `json:"offset_hi,omitempty,string"`
	HasOffset bool  `json:"has_offset,omitempty"`
	// Live says that it went on after its first file, so that its lateness may be a slow clock.
	Live bool `json:"live,omitempty"`
	// Early lists the messages and chains that reached it before they were sent.
	Early []EarlyMessage `json:"early,omitempty"`
	// Shown lists the errors that the messages of measured processes have shown, where those are no longer in its group.
	Shown []Shown `json:"shown,omitempty"`
}

// Shown says that a witness's message put a clock so far ahead, while both were members under a rule.
type Shown struct {
	Rule    string `json:"rule"`
	Witness string `json:"witness"`
	Ahead   int64  `json:"ahead,string"`
}

// EarlyMessage names the event that sent one, and says by how much it was early.
type EarlyMessage struct {
	Process     string `json:"process"`
	Incarnation uint64 `json:"incarnation,string"`
	Seq         uint64 `json:"seq"`
	Time        int64  `json:"time,string"`
	By          int64  `json:"by,string"`
	Relayed     bool   `json:"relayed,omitempty"`
	// Hops counts a chain's messages, if that is known.
	Hops int64 `json:"hops,omitempty"`
	// These say that what was known of both clocks then casts no doubt on that end.
	SparesSender   bool `json:"spares_sender,omitempty"`
	SparesReceiver bool `json:"spares_receiver,omitempty"`
}

// Offset returns the offset in force, if HasOffset.
func (d *Doubt) Offset() Range { return Range{Lo: d.OffsetLo, Hi: d.OffsetHi} }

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
		return m.Process == "" || m.By <= 0 || m.By > MaxTime || m.Time < 0 || m.Time > MaxTime || m.Hops < 0
	}
	outOfRange := func(s Shown) bool { return s.Ahead < -MaxTime || s.Ahead > MaxTime }
	if d != nil && (min(d.Stepped, d.Gained) < -MaxTime || max(d.Stepped, d.Gained, d.Ahead, d.Dragged) > MaxTime || min(d.Ahead, d.Dragged) < 0 ||
		!(Range{Lo: d.OutLo, Hi: d.OutHi}).Valid() || !d.Offset().Valid() || !d.Clock.valid() ||
		slices.ContainsFunc(d.Early, invalid) || slices.ContainsFunc(d.Shown, outOfRange)) {
		return nil, 0, errors.New("a process is missing, or a number is out of range")
	}
	return d, int(in.InputOffset()), nil
}
