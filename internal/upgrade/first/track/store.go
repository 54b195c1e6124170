package track

import (
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
)

// maxChunkEvents follows from the encoder's duty to send key frames.
const maxChunkEvents = 2*event.KeyEvents + event.MaxFrameEvents

// Store holds every process's track.
type Store struct {
	// Tracks includes processes that were named but have saved nothing.
	Tracks []*Track
	// Epsilon is the declared skew, by which new events are read.
	Epsilon int64

	history History
	byName  map[string]*Track
	byID    []*Track
	now     time.Duration
	failure error
	// runs counts the ids given to runs, and rounds the calls of AddKnown.
	runs   uint32
	rounds uint64
	// cached counts the older chunks of all tracks, and batch is scratch space.
	cached int
	batch  event.Batch
}

// NewStore returns an empty store.
func NewStore(history History, epsilon time.Duration) *Store {
	return &Store{Epsilon: int64(epsilon), history: history, byName: map[string]*Track{}}
}

// Now is the sum of the ticks so far.
func (s *Store) Now() time.Duration { return s.now }

// Tick advances the store's time.
func (s *Store) Tick(elapsed time.Duration) { s.now += elapsed }

// Stall advances the store's time, and lengthens no process's silence.
func (s *Store) Stall(elapsed time.Duration) {
	s.now += elapsed
	for _, t := range s.Tracks {
		t.heard += elapsed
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

func (s *Store) nextRun() uint32 {
	s.runs++
	return s.runs
}
