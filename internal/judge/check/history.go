package check

import (
	"sort"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/past"
)

// history is a track.History that keeps each process's newest chunk in memory,
// and the rest in a temporary file.
type history struct {
	processes []*chunks
	store     scratch
}

// chunks is one process's history. All but the last of its extents are filled in.
type chunks struct {
	name    string
	extents []extent
	open    []byte
}

// extent is where the chunk that starts at position pos is stored.
type extent struct {
	pos uint64
	place
}

// record stores a frame that was saved.
func (h *history) record(f *event.Frame, r track.Result) (err error) {
	if int(r.Process) == len(h.processes) {
		h.processes = append(h.processes, &chunks{name: f.Process})
	}
	c := h.processes[r.Process]
	if r.Memo != nil {
		if n := len(c.extents); n > 0 {
			c.extents[n-1].place, err = h.store.put(c.open)
		}
		c.extents = append(c.extents, extent{pos: r.Pos})
		c.open = varint.AppendBytes(c.open[:0], r.Memo)
	}
	c.open = past.AppendFrame(c.open, f)
	return err
}

// Chunk implements track.History.
func (h *history) Chunk(process uint32, pos uint64) ([]byte, []event.Frame, error) {
	c := h.processes[process]
	i := sort.Search(len(c.extents), func(i int) bool { return c.extents[i].pos > pos }) - 1
	stored := c.open
	if i < len(c.extents)-1 {
		var err error
		if stored, err = h.store.get(c.extents[i].place); err != nil {
			return nil, nil, err
		}
	}
	r := varint.NewReader(stored)
	memo := r.Bytes()
	var frames []event.Frame
	for r.Len() > 0 {
		frames = append(frames, past.ReadFrame(&r, c.name))
	}
	return memo, frames, r.Err()
}
