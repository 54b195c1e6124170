package ferry

import (
	"errors"
	"io"

	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/store/shard/history"
)

// How a home on the old judge reads a process's history.

// relayLookback is the fewest events before the wanted one that a relay is
// copied from, while the importer may have predicates that have yet to begin.
const relayLookback = 1 << 13

type oldBacklog struct {
	// agrees says that the importer's last event is the home's, so that a sealed copy goes on at once.
	// keyDue says that the importer cannot read a frame that continues the one before.
	agrees, keyDue bool
}

func (b *backlog) oldSeek(from Place, undecided Undecided) {
	oldest, end := b.machine.Extent(b.process)
	next := b.machine.Beyond(event.Stream{Process: b.process, Incarnation: from.Last.Incarnation}, from.Last.Seq)
	if b.pos = max(next, oldest); from.Relay {
		// An event that this replica has not applied yet is beyond its end.
		wanted := end
		if pos, saved := b.machine.Position(event.Stream{Process: b.process, Incarnation: from.Wanted.Incarnation}, from.Wanted.Seq); saved {
			wanted = pos + 1
		}
		b.pos = b.oldRelayStart(wanted, undecided)
	} else {
		b.skipUnneeded(from, end, oldest > next)
		b.need = from.Need
	}
	b.jump, b.resume, b.keyDue, b.last = b.pos > next, from.Sealed, from.Recut, from.Last
}

// oldRelayStart returns where to copy a relay from, which is not before pos. A copy
// can only grow forwards, so it must start before all that a walk may come to need.
func (b *backlog) oldRelayStart(wanted uint64, undecided Undecided) uint64 {
	lookback := uint64(relayLookback)
	if undecided.Sure {
		lookback = 1
	}
	if wanted <= b.pos+max(lookback, event.KeyEvents) {
		return b.pos
	}
	pos := b.machine.RelayStart(b.process, wanted-1, undecided.From, undecided.Lag)
	// A jump goes to the start of a chunk, so a shorter one would repeat events.
	if pos = min(pos, wanted-lookback); pos < b.pos+event.KeyEvents {
		return b.pos
	}
	return pos
}

// oldRead takes chunks until history ends or they have the given size, or admit refuses one.
func (b *backlog) oldRead(limit int, admit func(bytes int) bool) {
	for size := 0; !b.more; b.more = size >= limit {
		chunk, err := b.machine.ChunkIf(b.process, b.pos, admit)
		if err != nil {
			if b.more = errors.Is(err, history.ErrNoRoom); !b.more && !errors.Is(err, io.EOF) {
				b.err = err
			}
			return
		}
		if b.resume && !b.jump && chunk.Pos < b.pos {
			if !b.agrees {
				// Each round would otherwise spend its room on the chunks that it skips.
				b.pos, admit = chunk.End, nil
				continue
			}
			b.resume, b.keyDue = false, true
			size += b.oldTakeFrames(&chunk, track.Resumption())
			continue
		}
		if b.jump || chunk.Pos > b.pos {
			b.standIn(&chunk)
		}
		var memo []byte
		if b.jump || b.resume || chunk.Pos > b.pos {
			if b.pos, b.jump, b.resume = chunk.Pos, false, false; chunk.Pos > 0 {
				memo = chunk.Memo
			}
		}
		if memo != nil || b.pos == 0 {
			memo = b.machine.Handoff(b.process, b.pos, memo)
		}
		if size += b.oldTakeFrames(&chunk, memo); b.err != nil {
			return
		}
	}
}

// oldTakeFrames takes a chunk's frames from pos on, and returns their size. The first bears the memo.
func (b *backlog) oldTakeFrames(chunk *history.Chunk, memo []byte) (size int) {
	end := chunk.Pos
	for i := range chunk.Frames {
		f := &chunk.Frames[i]
		if end += uint64(f.Count); end <= b.pos {
			continue
		}
		partial := end-b.pos < uint64(f.Count)
		if b.keyDue = b.keyDue && (partial || !f.Key); b.keyDue {
			memo = track.Recut()
		}
		if partial || b.keyDue {
			if f, b.err = recut(chunk, b.pos, end); b.err != nil {
				break
			}
		}
		b.frames, size = append(b.frames, pastFrame{f, memo, b.pos}), size+len(f.Body)+len(f.Process)+frameCost
		b.pos, memo = end, nil
	}
	return size
}

// standIn goes before the chunk that a copy jumps to, if the process became a member in time that has expired. That time is then a gap.
func (b *backlog) standIn(next *history.Chunk) {
	stream := next.Frames[0].Stream
	if b.need == nil || len(b.frames) > 0 || b.last != (Mark{}) && stream.Incarnation <= b.last.Incarnation {
		return
	}
	if label, expired := b.machine.ExpiredStart(b.process, *b.need); expired {
		f, memo := track.StandIn(stream, label)
		b.frames = append(b.frames, pastFrame{&f, memo, next.Pos - 1})
	}
}
