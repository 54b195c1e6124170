package ferry

import (
	"errors"
	"io"

	"github.com/skewmon/skewmon/internal/event"
	"github.com/skewmon/skewmon/internal/shard"
	"github.com/skewmon/skewmon/internal/shard/entry"
)

// relayLookback is how many events before the wanted one a relay is first copied
// from, since walks go backwards.
const relayLookback = 1 << 15

// backlog builds an entry out of history, one process after another.
type backlog struct {
	entry.Builder
	machine *shard.Machine
	frames  int
	process string
	pos     uint64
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
		pos -= min(pos, relayLookback)
	case from.Wanted:
		pos = end - min(end, relayLookback)
	case saved:
		pos++
	default:
		// The importer has more than this replica has applied so far.
		pos = end
	}
	b.process, b.pos, b.jump = process, max(pos, oldest), from.Wanted || pos < oldest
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
