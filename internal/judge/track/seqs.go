package track

import (
	"hash/maphash"

	"github.com/skewmon/skewmon/internal/model/event"
)

var nameSeed = maphash.MakeSeed()

func hashName(process string) uint64 { return maphash.String(nameSeed, process) }

// seqs maps streams to seqs. Unlike a Go map it is given the hash of a name, which is too costly
// to work out for each stamp. The zero value is empty.
type seqs struct {
	entries []streamSeq
	// slots holds one more than an entry's index, or 0. Under half are in use.
	slots []uint32
}

type streamSeq struct {
	event.Stream
	hash, seq uint64
}

func (m *seqs) reset() { m.entries, m.slots = m.entries[:0], m.slots[:0] }

// of returns a stream's seq, which begins as 0 and is valid until the next call.
func (m *seqs) of(stream event.Stream, nameHash uint64) *uint64 {
	if 2*len(m.entries) >= len(m.slots) {
		m.grow()
	}
	const mix = 0x9e3779b97f4a7c15
	hash := (nameHash + stream.Incarnation) * mix >> 32
	slot := m.slot(stream, hash)
	if *slot == 0 {
		m.entries = append(m.entries, streamSeq{Stream: stream, hash: hash})
		*slot = uint32(len(m.entries))
	}
	return &m.entries[*slot-1].seq
}

func (m *seqs) slot(stream event.Stream, hash uint64) *uint32 {
	for i := hash; ; i++ {
		slot := &m.slots[i&uint64(len(m.slots)-1)]
		if *slot == 0 || m.entries[*slot-1].hash == hash && m.entries[*slot-1].Stream == stream {
			return slot
		}
	}
}

func (m *seqs) grow() {
	const least = 128
	m.slots = append(m.slots[:0], make([]uint32, max(2*len(m.slots), least))...)
	for i, entry := range m.entries {
		*m.slot(entry.Stream, entry.hash) = uint32(i + 1)
	}
}
