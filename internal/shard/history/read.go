package history

import (
	"fmt"
	"io"
	"slices"

	"github.com/skewmon/skewmon/internal/event"
	"github.com/skewmon/skewmon/internal/pack"
	"github.com/skewmon/skewmon/internal/shard/entry"
	"github.com/skewmon/skewmon/internal/shard/spool"
	"github.com/skewmon/skewmon/internal/vfs"
)

// Chunk is a run of frames that starts with a key frame.
type Chunk struct {
	// Pos is the position of its first event, and End follows its last so far.
	Pos, End uint64
	Memo     []byte
	Frames   []event.Frame
}

// Lookup is a read that has yet to be done. It shares nothing with the index, so
// the caller may release its lock before the I/O.
type Lookup struct {
	source Source
	err    error
	// Either open is a copy of the open chunk, or path leads to a closed one.
	start uint64
	open  []byte
	path  spool.Path
}

// Locate prepares to read the chunk that holds a position.
func (x *Index) Locate(id uint32, pos uint64) Lookup {
	first, end := x.Extent(id)
	switch {
	case pos >= end:
		return Lookup{err: io.EOF}
	case pos < first:
		return Lookup{err: ErrExpired}
	case pos >= x.processes[id].start:
		return Lookup{source: x.source, start: x.processes[id].start, open: slices.Clone(x.processes[id].open)}
	default:
		return Lookup{source: x.source, path: x.processes[id].closed.Locate(x.source.Spool, pos)}
	}
}

// Read returns the chunk in new memory, or io.EOF if the position is not saved.
func (l Lookup) Read() (c Chunk, err error) {
	c.Pos, err = l.start, l.err
	record := l.open
	if err == nil && record == nil {
		c.Pos, record, err = l.path.Read()
	}
	if err != nil {
		return Chunk{}, err
	}
	r := pack.NewReader(record)
	c.Memo, c.Frames = r.Bytes(), make([]event.Frame, 0, r.Len()/4)
	for index := uint64(0); r.Len() > 0 && err == nil; {
		if step, at, size := r.Uint(), r.Uint(), r.Uint(); step == 0 {
			err = l.source.readMoved(&c, spool.Ref{Address: at, Size: size})
		} else {
			index += step - 1
			err = l.source.readLogged(&c, index, int(at), int(size))
		}
	}
	c.End = c.Pos
	for i := range c.Frames {
		c.End += uint64(c.Frames[i].Count)
	}
	return c, err
}

func (s Source) readLogged(c *Chunk, index uint64, offset, size int) error {
	item := make([]byte, size)
	err := s.Log.ReadAt(item, index, offset)
	if err != nil {
		return err
	}
	f, malformed := entry.ReadFrame(item, func(at int) []byte {
		template := make([]byte, max(0, min(offset-at, entry.MaxTemplateBytes)))
		err = s.Log.ReadAt(template, index, at)
		return template
	})
	if err != nil {
		return err
	}
	if malformed != nil || !s.Streams.Resolve(&f) {
		return fmt.Errorf("entry %d has no frame at byte %d: %w", index, offset, vfs.ErrDamaged)
	}
	c.Frames = append(c.Frames, f.Frame)
	return nil
}

func (s Source) readMoved(c *Chunk, ref spool.Ref) error {
	record, err := s.Spool.Read(ref)
	if err != nil {
		return err
	}
	var d entry.Decoder
	if err := d.Open(record); err != nil {
		return err
	}
	for {
		f, ok := d.Next().(*entry.Frame)
		if !ok || !s.Streams.Resolve(f) {
			return d.Err()
		}
		c.Frames = append(c.Frames, f.Frame)
	}
}

// Events passes to yield the chunk's events at positions from pos up to end.
// Each is valid during the call.
func (c *Chunk) Events(pos, end uint64, yield func(*event.Event) error) error {
	var d event.Decoder
	var ev event.Event
	at := c.Pos
	for i := range c.Frames {
		for d.Open(&c.Frames[i]); at < end && d.Next(); at++ {
			if at < pos {
				continue
			}
			ev = d.Event()
			if err := yield(&ev); err != nil {
				return err
			}
		}
		if at >= end || d.Err() != nil {
			break
		}
	}
	return d.Err()
}
