package track

import (
	"maps"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/judge/skew"
	"github.com/skewmon/skewmon/internal/model/event"
)

// Forget removes tracks as if they had never been named. The others keep their order, and
// get new indexes and IDs with no holes. Walkers must be Reset.
func (s *Store) Forget(forgotten func(*Track) bool) {
	s.resting = slices.DeleteFunc(s.resting, func(r resting) bool { return forgotten(r.track) })
	s.byID = slices.DeleteFunc(s.byID, forgotten)
	s.accused = slices.DeleteFunc(s.accused, forgotten)
	gone := map[string]bool{}
	for _, t := range s.Tracks {
		if forgotten(t) {
			gone[t.Name], t.floor = true, t.count
			delete(s.byName, t.Name)
			t.expireUnchecked()
			t.dropUnheard(func(unheard) bool { return true })
			t.dropTail()
		}
	}
	s.deadlines.forget(gone)
	s.Tracks, s.byHandle = slices.DeleteFunc(s.Tracks, forgotten), nil
	if len(s.Tracks) < cap(s.Tracks)/4 {
		// Neither a slice nor a map gives memory back.
		s.Tracks, s.byID, s.byName = slices.Clone(s.Tracks), slices.Clone(s.byID), maps.Collect(maps.All(s.byName))
	}
	for id, t := range s.byID {
		t.id = uint32(id)
	}
	s.runs.Store(0)
	for i, t := range s.Tracks {
		t.Index = i
		for j := range t.runs {
			t.runs[j].id = s.runs.Add(1)
		}
		t.disputeHistories = slices.DeleteFunc(t.disputeHistories, func(f disputeHistory) bool { return gone[f.oldest.Sent.Process] })
		t.latent = slices.DeleteFunc(t.latent, func(d Dispute) bool { return gone[d.Sent.Process] })
		t.chains = slices.DeleteFunc(t.chains, func(d Dispute) bool { return gone[d.Sent.Process] })
		t.answeredChains = slices.DeleteFunc(t.answeredChains, func(d Dispute) bool { return gone[d.Sent.Process] })
		t.dropUnheard(func(u unheard) bool { return gone[u.missing.Process] && !u.lost })
		for c := range t.inMemory {
			clear(c.senders)
		}
	}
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
			// It will serve a new process, but a crowd that leaves must not be kept as spares.
			const enough = 4096
			if c := t.tail.Load(); c != nil && len(s.spare[c.sizeClass()]) < enough {
				s.recycle(c)
			}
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
		return first.Time - skew.SpreadOf(&f.Measured).Mid(), true
	case first.HasOffset:
		return first.Time - first.Offset.Mid(), true
	}
	return first.Time, true
}
