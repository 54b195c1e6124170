package track

import (
	"errors"
	"slices"

	"github.com/skewmon/skewmon/internal/model/event"
)

// Offer is a frame to add, and what became of it.
type Offer struct {
	Frame *event.Frame
	// Foreign is the memo that another store gave for the frame, if any. With it the
	// frame may skip seqs or resume a silenced stream, and continues from that
	// store's view.
	Foreign []byte
	// Done says that there is a Result. Track is set if the frame was saved.
	Done  bool
	Track *Track
	Result
}

// Add saves all of a frame's events or none.
func (s *Store) Add(o *Offer) {
	t := s.byName[o.Frame.Process]
	if t == nil {
		t = &Track{Name: o.Frame.Process, store: s}
	}
	t.add(o)
}

// AddKnown adds the frames of the processes that have saved events before, and shows
// saved each one that it saved. It leaves for Add the others, and those that follow
// a malformed frame, since they need History to be up to date.
func (s *Store) AddKnown(offers []Offer, saved func(*Offer)) {
	s.rounds++
	for i := range offers {
		o := &offers[i]
		t := s.byName[o.Frame.Process]
		if t == nil || o.Done || t.count == 0 || t.spoilt == s.rounds {
			continue
		}
		if t.add(o); o.Status == Saved {
			saved(o)
		} else if o.Status == Malformed {
			t.spoilt = s.rounds
		}
	}
}

func (t *Track) add(o *Offer) {
	s, f, memo := t.store, o.Frame, o.Foreign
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
	if o.Done, o.Result = true, r; r.Status == Saved {
		o.Track = t
	}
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
	case same && t.sealed && (!joining || !t.silenced), begun && f.Incarnation < info.Incarnation:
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
	c, w, batch := t.tail, t.writer, &t.store.batch
	if !follows || f.Key && c.full() {
		c = t.newChunk()
		memo, err = w.begin(c, last, f, follows, foreign)
	}
	from := len(c.Points)
	if err == nil {
		err = w.decode(c, f, batch)
	}
	if err != nil {
		// The writer is spoilt. History will rebuild it when it is next needed.
		t.writer = nil
		t.tail = nil
		return nil, err
	}
	t.accept(c, f, follows)
	w.label(c, f, batch, true)
	c.classify()
	t.count += uint64(f.Count)
	if slices.ContainsFunc(c.Points[from:], func(p Point) bool { return p.Flags&(Opens|odd) != 0 }) {
		t.quiet = t.count
	}
	if t.ready = t.count; len(t.held) > 0 {
		t.ready = t.held[0].from
	}
	if batch.Records[f.Count-1].Facts&event.IsLast != 0 {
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
		t.runs = append(t.runs, run{incarnation: f.Incarnation, seq: f.Seq, pos: t.count, id: s.nextRun()})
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
