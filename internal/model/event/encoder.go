package event

import (
	"encoding/binary"
	"slices"

	"github.com/skewmon/skewmon/internal/base/varint"
)

// scanPeers is the table size up to which a scan beats a map.
const scanPeers = 8

// Encoder turns one stream's events into frames. The zero value is ready.
// It does not judge the events: the Decoder does.
type Encoder struct {
	// stream, seq and key describe the open frame.
	stream Stream
	seq    uint64
	key    bool
	draft  draft
	// size is the draft's, for which the SDK asks several times an event.
	size int
	// events and frames count from the last key frame.
	events, frames int
	time, keyTime  int64
	hlc            HLC
	shape          string
	hasShape       bool
	peers          []Stream
	peerSeq        []uint64
	slots          map[Stream]int
	editor         editor
	// longShape is that of the last state with over longestUnedited bytes, and lists says that it has a list.
	longShape string
	lists     bool
}

// Len is the number of events in the open frame.
func (e *Encoder) Len() int { return len(e.draft.rows) }

// Size is roughly the length that the open frame's body will have.
func (e *Encoder) Size() int { return e.size }

// Full reports whether the open frame must be cut before the next Add.
func (e *Encoder) Full() bool {
	return e.Len() >= MaxFrameEvents || e.Size() >= MaxFrameBytes/20 || e.editor.made >= KeyBytes
}

// Cut closes the open frame and returns it, without a measurement. Its body is appended to spare, which may be nil.
func (e *Encoder) Cut(spare []byte) Frame {
	f := Frame{Stream: e.stream, Seq: e.seq, Count: e.Len(), Key: e.key}
	f.Body = e.draft.appendBody(slices.Grow(spare[:0], e.Size()+layoutBytes+padding), f.Key, len(e.peers))
	e.draft.reset()
	e.size = 0
	e.events, e.frames = e.events+f.Count, e.frames+1
	if e.events >= KeyEvents || e.frames >= KeyFrames || e.time-e.keyTime >= KeyTime || e.editor.made >= KeyBytes {
		e.Rekey()
		if cap(e.draft.rows) > 128+8*f.Count {
			// A backlog is over, and its frames were far larger than these.
			e.draft = draft{}
		}
	}
	return f
}

// Rekey makes the next frame a key frame. The open frame must be empty.
func (e *Encoder) Rekey() {
	clear(e.slots)
	e.editor.rekey()
	*e = Encoder{draft: e.draft, peers: e.peers[:0], peerSeq: e.peerSeq[:0], slots: e.slots, editor: e.editor, longShape: e.longShape, lists: e.lists}
}

// Add appends ev, which must follow the previous event, to the open frame.
// It keeps no reference to ev's slices, and ignores ev.Measured.
func (e *Encoder) Add(ev *Event) {
	d := &e.draft
	if len(d.rows) == 0 {
		e.stream, e.seq, e.key = ev.Stream, ev.Seq, e.frames == 0
		if e.key {
			e.time, e.keyTime, d.originTime = ev.Time, ev.Time, ev.Time
		}
	}
	edits := ev.HasState && len(ev.State.Values) > longestUnedited && e.hasList(ev.State.Shape)
	e.note(ev, edits)
	d.rows = append(d.rows, row{})
	r := &d.rows[len(d.rows)-1]
	r.time, e.time = ev.Time-e.time, ev.Time
	r.stamps, r.noHLC = uint16(min(len(ev.Received), mostInTag)), ev.HLC.IsZero()
	if !r.noHLC {
		r.rise, r.counter = e.advance(ev.HLC)
	}
	if ev.HasState && !edits {
		r.state, d.values = uint16(min(len(ev.State.Values)+1, mostInTag)), append(d.values, ev.State.Values...)
	}
	for i := range ev.Received {
		e.addStamp(&ev.Received[i])
	}
	e.size = d.size()
}

func (e *Encoder) hasList(shape string) bool {
	if shape != e.longShape {
		columns, _ := Columns(shape) // The decoder refuses a bad one.
		e.longShape, e.lists = shape, hasList(columns)
	}
	return e.lists
}

// advance returns what a row says of the next HLC.
func (e *Encoder) advance(to HLC) (rise, counter uint64) {
	from := e.hlc
	if from.IsZero() && e.key {
		from.L = (max(to.L, 1) - 1) &^ (HLCGrain - 1)
		e.draft.originL = from.L
	}
	e.hlc = to
	if to.L == from.L {
		return 0, to.C - from.C
	}
	return uint64(to.L - from.L), to.C
}

// note writes the rare parts of the next event, if it has any.
func (e *Encoder) note(ev *Event, edits bool) {
	reshapes := ev.HasState && (!e.hasShape || ev.State.Shape != e.shape)
	if !reshapes && !edits && !ev.Gap && !ev.Last && !ev.HasOffset && ev.Step == 0 {
		return
	}
	rare := varint.Bit(reshapes, rareShape) | varint.Bit(ev.Gap, rareGap) | varint.Bit(ev.Last, rareLast) |
		varint.Bit(ev.HasOffset, rareOffset) | varint.Bit(ev.Step != 0, rareStep) | varint.Bit(edits, rareEdit)
	d := &e.draft
	b := append(binary.AppendUvarint(d.notes, uint64(len(d.rows)-d.noted)), rare)
	if reshapes {
		e.shape, e.hasShape = ev.State.Shape, true
		b = varint.AppendBytes(b, e.shape)
	}
	if ev.HasOffset {
		b = varint.AppendInts(b, ev.Offset.Lo, ev.Offset.Hi)
	}
	if ev.Step != 0 {
		b = binary.AppendVarint(b, ev.Step)
	}
	if edits {
		b = e.editor.append(b, ev.State.Values)
	}
	d.notes, d.noted = b, len(d.rows)+1
}

func (e *Encoder) addStamp(s *Stamp) {
	d := &e.draft
	slot, known := e.slot(s.Stream)
	if !known {
		d.senders = binary.AppendVarint(binary.AppendUvarint(varint.AppendBytes(d.senders, s.Process), s.Incarnation), int64(s.Seq))
		e.peerSeq[slot] = s.Seq - 1
	}
	if s.Full {
		d.fulls = append(d.fulls, fullRow{})
		r := &d.fulls[len(d.fulls)-1]
		r[0], r[1], r[2], r[3] = uint64(len(d.cells)-d.filled), zigzag(s.Time-e.time), zigzag(s.HLC.L-s.Time), s.HLC.C
		d.filled = len(d.cells) + 1
	}
	d.cells = append(d.cells, cell{slot, int64(s.Seq - e.peerSeq[slot])})
	e.peerSeq[slot] = s.Seq
}

func lastByte(s string) byte {
	if s == "" {
		return 0
	}
	return s[len(s)-1]
}

// slot finds or adds a sender in the peer table.
func (e *Encoder) slot(s Stream) (slot int, known bool) {
	// Names mostly differ at their end, and to compare all of two takes a call.
	last := lastByte(s.Process)
	for i := range e.peers[:min(len(e.peers), scanPeers)] {
		if p := &e.peers[i]; lastByte(p.Process) == last && *p == s {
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
