package verdictlog

import (
	"encoding/binary"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// kind indexes kinds: it is a status, with its certainty or reason.
type kind uint8

var kinds = [...]struct {
	status verdict.Status
	proven bool
	reason verdict.Reason
}{
	{status: verdict.Clear},
	{status: verdict.Violated},
	{status: verdict.Violated, proven: true},
	{status: verdict.Uncertain},
	{status: verdict.Uncertain, reason: verdict.Skew},
	{status: verdict.Uncertain, reason: verdict.Gap},
	{status: verdict.Uncertain, reason: verdict.Error},
	{status: verdict.Uncertain, reason: verdict.Relay},
}

func kindOf(v *verdict.Verdict) kind {
	switch v.Status {
	case verdict.Violated:
		return 1 + kind(varint.Bit(v.Proven, 1))
	case verdict.Uncertain:
		return 3 + kind(v.Reason)
	default:
		return 0
	}
}

// A record is a head byte, the slot's number, and a body with its length, so
// that a filter can skip it unread. It rests on no other record. The body holds
// From against a base time, the parts that the head names, and then intervals
// up to its end.
const (
	headKind     = 7
	headMeasured = 1 << 3
	// headFolded belongs to violations. On a span it says that the predicate ended.
	headFolded  = 1 << 4
	headTo      = 1 << 5
	headMessage = 1 << 6
)

// These share a varint with the length of an interval's values.
const (
	intervalOpen = 1 << iota
	intervalShape
	intervalBits = iota
)

type record struct {
	head byte
	slot uint64
	body []byte
}

// appendBody returns the record's head too.
func appendBody(b []byte, v *verdict.Verdict, s *slot, base int64) ([]byte, byte) {
	b = binary.AppendVarint(b, v.From-base)
	if v.To != 0 {
		b = binary.AppendVarint(b, v.To-v.From)
	}
	if v.Message != "" {
		b = varint.AppendBytes(b, v.Message)
	}
	for i := range v.Intervals {
		in := &v.Intervals[i]
		flags := varint.Bit(in.Open, intervalOpen) | varint.Bit(in.State.Shape != s.parties[i].shape, intervalShape)
		b = varint.AppendUints(b, uint64(len(in.State.Values))<<intervalBits|uint64(flags), in.Seq)
		b = binary.AppendVarint(append(b, in.State.Values...), in.Start-v.From)
		if !in.Open {
			b = binary.AppendVarint(b, in.End-in.Start)
		}
		if flags&intervalShape != 0 {
			b = varint.AppendBytes(b, in.State.Shape)
		}
	}
	return b, byte(kindOf(v)) | varint.Bit(v.Measured, headMeasured) | varint.Bit(v.Folded || v.Ended, headFolded) |
		varint.Bit(v.To != 0, headTo) | varint.Bit(v.Message != "", headMessage)
}

func (rec record) append(b []byte) []byte {
	return varint.AppendBytes(binary.AppendUvarint(append(b, rec.head), rec.slot), rec.body)
}

func readRecord(r *varint.Reader) record { return record{r.Byte(), r.Uint(), r.Bytes()} }

// decode fills v, reusing its intervals. The states share the record's memory.
func (rec record) decode(v *verdict.Verdict, s *slot, base int64) error {
	r, k := varint.NewReader(rec.body), kinds[rec.head&headKind]
	*v = verdict.Verdict{
		Predicate: s.predicate, Status: k.status, Proven: k.proven, Reason: k.reason, From: base + r.Int(),
		Measured: rec.head&headMeasured != 0, Intervals: v.Intervals[:0],
	}
	if rec.head&headFolded != 0 {
		v.Folded, v.Ended = k.status == verdict.Violated, k.status != verdict.Violated
	}
	if rec.head&headTo != 0 {
		v.To = v.From + r.Int()
	}
	if rec.head&headMessage != 0 {
		v.Message = r.Text()
	}
	for i := 0; r.Len() > 0; i++ {
		if i >= len(s.parties) || i >= len(v.Processes) {
			return varint.ErrMalformed
		}
		flags := r.Uint()
		in := verdict.Interval{
			Stream: event.Stream{Process: v.Processes[i], Incarnation: s.parties[i].incarnation},
			Seq:    r.Uint(),
			State:  event.State{Shape: s.parties[i].shape, Values: r.Take(flags >> intervalBits)},
			Start:  v.From + r.Int(),
			Open:   flags&intervalOpen != 0,
		}
		if !in.Open {
			in.End = in.Start + r.Int()
		}
		if flags&intervalShape != 0 {
			in.State.Shape = r.Text()
		}
		v.Intervals = append(v.Intervals, in)
	}
	return r.Err()
}
