package check

import (
	"fmt"
	"sort"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/past"
)

// pageEvents is how many events the judge's pages, and the chunks that back them, have before a key frame begins the next.
const pageEvents = event.KeyEvents / 2

// history keeps each stream's newest chunk of frames in memory, and the rest in a temporary file. It is the judge's column.History.
type history struct {
	streams map[event.Stream]*chunks
	store   scratch
}

// chunks is one stream's history, which has the events from seq first up to next.
type chunks struct {
	event.Stream
	first, next uint64
	// reading is that of the newest, if it is from a file, and left its event.Standing.Left.
	reading, left int64
	// isHistory says that epsilon may prove some of its events, and live that a cluster has ruled that out.
	isHistory, live bool
	stored          []chunk
	// open holds the frames from seq openFrom on.
	open     []byte
	openFrom uint64
}

// chunk says where the frames from a seq on are stored.
type chunk struct {
	seq uint64
	place
}

// begin returns the empty history of a stream whose first event has the given seq.
func (h *history) begin(stream event.Stream, seq uint64) *chunks {
	c := &chunks{Stream: stream, first: seq, next: seq, openFrom: seq}
	h.streams[stream] = c
	return c
}

// record appends a stream's next frame.
func (h *history) record(c *chunks, f *event.Frame) error {
	if f.Key && c.next-c.openFrom >= pageEvents {
		if err := h.closeChunk(c); err != nil {
			return err
		}
	}
	c.open = past.AppendFrame(c.open, f)
	c.next += uint64(f.Count)
	return nil
}

func (h *history) closeChunk(c *chunks) error {
	at, err := h.store.put(c.open)
	c.stored = append(c.stored, chunk{c.openFrom, at})
	c.open, c.openFrom = c.open[:0], c.next
	return err
}

// chunkAt returns the frames of the chunk that has an event. They are valid until the next frame is recorded.
func (h *history) chunkAt(c *chunks, seq uint64) (frames []event.Frame, err error) {
	encoded := c.open
	if seq < c.openFrom {
		i := sort.Search(len(c.stored), func(i int) bool { return c.stored[i].seq > seq }) - 1
		if encoded, err = h.store.get(c.stored[i].place); err != nil {
			return nil, err
		}
	}
	r := varint.NewReader(encoded)
	for r.Len() > 0 {
		frames = append(frames, past.ReadFrame(&r, c.Process))
	}
	return frames, r.Err()
}

// Frames implements column.History.
func (h *history) Frames(stream event.Stream, seq uint64, count int) (frames []event.Frame, _ error) {
	c, end := h.streams[stream], seq+uint64(count)
	if c == nil || seq < c.first || end > c.next {
		return nil, fmt.Errorf("%d events from seq %d were never saved", count, seq)
	}
	for seq < end {
		found, err := h.chunkAt(c, seq)
		if err != nil {
			return nil, err
		}
		wanted := found[:0]
		for i := range found {
			if found[i].Seq >= seq && found[i].Seq < end {
				wanted = append(wanted, found[i])
			}
		}
		last := &found[len(found)-1]
		seq = last.Seq + uint64(last.Count)
		if frames == nil {
			frames = wanted
		} else {
			frames = append(frames, wanted...)
		}
	}
	return frames, nil
}
