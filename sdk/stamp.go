package sdk

import (
	"errors"
	"unique"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/model/event"
)

const stampVersion = 1

// latestHLC leaves a receiver's HLC room to rise above a stamp's. Receive lowers a later one. To refuse it
// would let one stamp at the limit make all its receiver's own unreadable.
const latestHLC = event.MaxTime - 1<<40

// Stamp travels with a message, and names the sender's event at or after which
// it left. It is a plain value: pass it in memory, as MarshalBinary's bytes, as text or in JSON.
// The zero Stamp names nothing, and Receive ignores it.
type Stamp struct {
	sender  sender
	seq     uint64
	time    int64
	hlc     event.HLC
	outlook outlook
}

// outlook says how likely a process's newest event is to be saved soon. The
// receiver of a stamp leaves out its time and HLC when the monitor will have them anyway.
type outlook uint8

const (
	prompt outlook = iota
	// heldUp means that the process has been waiting for acknowledgements.
	heldUp
	// unconfirmed means that the saved event may not match the stamp: nothing of the incarnation is
	// saved, so that its number may yet change, or the stamp marks a relay that was not recorded.
	unconfirmed
)

// sender is a stream that compares as one pointer.
type sender = unique.Handle[event.Stream]

func (s Stamp) stream() event.Stream {
	if s.seq == 0 {
		return event.Stream{}
	}
	return s.sender.Value()
}

// Process returns the sender's name.
func (s Stamp) Process() string { return s.stream().Process }

// Incarnation returns the sender's incarnation.
func (s Stamp) Incarnation() uint64 { return s.stream().Incarnation }

// Seq returns the number of the named event.
func (s Stamp) Seq() uint64 { return s.seq }

// Time returns the sender's clock at the named event, in Unix nanoseconds.
func (s Stamp) Time() int64 { return s.time }

// HLC returns the named event's hybrid logical clock.
func (s Stamp) HLC() (l int64, c uint64) { return s.hlc.L, s.hlc.C }

// AppendBinary implements encoding.BinaryAppender. It never fails.
func (s Stamp) AppendBinary(b []byte) ([]byte, error) {
	b = varint.AppendBytes(append(b, stampVersion, byte(s.outlook)), s.Process())
	return varint.AppendInts(varint.AppendUints(b, s.Incarnation(), s.seq, s.hlc.C), s.time, s.hlc.L-s.time), nil
}

// MarshalBinary implements encoding.BinaryMarshaler. It never fails.
func (s Stamp) MarshalBinary() ([]byte, error) { return s.AppendBinary(make([]byte, 0, 48)) }

// UnmarshalBinary implements encoding.BinaryUnmarshaler. It refuses any stamp
// that would make the receiver's own events unacceptable.
func (s *Stamp) UnmarshalBinary(b []byte) error {
	r := varint.NewReader(b)
	if r.Byte() != stampVersion {
		return errors.New("skewmon: not a stamp, or one of an unknown version")
	}
	next := Stamp{outlook: outlook(r.Byte())}
	stream := event.Stream{Process: r.Text(), Incarnation: r.Uint()}
	next.seq, next.hlc.C, next.time = r.Uint(), r.Uint(), r.Int()
	next.hlc.L = next.time + r.Int()
	if r.Err() != nil || r.Len() > 0 {
		return errors.New("skewmon: malformed stamp")
	}
	return s.accept(stream, next)
}

var errStampRange = errors.New("skewmon: malformed stamp: its name or a number is out of range")

// accept sets s to a stamp that was read, and to its sender, unless either is out of range.
func (s *Stamp) accept(stream event.Stream, next Stamp) error {
	inRange := max(next.seq, next.hlc.C, uint64(next.time), uint64(next.hlc.L)) <= event.MaxTime
	if !inRange || next.seq > 0 && (stream.Incarnation == 0 || event.CheckName(stream.Process) != nil) {
		return errStampRange
	}
	if *s = (Stamp{}); next.seq > 0 {
		next.sender = unique.Make(stream)
		*s = next
	}
	return nil
}

const (
	// scanSenders is the number of senders up to which a scan beats a map.
	scanSenders = 24
	// maxSenders is how many senders' stamps wait for one event.
	maxSenders = 1024
)

// inbox holds the newest stamp from each sender since the last event.
type inbox struct {
	stamps []Stamp
	// index finds the stamps past the first scanSenders.
	index map[sender]int
}

// add keeps s, unless the inbox is full.
func (in *inbox) add(s *Stamp) {
	if i := in.find(s.sender); i >= 0 {
		if known := &in.stamps[i]; known.seq < s.seq || known.seq == s.seq && known.hlc.Less(s.hlc) {
			in.stamps[i] = *s
		}
		return
	}
	if in.full() {
		return
	}
	if len(in.stamps) >= scanSenders {
		if in.index == nil {
			in.index = map[sender]int{}
		}
		in.index[s.sender] = len(in.stamps)
	}
	in.stamps = append(in.stamps, *s)
}

func (in *inbox) full() bool { return len(in.stamps) >= maxSenders }

func (in *inbox) find(from sender) int {
	for i := range min(len(in.stamps), scanSenders) {
		if in.stamps[i].sender == from {
			return i
		}
	}
	if len(in.stamps) > scanSenders {
		if i, ok := in.index[from]; ok {
			return i
		}
	}
	return -1
}

// drain appends the stamps to received. They keep their time and HLC if they
// were read after fullAfter, or their outlook is worse than the receiver's own.
func (in *inbox) drain(received []event.Stamp, fullAfter int64, own outlook) []event.Stamp {
	for i := range in.stamps {
		s := &in.stamps[i]
		received = append(received, event.Stamp{Stream: s.sender.Value(), Seq: s.seq, Full: s.outlook > min(own, heldUp) || s.time > fullAfter, Time: s.time, HLC: s.hlc})
	}
	if len(in.stamps) > scanSenders {
		clear(in.index)
	}
	in.stamps = in.stamps[:0]
	return received
}
