package event

import (
	"errors"
	"fmt"
	"slices"
	"unicode/utf8"
	"unique"
)

// Link is a received stamp in compact form.
type Link struct {
	Seq uint64
	// Peer indexes Decoder.Peers.
	Peer uint32
	// Full is 0, or one more than the stamp's index in Decoder.Fulls.
	Full uint32
}

// Reading is the time and HLC that a full stamp carries.
type Reading struct {
	Time int64
	HLC  HLC
}

// Decoder reads one stream's frames in order, and checks that the events are
// well formed. The zero value is ready for a key frame.
//
//	for d.Open(&frame); d.Next(); { use(d.Event()) }
//	err := d.Err()
type Decoder struct {
	// Head is the current event without its stamps and measurement. Its state
	// points into the frame's body.
	Head Event
	// Links are the current event's stamps, and Fulls their readings.
	Links []Link
	Fulls []Reading
	// Peers lists the senders named since the last key frame.
	Peers []Stream

	r        reader
	left     int
	err      error
	measured *Measurement
	hlc      HLC
	shape    unique.Handle[string]
	columns  []Column
	peerSeq  []uint64
	stamps   []Stamp
}

// Open starts on f, which must be a key frame or follow the previous frame.
func (d *Decoder) Open(f *Frame) {
	continues := d.err == nil && d.left == 0 && d.Head.Stream == f.Stream && d.Head.Seq+1 == f.Seq && d.Head.Seq > 0
	if f.Key {
		d.Head, d.hlc, d.columns = Event{Stream: f.Stream, Seq: f.Seq - 1}, HLC{}, nil
		d.Peers, d.peerSeq = d.Peers[:0], d.peerSeq[:0]
	}
	d.r, d.left, d.measured, d.err = reader{b: f.Body}, f.Count, &f.Measured, nil
	switch {
	case f.Seq == 0 || f.Seq > MaxTime || f.Count < 1 || f.Count > MaxFrameEvents || len(f.Body) > MaxFrameBytes:
		d.err = errors.New("frame has a bad seq, count or size")
	case !f.Key && !continues:
		d.err = errors.New("frame does not continue the previous one")
	case f.Key:
		d.err = CheckName(f.Process)
	}
}

// Err returns what stopped Next, or nil at the end of a good frame.
func (d *Decoder) Err() error { return d.err }

// Next moves to the frame's next event and reports whether there is one.
func (d *Decoder) Next() bool {
	if d.err != nil {
		return false
	}
	if d.left == 0 {
		if len(d.r.rest()) > 0 {
			d.err = errors.New("frame has bytes after its last event")
		}
		return false
	}
	d.left--
	ev, r := &d.Head, &d.r
	if ev.Last {
		return d.refuse("follows the last event")
	}
	ev.Seq++
	head, rare := r.byte(), byte(0)
	if head&headRare != 0 {
		rare = r.byte()
	}
	ev.Time += r.varint()
	if !d.readHLC(head>>headCounterShift, rare) {
		return d.refuse("has an hlc that does not rise")
	}
	ev.Gap, ev.Last, ev.HasOffset, ev.Step = rare&rareGap != 0, rare&rareLast != 0, rare&rareOffset != 0, 0
	if rare != 0 {
		d.readRare(rare)
	}
	if ev.HasState = head&headState != 0; ev.HasState {
		d.readValues()
	}
	d.Links, d.Fulls = d.Links[:0], d.Fulls[:0]
	if count := head >> headStampShift & headSpill; count > 0 {
		d.readStamps(uint64(count))
	}
	switch {
	case r.bad:
		return d.refuse("is malformed")
	case ev.Time < 0 || ev.Time > MaxTime:
		return d.refuse("has a time out of range")
	case len(d.Links) > 0 && ev.HLC.IsZero():
		return d.refuse("has received stamps but no hlc")
	}
	return true
}

func (d *Decoder) refuse(why string) bool {
	d.err = fmt.Errorf("event %d %s", d.Head.Seq, why)
	return false
}

func (d *Decoder) readHLC(counter, rare byte) bool {
	if rare&rareNoHLC != 0 {
		d.Head.HLC = HLC{}
		return true
	}
	h := HLC{C: uint64(counter)}
	if rare&rareFineHLC != 0 {
		h.L = d.Head.Time + d.r.varint()
	} else {
		h.L = d.hlc.L + int64(d.r.uvarint()*HLCGrain)
	}
	if counter == headSpill {
		h.C = d.hlc.C + uint64(d.r.varint())
	}
	rises := d.hlc.Less(h)
	d.hlc.L, d.hlc.C, d.Head.HLC.L, d.Head.HLC.C = h.L, h.C, h.L, h.C
	return rises || d.r.bad
}

func (d *Decoder) readRare(rare byte) {
	ev, r := &d.Head, &d.r
	if rare&rareShape != 0 {
		var err error
		// Equal shapes then share their bytes, and compare at once.
		d.shape = unique.Make(string(r.text(MaxStateBytes)))
		ev.State.Shape = d.shape.Value()
		if d.columns, err = Columns(ev.State.Shape); err != nil {
			r.fail()
		}
	}
	if ev.HasOffset {
		ev.Offset = Range{r.varint(), r.varint()}
		if !ev.Offset.Valid() {
			r.fail()
		}
	}
	if rare&rareStep != 0 {
		ev.Step = r.varint()
	}
}

func (d *Decoder) readValues() {
	r := &d.r
	from := r.at
	for i := range d.columns {
		r.skipValue(d.columns[i].Kind)
	}
	if d.Head.State.Values = r.b[from:r.at:r.at]; r.at-from > MaxStateBytes {
		r.fail()
	}
}

func (d *Decoder) readStamps(count uint64) {
	r := &d.r
	if count == headSpill {
		if count = r.uvarint(); count > MaxStamps {
			r.fail()
		}
	}
	if r.bad {
		return
	}
	d.Links = slices.Grow(d.Links, int(count))[:count]
	for i := range d.Links {
		lead := r.byte()
		slot, rise, full := uint64(lead>>3), uint64(lead&stampMaxRise), uint32(0)
		if slot == stampSpill {
			slot, rise, full = d.readLongStamp(lead)
		}
		if slot >= uint64(len(d.peerSeq)) {
			r.fail()
			return
		}
		seq := d.peerSeq[slot] + rise
		if d.peerSeq[slot] = seq; seq-1 >= MaxTime {
			r.fail()
		}
		l := &d.Links[i]
		l.Seq, l.Peer, l.Full = seq, uint32(slot), full
	}
}

func (d *Decoder) readLongStamp(lead byte) (slot, rise uint64, full uint32) {
	r := &d.r
	if lead&stampNewPeer == 0 {
		slot = r.uvarint()
	} else {
		slot = uint64(len(d.Peers))
		peer := Stream{string(r.text(MaxNameBytes)), r.uvarint()}
		if slot >= maxPeers || CheckName(peer.Process) != nil {
			r.fail()
		}
		d.Peers, d.peerSeq = append(d.Peers, peer), append(d.peerSeq, 0)
	}
	rise = uint64(r.varint())
	if lead&stampFull != 0 {
		at := Reading{Time: d.Head.Time + r.varint()}
		at.HLC = HLC{at.Time + r.varint(), r.uvarint()}
		if at.Time < 0 || at.Time > MaxTime || !at.HLC.Less(d.Head.HLC) {
			r.fail()
		}
		d.Fulls = append(d.Fulls, at)
		full = uint32(len(d.Fulls))
	}
	return slot, rise, full
}

// Event returns the whole current event. Its slices are valid until Next.
func (d *Decoder) Event() Event {
	ev := d.Head
	ev.Measured = *d.measured
	if !ev.HasState {
		ev.State = State{}
	}
	if !ev.HasOffset {
		ev.Offset = Range{}
	}
	if len(d.Links) == 0 {
		return ev
	}
	d.stamps = d.stamps[:0]
	for _, l := range d.Links {
		s := Stamp{Stream: d.Peers[l.Peer], Seq: l.Seq, Full: l.Full > 0}
		if s.Full {
			s.Time, s.HLC = d.Fulls[l.Full-1].Time, d.Fulls[l.Full-1].HLC
		}
		d.stamps = append(d.stamps, s)
	}
	ev.Received = d.stamps
	return ev
}

// Clone returns an event that shares no mutable memory with ev.
func (ev Event) Clone() Event {
	ev.State, ev.Received = ev.State.Clone(), slices.Clone(ev.Received)
	return ev
}

// Valid reports whether the range is ordered and small enough to compute with.
func (r Range) Valid() bool { return -MaxTime/2 <= r.Lo && r.Lo <= r.Hi && r.Hi <= MaxTime/2 }

// CheckName says what is wrong with a process name, if anything.
func CheckName(name string) error {
	switch {
	case name == "":
		return errors.New("the process name is empty")
	case len(name) > MaxNameBytes:
		return fmt.Errorf("the process name has %d bytes; the limit is %d", len(name), MaxNameBytes)
	case !utf8.ValidString(name):
		return errors.New("the process name is not UTF-8")
	}
	return nil
}
