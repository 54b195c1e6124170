package ferry

import (
	"errors"
	"io"
	"sync"

	"github.com/skewmon/skewmon/internal/judge/detect"
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/store/shard"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
	"github.com/skewmon/skewmon/internal/store/shard/history"
)

const (
	// relayLookback is the fewest events before the wanted one that a relay is
	// copied from, while the importer may have predicates that have yet to begin.
	relayLookback = 1 << 13
	// frameCost is about what a frame takes in an entry beside its body and name.
	frameCost = 64
)

// sideBySide calls do for each item at once. Every look at a machine waits for the entry
// that it is applying, and those that wait together are all let in before the next.
func sideBySide[T any](items []T, do func(T)) {
	var all sync.WaitGroup
	for _, item := range items {
		all.Go(func() { do(item) })
	}
	all.Wait()
}

// backlog reads one process's history.
type backlog struct {
	machine *shard.Machine
	process string
	pos     uint64
	// jump says that the importer lacks the event before pos, so that it must
	// join at the start of a chunk. resume says that it has that event, but takes
	// no more until the next chunk. If that event agrees with the home's, it goes on at once.
	jump, resume, agrees bool
	// keyDue says that the importer cannot read a frame that continues the one before.
	keyDue bool
	// need is the importer's, unless the process is a relay.
	need *detect.Need

	// frames have been read, and are in no entry yet. more says that others follow.
	frames []pastFrame
	more   bool
	err    error
	// last is where the copy ends without those frames. lapses was read after them.
	last   Mark
	lapses []detect.Lapse
	// into is its entry of the reply, once it has one.
	into *pastEntry
}

// pastFrame is a frame with its memo, and the position of its first event.
type pastFrame struct {
	*event.Frame
	memo []byte
	pos  uint64
}

func (b *backlog) seek(from Place, undecided Undecided) {
	oldest, end := b.machine.Extent(b.process)
	next := b.machine.Beyond(event.Stream{Process: b.process, Incarnation: from.Last.Incarnation}, from.Last.Seq)
	if b.pos = max(next, oldest); from.Relay {
		// An event that this replica has not applied yet is beyond its end.
		wanted := end
		if pos, saved := b.machine.Position(event.Stream{Process: b.process, Incarnation: from.Wanted.Incarnation}, from.Wanted.Seq); saved {
			wanted = pos + 1
		}
		b.pos = b.relayStart(wanted, undecided)
	} else {
		b.skipUnneeded(from, end, oldest > next)
		b.need = from.Need
	}
	b.jump, b.resume, b.keyDue, b.last = b.pos > next, from.Sealed, from.Recut, from.Last
}

// relayStart returns where to copy a relay from, which is not before pos. A copy
// can only grow forwards, so it must start before all that a walk may come to need.
func (b *backlog) relayStart(wanted uint64, undecided Undecided) uint64 {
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

// read takes chunks until history ends or they have the given size, or admit refuses one.
func (b *backlog) read(limit int, admit func(bytes int) bool) {
	defer b.readLapses()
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
			size += b.takeFrames(&chunk, track.Resumption())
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
		if size += b.takeFrames(&chunk, memo); b.err != nil {
			return
		}
	}
}

// takeFrames takes a chunk's frames from pos on, and returns their size. The first bears the memo.
func (b *backlog) takeFrames(chunk *history.Chunk, memo []byte) (size int) {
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

// recut makes a key frame of one, or of the rest of one in which the copy ends. After a restore a copy can be
// ahead of its home, to which the same events are then sent again in other frames. Only HTTP
// senders do that, and all their frames are key frames, so the next does not depend on this one.
func recut(chunk *history.Chunk, from, end uint64) (*event.Frame, error) {
	var rest event.Encoder
	var measured event.Measurement
	err := chunk.Events(from, end, func(ev *event.Event) error {
		rest.Add(ev)
		measured = ev.Measured
		return nil
	})
	f := rest.Cut(nil)
	f.Measured = measured
	return &f, err
}

// pour adds what was read to an entry, until that has the given size. It returns
// how many frames fitted.
func (b *backlog) pour(into *entry.Builder, limit int) (poured int) {
	for ; poured < len(b.frames) && into.Len() < limit; poured++ {
		f := b.frames[poured]
		b.addLapse(into, f.pos)
		into.Frame(f.Frame, 0, f.memo)
		b.last = Mark{f.Incarnation, f.Seq + uint64(f.Count) - 1}
	}
	b.frames, b.more = nil, b.more || poured < len(b.frames)
	return poured
}
