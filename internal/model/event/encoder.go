package event

import (
	"encoding/binary"

	"github.com/skewmon/skewmon/internal/base/varint"
)

// scanPeers is the table size up to which a scan beats a map.
const scanPeers = 8

// Encoder turns one stream's events into frames. The zero value is ready.
// It does not judge the events: the Decoder does.
type Encoder struct {
	frame Frame
	// events and frames count from the last key frame.
	events, frames int
	time, keyTime  int64
	hlc            HLC
	shape          string
	peers          []Stream
	peerSeq        []uint64
	slots          map[Stream]int
}

// Len is the number of events in the open frame.
func (e *Encoder) Len() int { return e.frame.Count }

// Size is the length of the open frame's body.
func (e *Encoder) Size() int { return len(e.frame.Body) }

// Full reports whether the open frame must be cut before the next Add.
func (e *Encoder) Full() bool {
	return e.frame.Count >= MaxFrameEvents || len(e.frame.Body) >= MaxFrameBytes/16
}

// Cut closes the open frame and returns it, without a measurement. The next
// frame's body is appended to spare, which may be nil.
func (e *Encoder) Cut(spare []byte) Frame {
	f := e.frame
	e.frame = Frame{Body: spare[:0]}
	e.events += f.Count
	if e.frames++; e.events >= KeyEvents || e.frames >= KeyFrames || e.time-e.keyTime >= KeyTime {
		e.Rekey()
	}
	return f
}

// Rekey makes the next frame a key frame. The open frame must be empty.
func (e *Encoder) Rekey() {
	clear(e.slots)
	*e = Encoder{frame: e.frame, peers: e.peers[:0], peerSeq: e.peerSeq[:0], slots: e.slots}
}

// Add appends ev, which must follow the previous event, to the open frame.
// It keeps no reference to ev's slices, and ignores ev.Measured.
func (e *Encoder) Add(ev *Event) {
	if e.frame.Count == 0 {
		e.frame.Stream, e.frame.Seq, e.frame.Key = ev.Stream, ev.Seq, e.frames == 0
	}
	if e.frame.Count++; e.frame.Key && e.frame.Count == 1 {
		e.keyTime = ev.Time
	}
	rare := e.rareFlags(ev)
	head := byte(min(len(ev.Received), headSpill))<<headStampShift | byte(min(ev.HLC.C, headSpill))<<headCounterShift
	if ev.HasState {
		head |= headState
	}
	b := e.frame.Body
	if rare == 0 {
		b = append(b, head)
	} else {
		b = append(b, head|headRare, rare)
	}
	b = binary.AppendVarint(b, ev.Time-e.time)
	e.time = ev.Time
	if rare&rareNoHLC == 0 {
		if rare&rareFineHLC != 0 {
			b = binary.AppendVarint(b, ev.HLC.L-ev.Time)
		} else {
			b = binary.AppendUvarint(b, uint64(ev.HLC.L-e.hlc.L)/HLCGrain)
		}
		if ev.HLC.C >= headSpill {
			b = binary.AppendVarint(b, int64(ev.HLC.C-e.hlc.C))
		}
		e.hlc = ev.HLC
	}
	if rare&rareShape != 0 {
		e.shape = ev.State.Shape
		b = varint.AppendBytes(b, e.shape)
	}
	if rare&rareOffset != 0 {
		b = binary.AppendVarint(binary.AppendVarint(b, ev.Offset.Lo), ev.Offset.Hi)
	}
	if rare&rareStep != 0 {
		b = binary.AppendVarint(b, ev.Step)
	}
	if ev.HasState {
		b = append(b, ev.State.Values...)
	}
	if len(ev.Received) >= headSpill {
		b = binary.AppendUvarint(b, uint64(len(ev.Received)))
	}
	for i := range ev.Received {
		b = e.appendStamp(b, &ev.Received[i])
	}
	e.frame.Body = b
}

func (e *Encoder) rareFlags(ev *Event) (rare byte) {
	if ev.HasState && ev.State.Shape != e.shape {
		rare |= rareShape
	}
	if ev.Gap {
		rare |= rareGap
	}
	if ev.Last {
		rare |= rareLast
	}
	if ev.HasOffset {
		rare |= rareOffset
	}
	if ev.Step != 0 {
		rare |= rareStep
	}
	if rise := ev.HLC.L - e.hlc.L; ev.HLC.IsZero() {
		rare |= rareNoHLC
	} else if rise < 0 || rise%HLCGrain != 0 {
		rare |= rareFineHLC
	}
	return rare
}

func (e *Encoder) appendStamp(b []byte, s *Stamp) []byte {
	slot, known := e.slot(s.Stream)
	rise := s.Seq - e.peerSeq[slot]
	e.peerSeq[slot] = s.Seq
	if known && !s.Full && slot < stampSpill && rise <= stampMaxRise {
		return append(b, byte(slot)<<3|byte(rise))
	}
	lead := byte(stampSpill << 3)
	if s.Full {
		lead |= stampFull
	}
	if known {
		b = binary.AppendUvarint(append(b, lead), uint64(slot))
	} else {
		b = binary.AppendUvarint(varint.AppendBytes(append(b, lead|stampNewPeer), s.Process), s.Incarnation)
	}
	b = binary.AppendVarint(b, int64(rise))
	if s.Full {
		b = binary.AppendVarint(b, s.Time-e.time)
		b = binary.AppendUvarint(binary.AppendVarint(b, s.HLC.L-s.Time), s.HLC.C)
	}
	return b
}

// slot finds or adds a sender in the peer table.
func (e *Encoder) slot(s Stream) (slot int, known bool) {
	for i := range e.peers[:min(len(e.peers), scanPeers)] {
		if p := &e.peers[i]; p.Incarnation == s.Incarnation && p.Process == s.Process {
			return i, true
		}
	}
	if slot = len(e.peers); slot >= scanPeers {
		if i, ok := e.slots[s]; ok {
			return i, true
		}
		if e.slots == nil {
			e.slots = map[Stream]int{}
		}
		e.slots[s] = slot
	}
	e.peers, e.peerSeq = append(e.peers, s), append(e.peerSeq, 0)
	return slot, false
}
