package column

import (
	"weak"

	"github.com/skewmon/skewmon/internal/model/event"
)

// Stream is one incarnation. It exists once it has events, or a stamp names it.
type Stream struct {
	// Saved is its newest seq.
	Saved uint64
	// open is its track's newest page, while that is of this incarnation.
	open *Page
	// ID is small, and may differ between replicas.
	ID     int32
	Sealed bool
	// slots has its pages, and seqs their first seqs.
	slots []*slot
	seqs  []int64
	// shift is 0, but for events that were set aside. History adds it to their seqs.
	shift uint64
	event.Stream
}

// NewestHLC returns that of its last saved event. It may be too high, unless the incarnation goes on.
func (s *Stream) NewestHLC() event.HLC {
	switch {
	case s.Saved == 0:
		return event.HLC{}
	case s.open == nil || len(s.open.Records) == 0:
		return event.HLC{L: event.MaxTime}
	}
	return s.open.Records[len(s.open.Records)-1].HLC
}

// streamName tells apart an incarnation's events from those that it has had before under the same numbers.
type streamName struct {
	event.Stream
	shift uint64
}

// forgetIfExpired makes one that has no pages left like one that never had events. It must not be its track's newest.
func (s *Stream) forgetIfExpired() {
	if len(s.slots) == 0 {
		// Other workers may be reading its name and ID.
		s.Saved, s.open, s.Sealed, s.slots, s.seqs = 0, nil, false, nil, nil
	}
}

// streams finds them by name, for as long as anything else refers to them.
//
// One that has events is held by its track. Any other is only a name, so nobody can tell it from a new one,
// and when the collector frees it changes no verdict.
type streams struct {
	byName map[streamName]weakStream
	// ids counts those ever given out, and free lists those whose streams are gone.
	ids  int32
	free []int32
	// sweepAt is the size at which byName is next cleared of those.
	sweepAt int
}

type weakStream struct {
	weak.Pointer[Stream]
	id int32
}

func (s *streams) find(name streamName) *Stream {
	entry, known := s.byName[name]
	if stream := entry.Value(); stream != nil {
		return stream
	}
	if !known {
		entry.id = s.newID()
	}
	stream := &Stream{Stream: name.Stream, shift: name.shift, ID: entry.id}
	s.byName[name] = weakStream{weak.Make(stream), entry.id}
	return stream
}

func (s *streams) newID() int32 {
	if len(s.byName) >= s.sweepAt {
		s.sweep()
	}
	if last := len(s.free) - 1; last >= 0 {
		id := s.free[last]
		s.free = s.free[:last]
		return id
	}
	s.ids++
	return s.ids - 1
}

func (s *streams) sweep() {
	const least = 1024
	live := map[streamName]weakStream{}
	for name, entry := range s.byName {
		if entry.Value() != nil {
			live[name] = entry
		} else {
			s.free = append(s.free, entry.id)
		}
	}
	s.byName, s.sweepAt = live, max(len(live)*3/2, least)
}

// Streams is one more than the greatest Stream.ID.
func (s *Store) Streams() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return int(s.streams.ids)
}

func (s *Store) stream(name event.Stream) *Stream { return s.named(streamName{Stream: name}) }

func (s *Store) named(name streamName) *Stream {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.streams.find(name)
}
