package history

import (
	"iter"
	"slices"

	"github.com/skewmon/skewmon/internal/pack"
	"github.com/skewmon/skewmon/internal/shard/entry"
)

const (
	// TailEvents is the most events of one process that expiry moves out of its way.
	TailEvents = 2048
	// movesPerCall bounds the time that one call to Expire spends reading.
	movesPerCall = 64
)

// Progress says how far Expire got.
type Progress uint8

// The kinds of progress.
const (
	// Done says that nothing recorded in the epoch, or before it, is in use.
	Done Progress = iota
	// Partial says that another call will get further.
	Partial
	// Blocked says that undecided history is in the way, and nothing changed.
	Blocked
)

// Mark ends an epoch and returns its number.
func (x *Index) Mark() uint64 {
	x.epoch++
	return x.epoch - 1
}

// Expire drops the chunks that were started in an epoch or before it. needs gives
// the oldest position that each process must keep, and expired is told each
// process's new first position.
//
// An idle or closed process always needs its last few events. They are copied to
// the spool, so that they do not hold everyone's history in the log.
func (x *Index) Expire(epoch uint64, needs iter.Seq2[uint32, uint64], expired func(id uint32, first uint64)) (Progress, error) {
	type tail struct {
		id   uint32
		from uint64
	}
	var tails []tail
	for id, need := range needs {
		if first, end := x.Extent(id); first < end {
			need = min(max(need, first), end-1)
			if need >= x.processes[id].cut(epoch) {
				continue
			}
			if end-need > TailEvents {
				return Blocked, nil
			}
			tails = append(tails, tail{id, need})
		}
	}
	for i, t := range tails {
		if i == movesPerCall {
			return Partial, nil
		}
		if err := x.move(t.id, t.from); err != nil {
			return Partial, err
		}
		expired(t.id, x.processes[t.id].first)
	}
	for id := range x.processes {
		p := &x.processes[id]
		if cut := p.cut(epoch); cut > p.first {
			p.first, p.births = cut, slices.DeleteFunc(p.births, func(b birth) bool { return b.epoch <= epoch })
			expired(uint32(id), cut)
		}
	}
	return Done, nil
}

// cut is the position of the first chunk started after the epoch.
func (p *process) cut(epoch uint64) uint64 {
	for _, b := range p.births {
		if b.epoch > epoch {
			return b.pos
		}
	}
	return p.end
}

// move records the process afresh, in the present epoch, with copies of its
// chunks from the one that holds a position.
func (x *Index) move(id uint32, pos uint64) error {
	var moved process
	for end := x.processes[id].end; pos < end; {
		c, err := x.Locate(id, pos).Read()
		if err != nil {
			return err
		}
		var b entry.Builder
		b.Start(entry.ID{})
		for i := range c.Frames {
			b.Frame(&c.Frames[i], x.source.Streams.Handle(c.Frames[i].Stream), nil)
		}
		x.startChunk(&moved, c.Pos, c.Memo)
		ref := x.source.Spool.Append(b.Bytes())
		moved.open, moved.end, pos = pack.AppendUints(moved.open, 0, ref.Address, ref.Size), c.End, c.End
	}
	x.processes[id] = moved
	return nil
}
