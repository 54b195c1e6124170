package shard

import (
	"sync"

	"github.com/skewmon/skewmon/internal/judge/detect"
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/store/shard/history"
)

// No entry is applied while a reader holds the machine's lock, so a reader must not wait there for the disk. A look
// that comes to an event which is not in memory is put off. Its chunk is read without the lock, and the look is repeated.

const (
	// mostLooks ends a search whose probes keep moving as events are saved. The last look reads whatever it lacks.
	mostLooks = 64
	// recalledAtOnce bounds the processes whose chunks are decoded between two entries.
	recalledAtOnce = 32
)

// recollection holds the chunks that one reader's looks have asked for, by process.
type recollection struct {
	chunks map[uint32][]*recalled
	unread []*recalled
}

type recalled struct {
	pos    uint64
	lookup history.Lookup
	history.Chunk
}

// recall is inspect for a look that may need old events. Only its last call counts, so it must change
// nothing but its results, and set those afresh. It must not share its work among goroutines.
func (m *Machine) recall(look func(*detect.Detector)) { m.recallWith(&recollection{}, look) }

// recallWith is recall for a reader that has read some chunks already.
func (m *Machine) recallWith(r *recollection, look func(*detect.Detector)) {
	for range mostLooks - 1 {
		m.inspect(func(d *detect.Detector) {
			m.recalling = r
			defer func() { m.recalling = nil }()
			look(d)
		})
		if len(r.unread) == 0 {
			return
		}
		if r.read() != nil {
			// The chunk has expired or moved, or else it is damaged, which the detector must come to know.
			break
		}
	}
	m.inspect(look)
}

// recallEach is inspectEach for such looks. Entries may be applied in between.
func recallEach[Item, Seen any](m *Machine, items []Item, look func(*detect.Detector, Item) Seen) []Seen {
	return recallEachWith(m, &recollection{}, items, look)
}

func recallEachWith[Item, Seen any](m *Machine, r *recollection, items []Item, look func(*detect.Detector, Item) Seen) []Seen {
	seen, done := make([]Seen, len(items)), make([]bool, len(items))
	for from := 0; from < len(items); r = new(recollection) {
		end := len(items)
		m.recallWith(r, func(d *detect.Detector) {
			for i := from; i < end; i++ {
				if before := m.recalling.lacks(); before >= recalledAtOnce {
					end = i
				} else if !done[i] {
					seen[i] = look(d, items[i])
					done[i] = m.recalling.lacks() == before
				}
			}
		})
		from = end
	}
	return seen
}

// lacks counts the chunks for which the present look was put off. r may be nil.
func (r *recollection) lacks() int {
	if r == nil {
		return 0
	}
	return len(r.unread)
}

func (r *recollection) read() (err error) {
	for i := 0; i < len(r.unread) && err == nil; i++ {
		r.unread[i].Chunk, err = r.unread[i].lookup.Read()
	}
	r.unread = nil
	return err
}

// chunk returns one that was read, unless it has since grown, or its process has been given another ID.
func (r *recollection) chunk(index *history.Index, process uint32, pos uint64) (history.Chunk, error) {
	for _, c := range r.chunks[process] {
		if c.Pos <= pos && pos < c.End && index.Locate(process, c.pos).Equal(c.lookup) {
			return c.Chunk, nil
		}
	}
	if r.chunks == nil {
		r.chunks = map[uint32][]*recalled{}
	}
	c := &recalled{pos: pos, lookup: index.Locate(process, pos)}
	r.chunks[process], r.unread = append(r.chunks[process], c), append(r.unread, c)
	return history.Chunk{}, track.ErrPutOff
}

// detectorHistory serves the detector, whose caller holds the lock.
type detectorHistory struct{ m *Machine }

func (h detectorHistory) Chunk(process uint32, pos uint64) (memo []byte, frames []event.Frame, err error) {
	var c history.Chunk
	if r := h.m.recalling; r != nil {
		c, err = r.chunk(h.m.history, process, pos)
	} else {
		c, err = h.m.history.Locate(process, pos).Read()
	}
	return c.Memo, c.Frames, err
}

var lentChunks = sync.Pool{New: func() any { return new(history.Chunk) }}

// Lend implements track.Lender.
func (h detectorHistory) Lend(process uint32, pos uint64, use func(memo []byte, frames []event.Frame) error) error {
	if h.m.recalling != nil {
		return track.LendCopy(h, process, pos, use)
	}
	c, _ := lentChunks.Get().(*history.Chunk)
	defer lentChunks.Put(c)
	if err := h.m.history.Locate(process, pos).ReadInto(c); err != nil {
		return err
	}
	return use(c.Memo, c.Frames)
}
