package history

import (
	"slices"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/store/shard/spool"
)

// Search finds a process's chunks by time. It reads their memos and no frames, and shares nothing with the index.
type Search struct {
	spool        *spool.Spool
	closed       spool.Index
	first, start uint64
	// memo is that of the open chunk.
	memo []byte
}

// Search prepares one for a process that has events.
func (x *Index) Search(id uint32) Search {
	p := &x.processes[id]
	edge, open := varint.NewReader(p.closed.Append(nil)), varint.NewReader(p.open)
	return Search{x.source.Spool, spool.ReadIndex(&edge), p.first, p.start, slices.Clone(open.Bytes())}
}

// Near returns a position in the last chunk that is dated no later than a time, or else in the oldest.
// It is only a guess: a read that fails ends the search, and is met again by whoever reads the chunk.
func (s *Search) Near(time int64, date func(memo []byte) (int64, bool)) uint64 {
	highTime, dated := date(s.memo)
	if !dated || highTime <= time {
		return s.start
	}
	// The chunk at low reaches at least to reached. That at high is too late.
	low, reached, high := s.first, s.first, s.start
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
		pos, record, err := s.closed.Locate(s.spool, probe).Read()
		if err != nil {
			break
		}
		r := varint.NewReader(record)
		if found, dated := date(r.Bytes()); dated && found > time {
			high, highTime = pos, found
		} else {
			low, reached, lowTime, lowDated = pos, probe, found, dated
		}
	}
	return low
}
