package ferry

import (
	"errors"
	"io"

	"github.com/skewmon/skewmon/internal/event"
	"github.com/skewmon/skewmon/internal/shard"
	"github.com/skewmon/skewmon/internal/shard/entry"
)

// relayLookback is the fewest events before the wanted one that a relay is first
// copied from. It serves pairs whose own events have yet to arrive.
const relayLookback = 1 << 13

// backlog builds an entry out of history, one process after another.
type backlog struct {
	entry.Builder
	machine *shard.Machine
	frames  int
	process string
	pos     uint64
	// horizon is the importer's, from which it needs relays' events.
	horizon int64
	// jump says that the importer lacks the event before pos, so that it must
	// join at the start of a chunk.
	jump bool
}

func (b *backlog) seek(process string, from Place) {
	oldest, end := b.machine.Extent(process)
	pos, saved := b.machine.Position(event.Stream{Process: process, Incarnation: from.Incarnation}, from.Seq)
	switch {
	case from == Place{}:
		pos = 0
	case from.Wanted && saved:
		pos = b.relayStart(process, pos)
	case from.Wanted:
		pos = b.relayStart(process, end)
	case saved:
		pos++
	default:
		// The importer has more than this replica has applied so far.
		pos = end
	}
	b.process, b.pos, b.jump = process, max(pos, oldest), from.Wanted || pos < oldest
}

// relayStart returns where to copy a relay from. A copy can only grow forwards,
// so it must start before anything that a walk may come to need.
func (b *backlog) relayStart(process string, wanted uint64) uint64 {
	start := wanted - min(wanted, relayLookback)
	if start == 0 {
		return 0
	}
	if place, err := b.machine.Place(process, b.horizon); err == nil {
		if pos, saved := b.machine.Position(place.Stream, place.Seq); saved {
			return min(start, pos)
		}
	}
	return start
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
		var memo []byte
		if b.jump || chunk.Pos > b.pos {
			if b.pos, b.jump = chunk.Pos, false; chunk.Pos > 0 {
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
