package track

import (
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
)

// Forget removes tracks as if they had never been named. The others keep their order, and
// get new indexes and IDs with no holes. Walkers must be Reset.
func (s *Store) Forget(forgotten func(*Track) bool) {
	tracks, saving := s.Tracks, s.byID
	// New containers, since neither a map nor a slice gives memory back.
	s.Tracks, s.byID, s.byName = nil, nil, map[string]*Track{}
	gone := map[string]bool{}
	for _, t := range tracks {
		if forgotten(t) {
			gone[t.Name], t.floor = true, t.count
			t.expireUnchecked()
			t.dropTail()
		} else {
			s.Tracks, s.byName[t.Name] = append(s.Tracks, t), t
		}
	}
	for _, t := range saving {
		if !gone[t.Name] {
			t.id, s.byID = uint32(len(s.byID)), append(s.byID, t)
		}
	}
	s.runs.Store(0)
	for i, t := range s.Tracks {
		t.Index = i
		for j := range t.runs {
			t.runs[j].id = s.runs.Add(1)
		}
		t.feuds = slices.DeleteFunc(t.feuds, func(f feud) bool { return gone[f.oldest.Sent.Process] })
		for c := range t.inMemory {
			clear(c.senders)
		}
	}
	s.resting = slices.DeleteFunc(s.resting, func(r resting) bool { return gone[r.track.Name] })
}

// Reset makes the walker forget the tracks that it has visited.
func (w *Walker) Reset() { *w = Walker{serial: w.serial} }

// Keeps reports whether any event of the stream has yet to expire.
func (s *Store) Keeps(stream event.Stream) bool {
	t := s.byName[stream.Process]
	return t != nil && t.count > 0 && stream.Incarnation >= t.runs[0].incarnation
}

// restAfter is how long the last events of a process that has ended stay decoded.
const restAfter = 2 * time.Second

type resting struct {
	track *Track
	since time.Duration
}

// Rest says that a process is not expected to save more. Its newest chunk, which is most of
// its memory, is dropped once nothing watches it. History can bring that back.
func (s *Store) Rest(t *Track) { s.resting = append(s.resting, resting{t, s.now}) }

func (s *Store) dropRested() {
	for len(s.resting) > 0 && s.now-s.resting[0].since >= restAfter {
		switch t := s.resting[0].track; {
		case !t.sealed:
		case len(t.watches) > 0:
			s.Rest(t)
		default:
			t.dropTail()
		}
		s.resting[0], s.resting = resting{}, s.resting[1:]
	}
}

func (t *Track) dropTail() {
	t.writer = nil
	t.tail.Store(nil)
}

// FirstLabel returns about the label that a frame's first event would get, if it began a process.
func FirstLabel(f *event.Frame) (label int64, ok bool) {
	var d event.Decoder
	if d.Open(f); !d.Next() || checkMeasurement(&f.Measured) != nil {
		return 0, false
	}
	first := d.Event()
	switch {
	case f.Measured.N > 0:
		return first.Time - spreadOf(&f.Measured).Mid(), true
	case first.HasOffset:
		return first.Time - first.Offset.Mid(), true
	}
	return first.Time, true
}
