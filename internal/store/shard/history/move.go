package history

import (
	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/base/varint"
)

// move is a process recorded afresh, with copies of its chunks. It takes the original's place once it has them all.
type move struct {
	id uint32
	process
}

// move copies a tail, or goes on with that, until it is done or has had enough. It counts the frames.
func (x *Index) move(t tail, enough func(frames int) bool) (frames int, done bool, _ error) {
	m, pos := x.moving, t.from
	if m != nil && m.id == t.id && m.first <= t.from && t.from <= m.end {
		pos = m.end
	} else {
		m = &move{id: t.id}
	}
	for x.moving = m; pos < x.processes[t.id].end; pos = m.end {
		// The open chunk is the last, so it is never left to grow behind its copy.
		if frames > 0 && enough(frames) {
			return frames, false, nil
		}
		c, err := x.Locate(t.id, pos).Read()
		if err != nil {
			return frames, false, err
		}
		frames += len(c.Frames)
		x.startChunk(&m.process, c.Pos, c.Memo)
		m.open, m.end = x.appendMoved(m.open, &c), c.End
	}
	x.processes[t.id], x.moving = m.process, nil
	return frames, true, nil
}

// Moves reports whether a move is under way.
func (x *Index) Moves() bool { return x.moving != nil }

// VisitMove saves or restores the move that is under way. Only an Expiry with Carries leaves one.
func (x *Index) VisitMove(c *serial.Codec) {
	serial.Optional(c, &x.moving, func(m *move) {
		b := m.append(nil)
		serial.Ints(c, &m.id)
		if c.Blob(&b); c.Reading() {
			m.read(new(varint.NewReader(b)))
		}
	})
}
