package ferry

import (
	"errors"
	"io"

	"github.com/skewmon/skewmon/internal/event"
	"github.com/skewmon/skewmon/internal/shard"
	"github.com/skewmon/skewmon/internal/shard/entry"
)

// relayLookback is the fewest events before the wanted one that a relay is
// copied from, while the importer may have predicates that have yet to begin.
const relayLookback = 1 << 13

// backlog builds an entry out of history, one process after another.
type backlog struct {
	entry.Builder
	machine   *shard.Machine
	frames    int
	process   string
	pos       uint64
	undecided Undecided
	// jump says that the importer lacks the event before pos, so that it must
	// join at the start of a chunk. resume says that it has that event, but takes
	// no more until the next chunk.
	jump, resume bool
}

func (b *backlog) seek(process string, from Place) {
	oldest, end := b.machine.Extent(process)
	// An event that this replica has not applied yet is beyond its end.
	after := func(m Mark) uint64 {
		if pos, saved := b.machine.Position(event.Stream{Process: process, Incarnation: m.Incarnation}, m.Seq); saved {
			return pos + 1
		}
		return end
	}
	next := uint64(0)
	if from.Last != (Mark{}) {
		next = after(from.Last)
	}
	b.process, b.pos = process, max(next, oldest)
	if from.Relay {
		b.pos = b.relayStart(after(from.Wanted))
	}
	b.jump, b.resume = b.pos > next, from.Sealed
}

// relayStart returns where to copy a relay from, which is not before pos. A copy
// can only grow forwards, so it must start before all that a walk may come to need.
func (b *backlog) relayStart(wanted uint64) uint64 {
	lookback := uint64(relayLookback)
	if b.undecided.Sure {
		lookback = 1
	}
	if wanted <= b.pos+max(lookback, event.KeyEvents) {
		return b.pos
	}
	place, err := b.machine.Place(b.process, b.undecided.From)
	pos, saved := b.machine.Position(place.Stream, place.Seq)
	if err != nil || !saved {
		return b.pos
	}
	// A jump goes to the start of a chunk, so a shorter one would repeat events.
	if pos = min(pos, wanted-lookback); pos < b.pos+event.KeyEvents {
		return b.pos
	}
	return pos
}

// read adds frames until history ends or the entry has the given size.
func (b *backlog) read(limit int) error {
	for b.Len() < limit {
		chunk, err := b.machine.Chunk(b.process, b.pos)
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		if b.resume && !b.jump && chunk.Pos < b.pos {
			b.pos = chunk.End
			continue
		}
		var memo []byte
		if b.jump || b.resume || chunk.Pos > b.pos {
			if b.pos, b.jump, b.resume = chunk.Pos, false, false; chunk.Pos > 0 {
				memo = chunk.Memo
			}
		}
		for i, end := 0, chunk.Pos; i < len(chunk.Frames) && b.Len() < limit; i++ {
			if end += uint64(chunk.Frames[i].Count); end > b.pos {
				b.Frame(&chunk.Frames[i], 0, memo)
				b.frames, b.pos, memo = b.frames+1, end, nil
			}
		}
	}
	return nil
}
