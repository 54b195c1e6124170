package history

import (
	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// Idle reports whether a process's open chunk was started by an epoch, and has had no frame from an entry on.
func (x *Index) Idle(id uint32, epoch, entry uint64) bool {
	p := &x.processes[id]
	return len(p.births) > 0 && p.births[len(p.births)-1].epoch <= epoch && p.lastEntry < entry
}

// Renew copies a process's open chunk into the present epoch. Its other chunks expire when they would have.
func (x *Index) Renew(id uint32) error {
	p := &x.processes[id]
	c, err := x.Locate(id, p.start).Read()
	if err != nil {
		return err
	}
	if last := len(p.births) - 1; p.births[last].pos == p.start {
		p.births = p.births[:last]
	}
	p.births = append(p.births, birth{x.epoch, p.start})
	p.open, p.lastEntry = x.appendMoved(varint.AppendBytes(p.open[:0], c.Memo), &c), 0
	return nil
}

// appendMoved copies a chunk's frames to the spool, and adds their place to its record.
func (x *Index) appendMoved(record []byte, c *Chunk) []byte {
	var b entry.Builder
	b.Start(entry.ID{})
	for i := range c.Frames {
		b.Frame(&c.Frames[i], x.source.Streams.Handle(c.Frames[i].Stream), nil)
	}
	ref := x.source.Spool.Append(b.Bytes())
	return varint.AppendUints(record, 0, ref.Address, ref.Size)
}
