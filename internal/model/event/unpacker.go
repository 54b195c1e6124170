package event

import (
	"errors"
	"fmt"
	"slices"
	"unique"

	"github.com/skewmon/skewmon/internal/base/prefetch"
)

// Unpacker decodes one stream's frames in order, a whole frame at a time, and
// checks that the events are well formed. The zero value is ready for a key frame.
type Unpacker struct {
	stream Stream
	// next is the seq that a continuing frame must start with, or 0.
	next uint64
	time int64
	hlc  HLC
	senders
	// shapeIndex is one more than the shape's index in the table, or 0.
	shapeIndex int
	// kinds is the shape's usualKinds, once the table has it.
	kinds   uint64
	shape   unique.Handle[string]
	columns []Column
}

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
		*u = Unpacker{stream: f.Stream, senders: senders{u.newest[:0], u.bases[:0], uint32(len(t.Peers))}, shape: noShape}
	case !continues:
		return errors.New("frame does not continue the previous one")
	}
	b.padded = append(append(b.padded[:0], f.Body...), make([]byte, padding)...)
	b.Records = slices.Grow(b.Records, f.Count)[:f.Count]
	b.leads = slices.Grow(b.leads[:0], len(b.padded))
	first := len(t.Ends)
	t.Ends, t.Values = slices.Grow(t.Ends, f.Count)[:first+f.Count], slices.Grow(t.Values, len(f.Body)+padding)
	good, end, err := u.readEvents(t, b)
	switch b.Records, t.Ends = b.Records[:good], t.Ends[:first+good]; {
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

// readEvents returns how many events were good, and where they end.
func (u *Unpacker) readEvents(t *Table, batch *Batch) (good, at int, err error) {
	r := &reader{body: batch.padded[:len(batch.padded)-padding]}
	ends := t.Ends[len(t.Ends)-len(batch.Records):]
	for {
		from := good
		if good, at = u.readUsual(t, batch, ends, good, at); !u.unpackLeads(t, batch.leads) {
			bad := slices.IndexFunc(ends[from:good], func(e Ends) bool { return int(e.Links) > len(t.Links) })
			return from + bad, at, errMalformed
		}
		if good == len(ends) {
			return good, at, nil
		}
		rec := &batch.Records[good]
		if err := u.readEvent(r.from(at), t, batch, rec); err != nil {
			return good, at, err
		}
		ends[good] = Ends{uint32(len(t.Links)), uint32(len(t.Values))}
		switch good, at = good+1, r.at(); {
		case good == len(ends):
			return good, at, nil
		case rec.Facts&IsLast != 0:
			return good, at, errAfterLast
		}
	}
}

// readEvent reads an event in any form.
func (u *Unpacker) readEvent(r *reader, t *Table, batch *Batch, rec *Record) error {
	head, rare := r.Byte(), byte(0)
	if head&headRare != 0 {
		rare = r.Byte()
	}
	u.time += r.Int()
	rec.Time, rec.Facts = u.time, Facts(head&headState)
	u.readUnusual(r, rec, batch, uint64(head>>headCounterShift), rare)
	if rare&rareNoHLC == 0 {
		if !u.hlc.Less(rec.HLC) && r.Err() == nil {
			return errFalls
		}
		u.hlc = rec.HLC
	}
	if head&headState != 0 {
		u.readValues(r, t)
	}
	stamps := uint64(head >> headStampShift & headSpill)
	if stamps > 0 {
		u.readStamps(r, stamps, t, rec)
	}
	switch rec.Shape = uint16(u.shapeIndex - 1); {
	case stamps > 0 && rare&rareNoHLC != 0:
		return errNoHLC
	case r.Err() != nil:
		return errMalformed
	case uint64(rec.Time) > MaxTime:
		return errTime
	}
	return nil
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
		u.shape, u.shapeIndex, u.kinds = unique.Make(string(r.text(MaxStateBytes))), 0, 0
		if u.columns, err = Columns(u.shape.Value()); err != nil {
			r.Fail()
		}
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
		u.kinds = usualKinds(u.columns)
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

// Prefetch fetches the memory that Unpack will need for f.
func (u *Unpacker) Prefetch(f *Frame, t *Table) {
	prefetch.Room(t.Links, f.Stamps())
	prefetch.Room(t.Ends, f.Count)
	prefetch.Room(t.Values, f.Count)
	prefetch.Slice(t.Shapes)
	prefetch.Slice(u.newest)
}
