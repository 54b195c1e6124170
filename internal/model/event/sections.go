package event

import (
	"errors"
	"slices"
	"unsafe"

	"github.com/skewmon/skewmon/internal/base/varint"
)

// sections are the parts of a body, as layout.go describes them. rest is the full stamps and all that follows.
type sections struct {
	layout
	notes, rest []byte
	rowsAt      int
}

var errSections = errors.New("frame is malformed: its parts do not add up")

// split reads a body up to its rows, and reports whether that much is good.
func (u *Unpacker) split(f *Frame, t *Table, s *sections) bool {
	r := varint.NewReader(f.Body)
	if f.Key {
		r.Take(uint64(len(keyMarker)))
		u.time = r.Int()
	}
	s.read(&r)
	if s.flags&flagOrigin != 0 {
		u.hlc.L = (u.time/HLCGrain + r.Int()) * HLCGrain
		if !f.Key || u.hlc.L < 0 {
			return false
		}
	}
	if s.flags&flagLeast != 0 {
		s.leastTime, s.leastSeq = r.Int(), r.Int()
	}
	if s.flags&flagSenders != 0 && !u.readSenders(r.Bytes(), t) {
		return false
	}
	if s.flags&flagNotes != 0 {
		s.notes = r.Bytes()
	}
	if s.flags&flagFulls != 0 {
		s.rowsAt = len(r.Bytes())
	}
	s.rest = f.Body[len(f.Body)-r.Len()-s.rowsAt:]
	return r.Err() == nil
}

// readSections fills the batch's records and the last of the table's ends, which are as many.
func (u *Unpacker) readSections(f *Frame, t *Table, b *Batch) error {
	var s sections
	var rows rowReader
	if !u.split(f, t, &s) {
		return errSections
	}
	rows.set(&s.layout)
	rows.unit, rows.leastTime, rows.lastTime, rows.lastHLC = s.hlcUnit(), s.leastTime, u.time, u.hlc
	cellsAt := s.rowsAt + rows.size*f.Count
	if cellsAt > len(s.rest) {
		return errSections
	}
	padded, first := b.pad(s.rest), len(t.Ends)-f.Count
	start, ends := t.Start(first), t.Ends[first:]
	if good, err := rows.readClocks(unsafe.Pointer(&padded[s.rowsAt]), b.Records); err != nil {
		return f.fault(good, err)
	}
	u.time, u.hlc.L, u.hlc.C = rows.lastTime, rows.lastHLC.L, rows.lastHLC.C
	if good := rows.readTags(unsafe.Pointer(&padded[s.rowsAt]), b.Records, ends, start); good < f.Count {
		return f.fault(good, errMalformed)
	}

	stamps, size := int(ends[f.Count-1].Links-start.Links), int(ends[f.Count-1].Values-start.Values)
	var cells cellReader
	cells.set(padded[cellsAt:], &s.layout, len(u.newest))
	valuesAt := cellsAt + (stamps*int(cells.width)+7)/8
	if valuesAt+size != len(s.rest) {
		return errSections
	}
	if stamps > 0 && !u.readCells(&cells, stamps, t) {
		return f.fault(slices.IndexFunc(ends, func(e Ends) bool { return int(e.Links) > len(t.Links) }), errMalformed)
	}
	if s.rowsAt > 0 {
		if good := readFulls(padded[:s.rowsAt], t, b.Records, start.Links); good < f.Count {
			return f.fault(good, errMalformed)
		}
	}
	b.edited.values, b.edited.states = b.edited.values[:0], b.edited.states[:0]
	var left states
	left.records, left.ends, left.values, left.base = b.Records, ends, padded[valuesAt:], start.Values
	if len(s.notes) > 0 && !u.readNotes(s.notes, t, b, &left) || !u.shape.give(&left, f.Count) {
		return f.fault(left.done, errMalformed)
	}
	if len(b.edited.states) > 0 {
		b.edited.merge(t, ends, s.rest[valuesAt:])
	} else {
		t.Values = append(slices.Grow(t.Values, size+padding), s.rest[valuesAt:]...)
	}
	if len(s.notes) == 0 {
		return nil
	}
	if last := slices.IndexFunc(b.Records[:f.Count-1], func(r Record) bool { return r.Facts&IsLast != 0 }); last >= 0 {
		return f.fault(last+1, errAfterLast)
	}
	return nil
}

// pad returns a copy of some bytes, with padding.
func (b *Batch) pad(bytes []byte) []byte {
	if len(b.padded) < len(bytes)+padding {
		b.padded = make([]byte, len(bytes)*5/4+padding)
	}
	copy(b.padded, bytes)
	return b.padded
}

// readNotes gives records their rare parts, and their shape up to its last change. It reports whether all was good.
func (u *Unpacker) readNotes(notes []byte, t *Table, b *Batch, left *states) bool {
	r := &reader{varint.NewReader(notes), notes}
	for next := 0; r.Len() > 0; next++ {
		skipped, rare := r.Uint(), r.Byte()
		if skipped >= uint64(len(b.Records)-next) || rare&^rareInNotes != 0 {
			return false
		}
		next += int(skipped)
		if rare&rareShape != 0 && !u.shape.give(left, next) {
			return false
		}
		u.readRare(r, &b.Records[next], b, rare)
		if r.Err() != nil || rare&rareShape != 0 && !u.shape.enter(t) ||
			rare&rareEdit != 0 && (!u.shape.give(left, next+1) || !u.readEdit(r.Bytes(), b, next)) {
			left.done = next
			return false
		}
	}
	return true
}

// readRare reads the parts that rare announces.
func (u *Unpacker) readRare(r *reader, rec *Record, batch *Batch, rare byte) {
	if rare&rareShape != 0 {
		u.shape.read(r)
	}
	if rare&(rareOffset|rareStep) != 0 {
		note := Note{HasOffset: rare&rareOffset != 0}
		if note.HasOffset {
			note.Offset = Range{r.Int(), r.Int()}
		}
		if !note.Offset.Valid() {
			r.Fail()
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
