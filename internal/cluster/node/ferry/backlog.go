package ferry

import (
	"errors"
	"io"
	"sync"
	"time"

	"github.com/skewmon/skewmon/internal/model/copying"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/store/shard"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
	"github.com/skewmon/skewmon/internal/store/shard/history"
)

// lateStart is how much later than its partners a process may first report, and still find the relays of its time.
const lateStart = 5 * time.Second

// frameCost is about what a frame takes in an entry beside its body and name.
const frameCost = 64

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
	// pos is where the reading goes on, and next where the copy ended.
	pos, next uint64
	// jump says that the copy may skip ahead, to the start of the chunk that has pos. resume says that
	// it cannot go on from its last event, but only at a key frame with a memo. It waits if there is none yet.
	jump, resume, waits bool
	// anew, unless it is 0, is the label at pos. The copy has had other events under the numbers from there on.
	anew int64
	// need is the importer's, unless the process is a relay.
	need *copying.Need
	// leads is the request's.
	leads bool

	// frames have been read, and are in no entry yet. more says that others follow.
	frames []pastFrame
	more   bool
	err    error
	// last is where the copy ends without those frames. lapses was read after them.
	last   Mark
	lapses []copying.Lapse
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
	if b.leads = from.leads; b.waits {
		return
	}
	if b.last, b.need = from.Last, from.Need; b.anew != 0 {
		return
	}
	oldest, end := b.machine.Extent(b.process)
	b.next = b.machine.Beyond(from.Last.of(b.process).Stream, from.Last.Seq)
	if b.pos = max(b.next, oldest); from.Relay {
		b.skipRelay(from.Wanted, end, undecided)
	} else {
		b.skipUnneeded(from, end, oldest > b.next)
	}
	b.jump, b.resume = b.pos > b.next, b.resume || from.Sealed
}

// skipRelay moves past the events that no walk will need. A copy can only grow forwards, so that goes by all that is undecided.
func (b *backlog) skipRelay(wanted Mark, end uint64, undecided Undecided) {
	if end-b.pos <= event.KeyEvents {
		return
	}
	if !undecided.Sure {
		undecided.From = max(undecided.From, 0) - int64(lateStart)
	}
	start := b.machine.Preceding(b.process, undecided.From)
	if info, _ := b.machine.Process(b.process); wanted.Incarnation != info.Incarnation {
		// Only a page of that incarnation shows that the event is too old to matter.
		if pos, saved := b.machine.Position(wanted.of(b.process).Stream, wanted.Seq); saved {
			start = min(start, pos)
		}
	}
	b.pos = max(b.pos, start)
}

// read takes chunks until history ends or they have the given size, or admit refuses one.
func (b *backlog) read(limit int, admit func(bytes int) bool) {
	defer b.readLapses()
	for size := 0; !b.more && !b.waits && b.err == nil; b.more = size >= limit {
		chunk, err := b.machine.ChunkIf(b.process, b.pos, admit)
		switch {
		case errors.Is(err, io.EOF):
			b.waits = b.resume
			return
		case errors.Is(err, history.ErrNoRoom):
			b.more = true
			return
		case err != nil:
			b.err = err
			return
		}
		if b.jump {
			b.pos, b.jump, b.resume = max(chunk.Pos, b.next), false, b.resume || chunk.Pos > b.next
		}
		size += b.takeFrames(&chunk)
		if len(b.frames) == 0 {
			// Each round would otherwise spend its room on the chunks that it skips.
			admit = nil
		}
	}
}

// takeFrames takes a chunk's frames from pos on, and returns their size.
func (b *backlog) takeFrames(chunk *history.Chunk) (size int) {
	end := chunk.Pos
	for i := range chunk.Frames {
		f, start := &chunk.Frames[i], end
		end += uint64(f.Count)
		var memo []byte
		switch {
		case end <= b.pos:
			continue
		case b.resume && (start < b.pos || !f.Key):
			b.pos = end
			continue
		case b.resume:
			memo, b.err = b.memoAt(chunk, i)
		case start < b.pos:
			f, b.err = recut(chunk, b.pos, end)
		}
		if b.err != nil {
			break
		}
		b.frames, size = append(b.frames, pastFrame{f, memo, b.pos}), size+len(f.Body)+len(f.Process)+frameCost
		b.pos, b.resume = end, false
	}
	return size
}

// memoAt returns that with which the copy goes on at one of a chunk's frames. The time that it misses is a gap, as far as it is needed.
func (b *backlog) memoAt(chunk *history.Chunk, frame int) ([]byte, error) {
	memo, err := b.machine.MemoAt(chunk, frame, b.leads)
	f := &chunk.Frames[frame]
	if b.need == nil && f.Incarnation != b.last.Incarnation {
		return memo, err
	}
	since := b.machine.RanSince(b.last.of(b.process).Stream)
	if b.need != nil {
		since = max(since, b.need.From)
	}
	if memo = shard.MemoSince(memo, since); b.anew != 0 {
		memo = shard.MemoAnew(memo, b.anew)
	}
	return memo, err
}

// recut makes a key frame of one, or of the rest of one in which the copy ends. After a loss of disks a copy can be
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
