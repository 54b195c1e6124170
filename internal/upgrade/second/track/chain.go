package track

import (
	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/model/event"
)

// Chain remembers that an event of one process happened before an event of another.
// Every earlier event of the first then precedes every later one of the second, so one
// walk answers for them all. The zero value orders nothing.
type Chain struct{ from, to place }

type place struct{ incarnation, seq uint64 }

// Orders reports whether the chain shows that e happened before f.
func (c *Chain) Orders(e, f At) bool {
	return e.Seq() <= c.from.seq && f.Seq() >= c.to.seq &&
		e.Chunk.incarnation == c.from.incarnation && f.Chunk.incarnation == c.to.incarnation
}

// Follow takes the chain that a walk back from f has found, unless c's starts later.
func (c *Chain) Follow(from event.Stamp, f At) {
	if from.Incarnation != c.from.incarnation || from.Seq > c.from.seq {
		*c = Chain{place{from.Incarnation, from.Seq}, place{f.Chunk.incarnation, f.Seq()}}
	}
}

// Visit saves or restores the chain.
func (c *Chain) Visit(codec *serial.Codec) {
	serial.Ints(codec, &c.from.incarnation, &c.from.seq, &c.to.incarnation, &c.to.seq)
}
