package history

import (
	"fmt"
	"io"
	"slices"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/store/shard/spool"
	"github.com/skewmon/skewmon/internal/store/vfs"
	"github.com/skewmon/skewmon/internal/upgrade/format/entry"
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
		return Lookup{err: spool.ErrExpired}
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
	r := varint.NewReader(record)
	c.Memo = r.Bytes()
	for _, p := range readPlaces(&r) {
		if p.index == 0 {
			err = l.source.readMoved(&c, spool.Ref{Address: uint64(p.offset), Size: uint64(p.size)})
		} else {
			err = l.source.readLogged(&c, p)
		}
		if err != nil {
			return Chunk{}, err
		}
	}
	c.End = c.Pos
	for i := range c.Frames {
		c.End += uint64(c.Frames[i].Count)
	}
	return c, err
}

// place is where a frame is in an entry. With index 0, it is a record of the spool.
type place struct {
	index        uint64
	offset, size int
}

func readPlaces(r *varint.Reader) (places []place) {
	for index := uint64(0); r.Len() > 0; {
		step, p := r.Uint(), place{offset: int(r.Uint()), size: int(r.Uint())}
		if step > 0 {
			index += step - 1
			p.index = index
		}
		places = append(places, p)
	}
	return places
}

func (s Source) readLogged(c *Chunk, p place) error {
	b := make([]byte, p.size)
	err := s.Log.ReadAt(b, p.index, p.offset)
	if err != nil {
		return err
	}
	var f entry.Frame
	malformed := f.Read(b, func(offset int) *entry.Template {
		template := make([]byte, max(0, min(p.offset-offset, entry.MaxTemplateBytes)))
		err = s.Log.ReadAt(template, p.index, offset)
		return entry.ReadTemplate(template)
	})
	if err == nil && (malformed != nil || !s.Streams.Resolve(&f)) {
		err = fmt.Errorf("entry %d has no frame at byte %d: %w", p.index, p.offset, vfs.ErrDamaged)
	}
	c.Frames = append(c.Frames, f.Frame)
	return err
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
