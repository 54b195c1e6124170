// Package history finds a process's saved frames in the replicated log.
//
// Frames are grouped into chunks, each of which decodes on its own. A chunk's
// record holds the detector's memo and the place of each frame in the log. Only
// the open chunk and the edge of a B-tree stay in memory, so memory follows the
// number of processes and not the length of their history.
package history

import (
	"slices"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/store/replica"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
	"github.com/skewmon/skewmon/internal/store/shard/spool"
)

// The errors of Lookup.Read, beside io.EOF.
var (
	ErrExpired = spool.ErrExpired
	ErrClosed  = spool.ErrClosed
)

// Source is where frames are read from.
type Source struct {
	Log     replica.Log
	Spool   *spool.Spool
	Streams *entry.Streams

	templates *templateCache
}

// Index knows where every kept frame is. Processes are named by the detector's
// IDs, and events by their positions. It is not safe for concurrent use.
type Index struct {
	source    Source
	processes []process
	// epoch counts the calls to Mark.
	epoch uint64
	// moving is the copy that is being made of a process's history, if that has taken more than one call.
	moving *move
}

type process struct {
	// The events at positions from first up to end are kept. The open chunk
	// holds those from start.
	first, start, end uint64
	// open is a storedMemo, followed by three varints for each place: one more than
	// the entry's distance from the last, and the frame's offset and size; or 0,
	// and the address and size of a spool record that holds moved frames.
	open      []byte
	lastEntry uint64
	closed    spool.Index
	births    []birth
}

// birth is the first chunk that a process started in an epoch.
type birth struct{ epoch, pos uint64 }

// Open starts from what Checkpoint wrote, or, if r is empty, from nothing.
func Open(source Source, r *varint.Reader) *Index {
	source.templates = new(templateCache)
	x := &Index{source: source, epoch: r.Uint(), processes: make([]process, r.Count())}
	for i := range x.processes {
		x.processes[i].read(r)
	}
	return x
}

func (p *process) read(r *varint.Reader) {
	p.first, p.start, p.end, p.lastEntry = r.Uint(), r.Uint(), r.Uint(), r.Uint()
	p.open, p.closed, p.births = slices.Clone(r.Bytes()), spool.ReadIndex(r), make([]birth, r.Count())
	for j := range p.births {
		p.births[j] = birth{r.Uint(), r.Uint()}
	}
}

// Checkpoint appends the state that is not in the spool.
func (x *Index) Checkpoint(b []byte) []byte {
	b = varint.AppendUints(b, x.epoch, uint64(len(x.processes)))
	for i := range x.processes {
		b = x.processes[i].append(b)
	}
	return b
}

func (p *process) append(b []byte) []byte {
	b = varint.AppendBytes(varint.AppendUints(b, p.first, p.start, p.end, p.lastEntry), p.open)
	b = varint.AppendUints(p.closed.Append(b), uint64(len(p.births)))
	for _, born := range p.births {
		b = varint.AppendUints(b, born.epoch, born.pos)
	}
	return b
}

// Record notes that the frame in that entry was saved at a position. A memo that
// is not nil starts a chunk.
func (x *Index) Record(id uint32, pos uint64, memo []byte, index uint64, f *entry.Frame) {
	if missing := int(id) + 1 - len(x.processes); missing > 0 {
		x.processes = append(x.processes, make([]process, missing)...)
	}
	p := &x.processes[id]
	if memo != nil {
		x.startChunk(p, pos, memo)
	}
	p.open = varint.AppendUints(p.open, index-p.lastEntry+1, uint64(f.Offset), uint64(f.Size))
	p.lastEntry, p.end = index, pos+uint64(f.Count)
}

// startChunk moves the open chunk to the spool, and opens the next.
func (x *Index) startChunk(p *process, pos uint64, memo []byte) {
	if len(p.open) == 0 {
		p.first = pos
	} else {
		p.closed.Add(x.source.Spool, p.start, x.source.Spool.Append(p.open))
	}
	p.start, p.lastEntry, p.open = pos, 0, x.beginRecord(p, memo)
	if n := len(p.births); n == 0 || p.births[n-1].epoch != x.epoch {
		p.births = append(p.births, birth{x.epoch, pos})
	}
}

// Extent returns the positions of the process's oldest kept event, and of the
// event that it will save next.
func (x *Index) Extent(id uint32) (first, end uint64) {
	if int(id) >= len(x.processes) {
		return 0, 0
	}
	return x.processes[id].first, x.processes[id].end
}

// NewestBytes is the size of the process's open chunk, which it keeps whatever expires.
func (x *Index) NewestBytes(id uint32) uint64 {
	memo, frames := x.processes[id].openSizes()
	return memo + frames
}

func (p *process) openSizes() (memo, frames uint64) {
	r := varint.NewReader(p.open)
	stored := readStoredMemo(&r)
	return uint64(len(stored.bytes)) + stored.base.Size, uint64(sizeOf(readPlaces(&r, nil)))
}
