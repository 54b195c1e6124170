package track

import (
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/skewmon/skewmon/internal/model/admission"
	"github.com/skewmon/skewmon/internal/model/event"
)

// History gives back the frames that were accepted.
type History interface {
	// Chunk returns the chunk that holds position pos of a process: the memo
	// given at its start, and its frames so far, in order and unchanged. They
	// need only stay valid until the caller's next call. Each worker may be a caller.
	Chunk(process uint32, pos uint64) (memo []byte, frames []event.Frame, err error)
}

// Lender is a History that can use one chunk's memory for the next. A store that is behind reads thousands a second.
type Lender interface {
	// Lend passes what Chunk would return to use, which keeps none of it.
	Lend(process uint32, pos uint64, use func(memo []byte, frames []event.Frame) error) error
}

// LendCopy is Lend for any History.
func LendCopy(h History, process uint32, pos uint64, use func(memo []byte, frames []event.Frame) error) error {
	memo, frames, err := h.Chunk(process, pos)
	if err != nil {
		return err
	}
	return use(memo, frames)
}

// borrow is Lend from the store's History.
func (t *Track) borrow(pos uint64, use func(memo []byte, frames []event.Frame) error) error {
	if h, lends := t.store.history.(Lender); lends {
		return h.Lend(t.id, pos, use)
	}
	return LendCopy(t.store.history, t.id, pos, use)
}

// ErrPutOff is for a History that has yet to read a chunk. It ends the work, which must have changed nothing, and is no failure.
var ErrPutOff = errors.New("the chunk has yet to be read")

// historyError carries a failed read out of the code that merely follows
// events, up to Guard.
type historyError struct{ error }

// Must ends the work under Guard, as a failure of History does, unless err is nil.
func Must(err error) {
	if err != nil {
		panic(historyError{err})
	}
}

// Guard runs work, which may read events, and returns the error if History
// fails. The store is unusable from then on, unless that is ErrPutOff.
func (s *Store) Guard(work func()) (err error) {
	if err := s.Err(); err != nil {
		return err
	}
	defer func() {
		switch r := recover().(type) {
		case nil:
		case historyError:
			if err = r.error; !errors.Is(err, ErrPutOff) {
				s.failure.CompareAndSwap(nil, &r)
			}
		default:
			panic(r)
		}
	}()
	work()
	return nil
}

// Err returns the failure of History, if there was one.
func (s *Store) Err() error {
	if failure := s.failure.Load(); failure != nil {
		return failure.error
	}
	return nil
}

// Status is what became of a frame.
type Status = admission.Status

// Result describes the fate of a frame.
type Result = admission.Result

// The statuses.
const (
	Saved     = admission.Saved
	Duplicate = admission.Duplicate
	Skipped   = admission.Skipped
	Sealed    = admission.Sealed
	Malformed = admission.Malformed
	Failed    = admission.Failed
	Stale     = admission.Stale
)

// MemoryHistory is a History that keeps everything in memory.
type MemoryHistory struct {
	processes [][]memoryChunk
}

type memoryChunk struct {
	pos    uint64
	memo   []byte
	frames []event.Frame
}

// Record keeps a copy of the frame if it was saved.
func (h *MemoryHistory) Record(f event.Frame, r Result) {
	if r.Status != Saved {
		return
	}
	for int(r.Process) >= len(h.processes) {
		h.processes = append(h.processes, nil)
	}
	chunks := h.processes[r.Process]
	if r.Memo != nil {
		chunks = append(chunks, memoryChunk{pos: r.Pos, memo: r.Memo})
	}
	f.Body = slices.Clone(f.Body)
	last := &chunks[len(chunks)-1]
	last.frames = append(last.frames, f)
	h.processes[r.Process] = chunks
}

// Forget removes processes, given in rising order, and renumbers the rest.
func (h *MemoryHistory) Forget(processes []uint32) {
	for _, id := range slices.Backward(processes) {
		h.processes = slices.Delete(h.processes, int(id), int(id)+1)
	}
}

// Chunk implements History.
func (h *MemoryHistory) Chunk(process uint32, pos uint64) ([]byte, []event.Frame, error) {
	if int(process) >= len(h.processes) {
		return nil, nil, fmt.Errorf("process %d has no history", process)
	}
	chunks := h.processes[process]
	c := chunks[sort.Search(len(chunks), func(i int) bool { return chunks[i].pos > pos })-1]
	return c.memo, c.frames, nil
}
