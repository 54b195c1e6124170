// Package pagestest keeps chunks of history in memory, for tests of what reads them.
package pagestest

import (
	"slices"

	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/store/shard/history"
	"github.com/skewmon/skewmon/internal/store/shard/pages"
)

// Shard cuts frames into chunks as a shard does, and judges nothing.
type Shard struct {
	epsilon   int64
	store     *column.Store
	reader    *column.Reader
	processes map[string]*process
}

type process struct {
	pages.Process
	track  *column.Track
	chunks []history.Chunk
}

// New returns one whose chunks end at the first key frame after so many events.
func New(epsilon int64, chunkEvents int) *Shard {
	store := column.NewStore(column.Config{Epsilon: epsilon, PageEvents: chunkEvents, Midway: true})
	return &Shard{epsilon, store, store.NewReader(), map[string]*process{}}
}

// Save takes a process's next frame.
func (s *Shard) Save(f event.Frame) error {
	p := s.processes[f.Process]
	if p == nil {
		p = &process{track: s.store.NewTrack(f.Process, nil)}
		p.Process = pages.Process{Name: f.Process, History: p, Forgotten: -event.MaxTime, Epsilon: s.epsilon}
		s.processes[f.Process] = p
	}
	if err := p.track.Add(&f, s.reader); err != nil {
		return err
	}
	if head := p.track.Began(&f); head != nil {
		p.chunks = append(p.chunks, history.Chunk{Pos: p.Events, Memo: head.Memo()})
	}
	p.Incarnation, p.Events, p.Sealed = f.Incarnation, p.Events+uint64(f.Count), p.track.Ended()
	p.Newest = p.track.Watermark()
	open := &p.chunks[len(p.chunks)-1]
	open.Frames, open.End = append(open.Frames, f), p.Events
	return nil
}

// End seals every process.
func (s *Shard) End() {
	for _, p := range s.processes {
		p.Sealed = true
	}
}

// Expire drops a process's chunks that end by a position, but for the newest.
func (s *Shard) Expire(name string, pos uint64) {
	for p := s.processes[name]; len(p.chunks) > 1 && p.chunks[0].End <= pos; {
		p.chunks = p.chunks[1:]
	}
}

// Reader returns nil for a process that has no events.
func (s *Shard) Reader(name string) *pages.Reader {
	if p := s.processes[name]; p != nil {
		return pages.NewReader(p.Process)
	}
	return nil
}

// Chunk returns the first that an ask wants, as a past.Source does.
func (s *Shard) Chunk(ask past.Ask) past.Chunk {
	for _, c := range s.processes[ask.Process].chunks {
		first := &c.Frames[0]
		if ask.Seq == 0 && ask.Pos < c.End || ask.Seq != 0 && first.Incarnation == ask.Incarnation && ask.Seq-first.Seq < c.End-c.Pos {
			return past.Chunk{Pos: c.Pos, End: c.End, After: past.Earliest, Frames: c.Frames}
		}
	}
	return past.Chunk{End: 1}
}

func (p *process) Extent() (first, end uint64) { return p.chunks[0].Pos, p.Events }

func (p *process) Near(time int64, date func(memo []byte) (int64, bool)) uint64 {
	for _, c := range slices.Backward(p.chunks) {
		if label, dated := date(c.Memo); dated && label <= time {
			return c.Pos
		}
	}
	return p.chunks[0].Pos
}

func (p *process) Read(pos uint64) (history.Chunk, error) {
	return p.chunks[slices.IndexFunc(p.chunks, func(c history.Chunk) bool { return pos < c.End })], nil
}
