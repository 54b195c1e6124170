package track

import (
	"errors"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/event"
)

// maxChunkEvents follows from the encoder's duty to send key frames.
const maxChunkEvents = 2*event.KeyEvents + event.MaxFrameEvents

// Store holds every process's track. It is not safe for concurrent use.
type Store struct {
	// Tracks includes processes that were named but have saved nothing.
	Tracks []*Track
	// Epsilon is the declared skew, by which new events are read.
	Epsilon int64

	history  History
	byName   map[string]*Track
	byID     []*Track
	now      time.Duration
	finished bool
	err      error

	caching       []*Track
	cached, loads int
	behindUntil   time.Duration
	retired       []*Chunk
	spare         [sizeClasses][]*Chunk
	batch         event.Batch
	walk          walk
}

// NewStore returns an empty store.
func NewStore(history History, epsilon time.Duration) *Store {
	return &Store{Epsilon: int64(epsilon), history: history, byName: map[string]*Track{}}
}

// Now is the sum of the ticks so far.
func (s *Store) Now() time.Duration { return s.now }

// Tick advances the store's time, and drops what has not been used lately.
func (s *Store) Tick(elapsed time.Duration) {
	s.now += elapsed
	s.evict()
}

// Finish says that no process will ever save another event.
func (s *Store) Finish() {
	s.finished = true
	for _, t := range s.Tracks {
		t.Close()
	}
}

// Lookup returns a process's track, or nil.
func (s *Store) Lookup(name string) *Track { return s.byName[name] }

// Saving lists the tracks that have saved events, by their ID.
func (s *Store) Saving() []*Track { return s.byID }

// Track returns a process's track, which it creates if need be.
func (s *Store) Track(name string) *Track {
	t := s.byName[name]
	if t == nil {
		t = &Track{Name: name, Index: len(s.Tracks), store: s, heard: s.now}
		s.Tracks, s.byName[name] = append(s.Tracks, t), t
	}
	return t
}

// Add saves all of a frame's events or none. With the memo that another store
// gave for the frame, it may skip seqs or resume a silenced stream, and continues
// from that store's view.
// The track is nil unless the frame was saved.
func (s *Store) Add(f *event.Frame, memo []byte) (*Track, Result) {
	t := s.byName[f.Process]
	if t == nil {
		t = &Track{Name: f.Process, store: s}
	}
	r := t.admit(f, memo != nil)
	if r.Status == Saved {
		if err := s.Guard(func() { r.Memo, r.Err = t.append(f, memo) }); err != nil {
			r.Status, r.Err = Failed, err
		} else if r.Err != nil {
			r.Status = Malformed
		}
	}
	info, _ := t.Info()
	r.Process, r.Incarnation, r.NextSeq = info.ID, info.Incarnation, info.NextSeq
	if r.Status != Saved {
		return nil, r
	}
	return t, r
}

// admit checks a frame's place in its stream.
func (t *Track) admit(f *event.Frame, joining bool) Result {
	info, begun := t.Info()
	same := begun && f.Incarnation == info.Incarnation
	if !same || f.Seq != info.NextSeq {
		if pos, ok := t.Position(f.Incarnation, f.Seq); ok {
			return Result{Status: Duplicate, Pos: pos}
		}
	}
	switch {
	case same && f.Seq < info.NextSeq && f.Seq > 0:
		return Result{Status: Duplicate}
	case same && t.sealed && (!joining || !t.silenced), begun && f.Incarnation < info.Incarnation, t.store.finished:
		return Result{Status: Sealed}
	case !joining && (same && f.Seq > info.NextSeq || !same && f.Seq > 1):
		return Result{Status: Skipped}
	}
	if err := checkMeasurement(&f.Measured); err != nil {
		return Result{Status: Malformed, Err: err}
	}
	return Result{Pos: t.count}
}

func checkMeasurement(m *event.Measurement) error {
	ok := m.N >= 0 && m.N <= event.MaxBounds && event.Range{Lo: m.Wall, Hi: m.Wall}.Valid()
	for i := 0; ok && i < m.N; i++ {
		ok = m.Bounds[i].Ref != trueTime && m.Bounds[i].Valid()
	}
	if !ok {
		return errors.New("the measured clock bounds are out of range")
	}
	return nil
}

// append decodes and labels a frame, and returns a memo if it starts a chunk.
func (t *Track) append(f *event.Frame, foreign []byte) (memo []byte, err error) {
	info, _ := t.Info()
	follows := t.count > 0 && !t.sealed && f.Incarnation == info.Incarnation && f.Seq == info.NextSeq
	last := t.At(t.count - 1)
	if t.writer == nil {
		t.writer = &writer{}
	}
	c, w := t.tail, t.writer
	if !follows || f.Key && (len(c.Points) >= event.KeyEvents || c.frames >= event.KeyFrames) {
		c = t.store.newChunk(t)
		memo, err = w.begin(c, last, f, follows, foreign)
	}
	from := len(c.Points)
	if err == nil {
		err = w.decode(c, f)
	}
	if err != nil {
		// The writer is spoilt. History will rebuild it when it is next needed.
		t.tail, t.writer = nil, nil
		return nil, err
	}
	t.accept(c, f, follows)
	w.label(c, f, true)
	if c.keys.by != nil {
		// The events are in the processor's cache now, and will not be later.
		c.classify(&c.keys)
	}
	t.count += uint64(f.Count)
	if slices.ContainsFunc(c.Points[from:], func(p Point) bool { return p.Flags&(Opens|odd) != 0 }) {
		t.quiet = t.count
	}
	if t.ready = t.count; len(t.held) > 0 {
		t.ready = t.held[0].from
	}
	if t.store.batch.Records[f.Count-1].Facts&event.IsLast != 0 {
		t.Close()
	}
	return memo, nil
}

// accept does the bookkeeping for a frame that has decoded into c.
func (t *Track) accept(c *Chunk, f *event.Frame, follows bool) {
	s := t.store
	if t.count == 0 {
		if s.byName[t.Name] == nil {
			t.Index = len(s.Tracks)
			s.Tracks, s.byName[t.Name] = append(s.Tracks, t), t
		}
		t.id, s.byID = uint32(len(s.byID)), append(s.byID, t)
	}
	if !follows {
		t.runs = append(t.runs, run{incarnation: f.Incarnation, seq: f.Seq, pos: t.count})
		t.sealed, t.silenced, t.held = false, false, nil
	}
	if n := len(t.epsilons); n == 0 || t.epsilons[n-1].epsilon != s.Epsilon {
		t.epsilons = append(t.epsilons, epsilonFrom{t.count, s.Epsilon})
	}
	if old := t.tail; old != c {
		if t.tail = c; old != nil {
			t.keep(old)
		}
	}
	t.noteArrival()
}
