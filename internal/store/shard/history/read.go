package history

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
	"github.com/skewmon/skewmon/internal/store/shard/spool"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// Chunk is a run of frames that starts with a key frame. A read that succeeds gives at least that one.
type Chunk struct {
	// Pos is the position of its first event, and End follows its last so far.
	Pos, End uint64
	Memo     []byte
	Frames   []event.Frame
	// places and bytes are kept for the next ReadInto.
	places []place
	bytes  []byte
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
	admit func(bytes int) bool
}

// ErrNoRoom says that a chunk was not read, because of its size.
var ErrNoRoom = errors.New("there is no room for the chunk")

// If returns a lookup that first asks admit whether it may read so many bytes. Nil admits all.
func (l Lookup) If(admit func(bytes int) bool) Lookup {
	l.admit = admit
	return l
}

// Includes reports whether it would read all that an earlier lookup did, from the same places.
func (l Lookup) Includes(earlier Lookup) bool {
	return errors.Is(l.err, earlier.err) && l.source.Spool == earlier.source.Spool &&
		l.path == earlier.path && l.start == earlier.start && bytes.HasPrefix(l.open, earlier.open)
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
	if err := l.ReadInto(&c); err != nil {
		return Chunk{}, err
	}
	return c, nil
}

// record returns the chunk's, and the position of its first event.
func (l Lookup) record() (pos uint64, _ []byte, _ error) {
	if l.err != nil || l.open != nil {
		return l.start, l.open, l.err
	}
	return l.path.Read()
}

// Memo reads the chunk's, and none of its frames.
func (l Lookup) Memo() ([]byte, error) {
	_, record, err := l.record()
	if err != nil {
		return nil, err
	}
	return readStoredMemo(new(varint.NewReader(record))).load(l.source.Spool)
}

// ReadInto is Read, into the memory of an earlier chunk.
func (l Lookup) ReadInto(c *Chunk) (err error) {
	var record []byte
	c.Pos, record, err = l.record()
	if err != nil {
		return err
	}
	r := varint.NewReader(record)
	memo := readStoredMemo(&r)
	c.places = readPlaces(&r, slices.Grow(c.places[:0], r.Len()/leastPlaceBytes))
	size := sizeOf(c.places)
	if l.admit != nil && !l.admit(size) {
		return ErrNoRoom
	}
	c.Memo, err = memo.load(l.source.Spool)
	c.Frames, c.bytes = slices.Grow(c.Frames[:0], len(c.places)), slices.Grow(c.bytes[:0], size)
	for places := c.places; len(places) > 0 && err == nil; {
		run := places[:together(places)]
		if places = places[len(run):]; run[0].index == 0 {
			err = l.source.readMoved(c, spool.Ref{Address: uint64(run[0].offset), Size: uint64(run[0].size)})
		} else {
			err = l.source.readLogged(c, run)
		}
	}
	c.End = c.Pos
	for i := range c.Frames {
		c.End += uint64(c.Frames[i].Count)
	}
	if err == nil && len(c.Frames) == 0 {
		return fmt.Errorf("the chunk at %d has no frames: %w", c.Pos, vfs.ErrDamaged)
	}
	return err
}

// resolve fills in a frame's stream. Expiry forgets streams at once, while their frames stay on disk until a later checkpoint.
func (s Source) resolve(f *entry.Frame) error {
	switch {
	case s.Streams.Resolve(f):
		return nil
	case s.Streams.Issued(f.Handle):
		return ErrExpired
	}
	return fmt.Errorf("no stream has had the handle %d: %w", f.Handle, vfs.ErrDamaged)
}

// place is where a frame is in an entry. With index 0, it is a record of the spool.
type place struct {
	index        uint64
	offset, size int
}

const leastPlaceBytes = 3

func readPlaces(r *varint.Reader, places []place) []place {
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

func sizeOf(places []place) (bytes int) {
	for _, p := range places {
		bytes += p.size
	}
	return bytes
}

// together counts the first places that are worth a single read. A process that
// is catching up has many frames side by side.
func together(places []place) (n int) {
	const cheapGap = 2 << 10
	for n = 1; n < len(places) && places[0].index != 0; n++ {
		if last, next := places[n-1], places[n]; next.index != last.index || next.offset-last.offset-last.size > cheapGap {
			break
		}
	}
	return n
}

func (s Source) readLogged(c *Chunk, run []place) error {
	first, last := run[0], run[len(run)-1]
	b := c.take(last.offset + last.size - first.offset)
	err := s.Log.ReadAt(b, first.index, first.offset)
	for i := 0; i < len(run) && err == nil; i++ {
		var f entry.Frame
		p := run[i]
		malformed := f.Read(b[p.offset-first.offset:][:p.size], func(offset int) (t *entry.Template) {
			t, err = s.template(p, offset)
			return t
		})
		if err == nil && malformed != nil {
			err = fmt.Errorf("entry %d has no frame at byte %d: %w", p.index, p.offset, vfs.ErrDamaged)
		}
		if err == nil {
			err = s.resolve(&f)
		}
		c.Frames = append(c.Frames, f.Frame)
	}
	return err
}

// take returns room for some frames. If the gaps between them have used up the chunk's, it begins more, and leaves the earlier frames where they are.
func (c *Chunk) take(size int) []byte {
	if len(c.bytes)+size > cap(c.bytes) {
		c.bytes = make([]byte, 0, cap(c.bytes)+size)
	}
	c.bytes = c.bytes[:len(c.bytes)+size]
	return slices.Clip(c.bytes[len(c.bytes)-size:])
}

// templateCache spares most frames a second read: processes that fall behind do
// so together, and their frames share entries. It holds some seconds of templates.
type templateCache [1 << 13]atomic.Pointer[cachedTemplate]

type cachedTemplate struct {
	index  uint64
	offset int
	entry.Template
}

// template returns the one at an offset before a frame, or nil.
func (s Source) template(frame place, offset int) (*entry.Template, error) {
	line := &s.templates[(frame.index+uint64(offset)*0x9e3779b1)%uint64(len(s.templates))]
	if t := line.Load(); t != nil && t.index == frame.index && t.offset == offset {
		return &t.Template, nil
	}
	b := make([]byte, max(0, min(frame.offset-offset, entry.MaxTemplateBytes)))
	if err := s.Log.ReadAt(b, frame.index, offset); err != nil {
		return nil, err
	}
	t := entry.ReadTemplate(b)
	if t != nil {
		line.Store(&cachedTemplate{frame.index, offset, *t})
	}
	return t, nil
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
		if !ok {
			return d.Err()
		}
		if err := s.resolve(f); err != nil {
			return err
		}
		c.Frames = append(c.Frames, f.Frame)
	}
}

// Postdates reports whether it was saved after a time at which the given incarnation was its process's newest. A name that is
// forgotten and returns counts its positions from 0 again, so a position from that time then names other events.
func (c *Chunk) Postdates(newest uint64) bool { return c.Frames[0].Incarnation > newest }

// Events is past.Chunk.Events.
func (c *Chunk) Events(pos, end uint64, yield func(*event.Event) error) error {
	return (&past.Chunk{Pos: c.Pos, Frames: c.Frames}).Events(new(event.Decoder), pos, end, yield)
}
