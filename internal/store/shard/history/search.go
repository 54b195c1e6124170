package history

import (
	"slices"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/store/shard/spool"
)

// Snapshot is one process's part of the index, as it was. It shares nothing with the index, and so needs no lock.
type Snapshot struct{ index Index }

// Snapshot copies that of a process that has events.
func (x *Index) Snapshot(id uint32) *Snapshot {
	p := x.processes[id]
	p.open, p.closed, p.births = slices.Clone(p.open), spool.ReadIndex(new(varint.NewReader(p.closed.Append(nil)))), nil
	return &Snapshot{Index{source: x.source, processes: []process{p}}}
}

// Extent is Index.Extent.
func (s *Snapshot) Extent() (first, end uint64) { return s.index.Extent(0) }

// Locate is Index.Locate. The read fails if the chunk has since expired or moved.
func (s *Snapshot) Locate(pos uint64) Lookup { return s.index.Locate(0, pos) }

// Read reads the chunk that holds a position.
func (s *Snapshot) Read(pos uint64) (Chunk, error) { return s.Locate(pos).Read() }

// Near returns a position in the last chunk that is dated no later than a time, or else in the oldest.
// It is only a guess: a read that fails ends the search, and is met again by whoever reads the chunk.
func (s *Snapshot) Near(time int64, date func(memo []byte) (int64, bool)) uint64 {
	p := &s.index.processes[0]
	dateOf := func(record []byte) (int64, bool) {
		memo, err := readStoredMemo(new(varint.NewReader(record))).load(s.index.source.Spool)
		if err != nil {
			return 0, false
		}
		return date(memo)
	}
	highTime, dated := dateOf(p.open)
	if !dated || highTime <= time {
		return p.start
	}
	// The chunk at low reaches at least to reached. That at high is too late.
	low, reached, high := p.first, p.first, p.start
	lowTime, lowDated := int64(0), false
	for probes := 0; reached+1 < high; probes++ {
		probe := reached + (high-reached)/2
		switch {
		case probes == 0:
			probe = reached
		case lowDated && probes%4 != 0:
			// Most processes keep a steady pace. The halving in between bounds the search for the others.
			probe = low + uint64(float64(high-low)*float64(time-lowTime)/float64(highTime-lowTime))
		}
		probe = min(max(probe, reached+event.KeyEvents+event.KeyEvents/4), high-1)
		pos, record, err := p.closed.Locate(s.index.source.Spool, probe).Read()
		if err != nil {
			break
		}
		if found, dated := dateOf(record); dated && found > time {
			high, highTime = pos, found
		} else {
			low, reached, lowTime, lowDated = pos, probe, found, dated
		}
	}
	return low
}
