package event

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"unique"

	"github.com/skewmon/skewmon/internal/base/varint"
)

// Unpacker decodes one stream's frames in order, a whole frame at a time, and
// checks that the events are well formed. The zero value is ready for a key frame.
type Unpacker struct {
	stream Stream
	// next is the seq that a continuing frame must start with, or 0.
	next uint64
	time int64
	hlc  HLC
	// peerSeq holds the newest seq of each sender since the key frame, and
	// peerBase is where those senders start in the table.
	peerSeq  []uint64
	peerBase uint32
	// shapeIndex is one more than the shape's index in the table, or 0.
	shapeIndex int
	// oneInt says that the shape is a single int.
	oneInt  bool
	shape   unique.Handle[string]
	columns []Column
}

// padding lets one event's usual parts be read with no test for the body's end.
const padding = 64

var (
	errMalformed = errors.New("is malformed")
	errFalls     = errors.New("has an hlc that does not rise")
	errTime      = errors.New("has a time out of range")
	errNoHLC     = errors.New("has received stamps but no hlc")
	errAfterLast = errors.New("follows the last event")
)

// Unpack fills b with f's records, and appends the rest to t. A frame that is not
// a key frame must follow the previous one, into the same Peers and Shapes. After
// an error b holds the records before the bad one, and only a key frame may follow.
func (u *Unpacker) Unpack(f *Frame, t *Table, b *Batch) error {
	b.Records, b.Notes = b.Records[:0], b.Notes[:0]
	continues := u.next == f.Seq && u.stream == f.Stream
	switch u.next = 0; {
	case f.Seq == 0 || f.Seq > MaxTime || f.Count < 1 || f.Count > MaxFrameEvents || len(f.Body) > MaxFrameBytes:
		return errors.New("frame has a bad seq, count or size")
	case f.Key:
		if err := CheckName(f.Process); err != nil {
			return err
		}
		*u = Unpacker{stream: f.Stream, peerSeq: u.peerSeq[:0], peerBase: uint32(len(t.Peers)), shape: noShape}
	case !continues:
		return errors.New("frame does not continue the previous one")
	}
	b.padded = append(append(b.padded[:0], f.Body...), make([]byte, padding)...)
	b.Records = slices.Grow(b.Records, f.Count)[:f.Count]
	good, end, err := u.readEvents(t, b)
	switch b.Records = b.Records[:good]; {
	case err != nil:
		return fmt.Errorf("event %d %w", f.Seq+uint64(good), err)
	case end < len(f.Body):
		return errors.New("frame has bytes after its last event")
	case b.Records[good-1].Facts&IsLast == 0:
		u.next = f.Seq + uint64(good)
	}
	return nil
}

var noShape = unique.Make("")

// readEvents is the hottest loop of a node. It keeps its position in a register
// and reads the usual parts itself. The rare ones go through a reader.
func (u *Unpacker) readEvents(t *Table, batch *Batch) (good, at int, err error) {
	b, size := batch.padded, len(batch.padded)-padding
	r := &reader{body: b[:size]}
	for i := range batch.Records {
		rec := &batch.Records[i]
		head, rare := b[at], byte(0)
		if at++; head&headRare != 0 {
			rare = b[at]
			at++
		}
		x, n := shortUvarint(binary.LittleEndian.Uint32(b[at:]))
		if at += n; n > 4 {
			x = r.from(at - n).Uint()
			at = r.at()
		}
		u.time += varint.Unzigzag(x)
		rec.Time, rec.Facts = u.time, Facts(head&headState)

		counter := uint64(head >> headCounterShift)
		if rise := b[at]; rare == 0 && counter < headSpill && rise < 0x80 {
			at++
			rec.HLC.L, rec.HLC.C = u.hlc.L+int64(rise)*HLCGrain, counter
		} else {
			u.readUnusual(r.from(at), rec, batch, counter, rare)
			at = r.at()
		}
		if rare&rareNoHLC == 0 {
			if !u.hlc.Less(rec.HLC) && at <= size && r.Err() == nil {
				return i, at, errFalls
			}
			u.hlc.L, u.hlc.C = rec.HLC.L, rec.HLC.C
		}

		if head&headState != 0 {
			word := binary.LittleEndian.Uint32(b[at:])
			if _, n := shortUvarint(word); n <= 4 && u.oneInt && u.shapeIndex > 0 {
				t.Values = binary.LittleEndian.AppendUint32(t.Values, word)[:len(t.Values)+n]
				at += n
			} else {
				u.readValues(r.from(at), t)
				at = r.at()
			}
		}
		stamps := int(head >> headStampShift & headSpill)
		if stamps > 0 {
			at = u.readStamps(r, b, at, stamps, t, rec)
		}
		rec.Links, rec.Values, rec.Shape = uint32(len(t.Links)), uint32(len(t.Values)), uint16(u.shapeIndex-1)
		switch {
		case stamps > 0 && rare&rareNoHLC != 0:
			return i, at, errNoHLC
		case r.Err() != nil || at > size:
			return i, at, errMalformed
		case uint64(rec.Time) > MaxTime:
			return i, at, errTime
		case rare&rareLast != 0 && i+1 < len(batch.Records):
			return i + 1, at, errAfterLast
		}
	}
	return len(batch.Records), at, nil
}

// readUnusual reads an HLC in any of its forms, and the parts that rare announces.
func (u *Unpacker) readUnusual(r *reader, rec *Record, batch *Batch, counter uint64, rare byte) {
	if rec.HLC = (HLC{}); rare&rareNoHLC == 0 {
		if rare&rareFineHLC != 0 {
			rec.HLC.L = rec.Time + r.Int()
		} else {
			rec.HLC.L = u.hlc.L + int64(r.Uint()*HLCGrain)
		}
		if rec.HLC.C = counter; counter == headSpill {
			rec.HLC.C = u.hlc.C + uint64(r.Int())
		}
	}
	if rare&rareShape != 0 {
		// Equal shapes then share their bytes, and compare at once.
		var err error
		u.shape, u.shapeIndex = unique.Make(string(r.text(MaxStateBytes))), 0
		if u.columns, err = Columns(u.shape.Value()); err != nil {
			r.Fail()
		}
		u.oneInt = len(u.columns) == 1 && u.columns[0].Kind == Int
	}
	if rare&(rareOffset|rareStep) != 0 {
		note := Note{HasOffset: rare&rareOffset != 0}
		if note.HasOffset {
			if note.Offset = (Range{r.Int(), r.Int()}); !note.Offset.Valid() {
				r.Fail()
			}
		}
		if rare&rareStep != 0 {
			note.Step = r.Int()
		}
		rec.Facts, batch.Notes = rec.Facts|HasNote, append(batch.Notes, note)
	}
	if rare&rareGap != 0 {
		rec.Facts |= HasGap
	}
	if rare&rareLast != 0 {
		rec.Facts |= IsLast
	}
}

func (u *Unpacker) readValues(r *reader, t *Table) {
	if u.shapeIndex == 0 {
		if n := len(t.Shapes); n == 0 || t.Shapes[n-1] != u.shape.Value() {
			t.Shapes = append(t.Shapes, u.shape.Value())
		}
		u.shapeIndex = len(t.Shapes)
	}
	from := r.at()
	for i := range u.columns {
		r.skipValue(u.columns[i].Kind)
	}
	if r.at()-from > MaxStateBytes || u.shapeIndex >= 1<<16 {
		r.Fail()
		return
	}
	t.Values = append(t.Values, r.body[from:r.at()]...)
}

// readStamps reads the stamps that start at b[at], and returns where they end.
func (u *Unpacker) readStamps(r *reader, b []byte, at, count int, t *Table, rec *Record) int {
	if count == headSpill {
		count = int(min(r.from(at).Uint(), MaxStamps+1))
		if at = r.at(); count > MaxStamps {
			r.Fail()
			return at
		}
	}
	from := len(t.Links)
	t.Links = slices.Grow(t.Links, count)[:from+count]
	links := t.Links[from:]
	for i := range links {
		if at >= len(r.body) {
			r.Fail()
			break
		}
		lead, link := b[at], &links[i]
		slot, rise := uint64(lead>>3), uint64(lead&stampMaxRise)
		switch at, link.Full = at+1, 0; {
		case slot != stampSpill:
		case rise == 0 && b[at]|b[at+1] < 0x80:
			// A sender that is heard seldom has risen too far for one byte.
			slot, rise = uint64(b[at]), uint64(varint.Unzigzag(uint64(b[at+1])))
			at += 2
		default:
			slot, rise = u.readLongStamp(r.from(at), lead, t, rec, link)
			at = r.at()
		}
		if slot >= uint64(len(u.peerSeq)) || u.peerSeq[slot]+rise-1 >= MaxTime {
			r.Fail()
			break
		}
		u.peerSeq[slot] += rise
		link.Seq, link.Peer = u.peerSeq[slot], u.peerBase+uint32(slot)
	}
	return at
}

func (u *Unpacker) readLongStamp(r *reader, lead byte, t *Table, rec *Record, link *Link) (slot, rise uint64) {
	if lead&stampNewPeer == 0 {
		slot = r.Uint()
	} else {
		slot = uint64(len(u.peerSeq))
		peer := Stream{string(r.text(MaxNameBytes)), r.Uint()}
		if slot >= maxPeers || CheckName(peer.Process) != nil {
			r.Fail()
		}
		t.Peers, u.peerSeq = append(t.Peers, peer), append(u.peerSeq, 0)
	}
	rise = uint64(r.Int())
	if lead&stampFull != 0 {
		sent := Reading{Time: rec.Time + r.Int()}
		sent.HLC = HLC{sent.Time + r.Int(), r.Uint()}
		if uint64(sent.Time) > MaxTime || !sent.HLC.Less(rec.HLC) {
			r.Fail()
		}
		t.Fulls = append(t.Fulls, sent)
		link.Full, rec.Facts = uint32(len(t.Fulls)), rec.Facts|HasFull
	}
	return slot, rise
}

// Warm reads the memory that Unpack will soon need for f, and returns a meaningless sum.
func (u *Unpacker) Warm(f *Frame, t *Table) (sum uint64) {
	const linksInLine, most = 4, 48
	links := t.Links[:min(len(t.Links)+min(f.Stamps(), most), cap(t.Links))]
	for i := len(t.Links); i < len(links); i += linksInLine {
		sum += links[i].Seq
	}
	if len(u.peerSeq) > 0 {
		sum += u.peerSeq[0]
	}
	if n := len(t.Values); n > 0 && len(f.Body) > 0 {
		sum += uint64(t.Values[n-1]+f.Body[0]) + uint64(len(t.Shapes[0]))
	}
	return sum
}
