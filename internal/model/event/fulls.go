package event

import (
	"encoding/binary"
	"slices"
	"unsafe"

	"github.com/skewmon/skewmon/internal/base/varint"
)

// fullRow is what a full stamp adds to its cell: how many plain stamps came since the last full one,
// its time less the event's, its L less its time, and its C. The two differences are zigzagged.
type fullRow [4]uint64

func zigzag(x int64) uint64 { return uint64(x<<1 ^ x>>63) }

// fullFormat is where those are in a row.
type fullFormat struct {
	size   int
	fields [len(fullRow{})]bitField
}

func (f *fullFormat) set(widths []byte) {
	var at uint
	for i := range f.fields {
		at = f.fields[i].place(at, min(widths[i], whole))
	}
	f.size = int(max(at+7, 8) / 8)
}

// appendFulls appends that section: its length, a byte for each width, and the rows.
func appendFulls(b []byte, rows []fullRow) []byte {
	var all fullRow
	for i := range rows {
		for n, x := range &rows[i] {
			all[n] |= x
		}
	}
	// A row takes at least a byte.
	widths := [...]byte{widthOf(all[0] | 1), widthOf(all[1]), widthOf(all[2]), widthOf(all[3])}
	var format fullFormat
	format.set(widths[:])
	size := len(rows) * format.size
	b, w := withRoom(append(binary.AppendUvarint(b, uint64(len(widths)+size)), widths[:]...), size)
	for i := range rows {
		for n, x := range &rows[i] {
			if widths[n] == whole {
				w = w.putField(b, x, whole)
			} else {
				w = w.put(b, x, uint(widths[n]))
			}
		}
		w = w.aligned()
	}
	return b[:w.size]
}

// readFulls gives full stamps their readings, from the frame's first link on. It returns how many records are good.
// Padding must follow the section.
func readFulls(section []byte, t *Table, records []Record, next uint32) int {
	var format fullFormat
	if len(section) <= len(format.fields) {
		return 0
	}
	format.set(section)
	rows, first := section[len(format.fields):], len(t.Fulls)
	count := len(rows) / format.size
	if count*format.size != len(rows) || count > len(t.Links)-int(next) {
		return 0
	}
	t.Fulls = slices.Grow(t.Fulls, count)[:first+count]
	t.extra = append(t.extra, make([]uint32, len(t.Links)-len(t.extra))...)
	ends, i := t.Ends[len(t.Ends)-len(records):], 0
	for n := range count {
		row, sent := unsafe.Pointer(&rows[n*format.size]), &t.Fulls[first+n]
		skipped := format.fields[0].of(row)
		if skipped >= uint64(len(t.Links))-uint64(next) {
			return i
		}
		for next += uint32(skipped); ends[i].Links <= next; {
			i++
		}
		sent.Time = records[i].Time + varint.Unzigzag(format.fields[1].of(row))
		sent.HLC.L = sent.Time + varint.Unzigzag(format.fields[2].of(row))
		sent.HLC.C = format.fields[3].of(row)
		if !records[i].receive(sent) {
			return i
		}
		if full := uint32(first + n + 1); t.Links[next].Packed() {
			t.extra[next] = full
		} else {
			t.unpacked[t.extra[next]-1].Full = full
		}
		next++
	}
	return len(records)
}

// receive notes a full stamp, and reports whether its reading is one that the event can have received.
func (r *Record) receive(sent *Reading) bool {
	r.Facts |= HasFull
	// About every other stamp has the event's L.
	return uint64(sent.Time) <= MaxTime && sent.HLC.Precedes(r.HLC) != 0
}
