package check

import (
	"fmt"
	"os"
	"sort"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
)

// spillBytes is how much history is gathered before it goes to the file. A
// trace smaller than this needs no file.
const spillBytes = 4 << 20

// history is a track.History that keeps each process's newest chunk in memory,
// and the rest in a temporary file. No other run reads that file, so its format
// has no version.
type history struct {
	processes []*chunks
	file      *os.File
	// pending is what follows the written bytes of the file.
	pending []byte
	written int64
}

// chunks is one process's history. All but the last of its extents are filled in.
type chunks struct {
	name    string
	extents []extent
	open    []byte
}

// extent is where the chunk that starts at position pos is stored.
type extent struct {
	pos          uint64
	offset, size int64
}

// record stores a frame that was saved.
func (h *history) record(f *event.Frame, r track.Result) error {
	if int(r.Process) == len(h.processes) {
		h.processes = append(h.processes, &chunks{name: f.Process})
	}
	c := h.processes[r.Process]
	if r.Memo != nil {
		if n := len(c.extents); n > 0 {
			c.extents[n-1].offset, c.extents[n-1].size = h.written+int64(len(h.pending)), int64(len(c.open))
			h.pending = append(h.pending, c.open...)
		}
		c.extents = append(c.extents, extent{pos: r.Pos})
		c.open = varint.AppendBytes(c.open[:0], r.Memo)
	}
	c.open = appendFrame(c.open, f)
	if len(h.pending) < spillBytes {
		return nil
	}
	return h.spill()
}

// scratchFile returns a temporary file with no name, so that even a kill leaves
// nothing behind.
func scratchFile() (*os.File, error) {
	f, err := os.CreateTemp("", "skewmon-check-")
	if err != nil {
		return nil, fmt.Errorf("a long trace needs a temporary file (TMPDIR says where): %w", err)
	}
	return f, os.Remove(f.Name())
}

func (h *history) spill() (err error) {
	if h.file == nil {
		if h.file, err = scratchFile(); err != nil {
			return err
		}
	}
	n, err := h.file.Write(h.pending)
	h.written, h.pending = h.written+int64(n), h.pending[:0]
	return err
}

func (h *history) close() {
	if h.file != nil {
		h.file.Close()
	}
}

// Chunk implements track.History.
func (h *history) Chunk(process uint32, pos uint64) ([]byte, []event.Frame, error) {
	c := h.processes[process]
	i := sort.Search(len(c.extents), func(i int) bool { return c.extents[i].pos > pos }) - 1
	stored := c.open
	switch e := c.extents[i]; {
	case i == len(c.extents)-1:
	case e.offset >= h.written:
		stored = h.pending[e.offset-h.written:][:e.size]
	default:
		stored = make([]byte, e.size)
		if _, err := h.file.ReadAt(stored, e.offset); err != nil {
			return nil, nil, err
		}
	}
	r := varint.NewReader(stored)
	memo := r.Bytes()
	var frames []event.Frame
	for r.Len() > 0 {
		frames = append(frames, readFrame(&r, c.name))
	}
	return memo, frames, r.Err()
}

// appendFrame leaves out Key, as a jsonl.Framer makes only key frames.
func appendFrame(b []byte, f *event.Frame) []byte {
	b = varint.AppendUints(b, f.Incarnation, f.Seq, uint64(f.Count))
	return varint.AppendBytes(f.Measured.Append(b), f.Body)
}

func readFrame(r *varint.Reader, process string) event.Frame {
	f := event.Frame{Stream: event.Stream{Process: process, Incarnation: r.Uint()}, Seq: r.Uint(), Count: int(r.Uint()), Key: true}
	f.Measured, f.Body = event.ReadMeasurement(r), r.Bytes()
	return f
}
