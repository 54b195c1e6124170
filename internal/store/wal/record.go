package wal

import (
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/skewmon/skewmon/internal/base/varint"
)

// A record is a header and then the entry's data in blocks, each followed by
// its checksum, so that a small part of a large entry can be read and checked.
// Checksums are seeded with the position, which exposes misplaced bytes too.
const (
	headerBytes = 21
	blockBytes  = 1024
	storedBlock = blockBytes + crc32.Size
)

var le = binary.LittleEndian

// Entry is one record of the log. Its term is never zero.
type Entry struct {
	Index, Term uint64
	Kind        uint8
	Data        []byte
}

type header struct {
	size uint32 // of the data, without checksums
	// synced is how much of the file was durable before this record was
	// written. A bad record below any record's synced is damage, not a torn write.
	synced uint32
	term   uint64
	kind   uint8
}

// fits reports whether b is long enough for the whole record.
func (h header) fits(b []byte) bool {
	return int64(h.size) <= int64(len(b)) && recordBytes(int(h.size)) <= len(b)
}

func seed(a, b uint64) uint32 { return uint32((a*0x9e3779b97f4a7c15 + b) * 0xd6e8feb86659fd93 >> 32) }

// recordBytes is the size on disk of a record with size bytes of data.
func recordBytes(size int) int {
	return headerBytes + size + (size+blockBytes-1)/blockBytes*crc32.Size
}

// appendRecord encodes e for offset off of the segment that starts at index first.
func appendRecord(b []byte, e Entry, first uint64, off, synced uint32) []byte {
	start := len(b)
	b = le.AppendUint32(b, uint32(len(e.Data)))
	b = le.AppendUint32(b, synced)
	b = append(le.AppendUint64(b, e.Term), e.Kind)
	b = le.AppendUint32(b, varint.Sum(seed(first, uint64(off)), b[start:]))
	for n, data := uint64(0), e.Data; len(data) > 0; n++ {
		block := data[:min(len(data), blockBytes)]
		b = le.AppendUint32(append(b, block...), varint.Sum(seed(e.Index, n), block))
		data = data[len(block):]
	}
	return b
}

// parseHeader reads the header at the start of b, which lies at offset off.
func parseHeader(b []byte, first uint64, off uint32) (h header, ok bool) {
	if len(b) < headerBytes {
		return h, false
	}
	h = header{size: le.Uint32(b), synced: le.Uint32(b[4:]), term: le.Uint64(b[8:]), kind: b[16]}
	return h, h.term != 0 && h.synced <= off && le.Uint32(b[17:]) == varint.Sum(seed(first, uint64(off)), b[:17])
}

// unblock checks stored blocks of an entry, from block number n on, and packs
// their data together in place.
func unblock(stored []byte, index, n uint64) (data []byte, ok bool) {
	for data = stored[:0]; len(stored) > 0; n++ {
		size := min(len(stored), storedBlock) - crc32.Size
		if size <= 0 || le.Uint32(stored[size:]) != varint.Sum(seed(index, n), stored[:size]) {
			return nil, false
		}
		data = append(data, stored[:size]...)
		stored = stored[size+crc32.Size:]
	}
	return data, true
}

// parseRecord decodes, in place, the record at the start of b. See parseHeader.
func parseRecord(b []byte, first, index uint64, off uint32) (e Entry, ok bool) {
	h, ok := parseHeader(b, first, off)
	if !ok || !h.fits(b) {
		return e, false
	}
	data, ok := unblock(b[headerBytes:recordBytes(int(h.size))], index, 0)
	return Entry{Index: index, Term: h.term, Kind: h.kind, Data: slices.Clip(data)}, ok
}
