// Package senders is what a shard knows of the processes that send to it, apart from what their events say.
//
// A Table decides whether a frame has a place in its stream, and numbers each process's events. It also keeps
// how long each has been silent, and where the streams of forgotten processes stopped. So the judge need refuse
// nothing but a frame that does not decode, and seals nobody.
//
// A table is a function of the calls alone, and is not safe for concurrent use.
package senders

import (
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/model/admission"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/store/shard/tombstone"
)

// Table has the processes that have saved events, and are not forgotten.
type Table struct {
	// all is in the order of their IDs.
	all        []*Sender
	byName     map[string]*Sender
	tombstones tombstone.Set
	// recent has some of byName, each at the remainder of a hint.
	recent [1 << 14]*Sender
	// now counts the time in which frames could be saved.
	now time.Duration
}

// Sender is one process.
type Sender struct {
	Name string
	info admission.Info
	// runs has its incarnations, oldest first. The events of the first spent of them have all expired.
	runs  []run
	spent int
	// keyEvents and keyFrames count those since its newest key frame.
	keyEvents, keyFrames int
	// heard is when it last saved a frame.
	heard  time.Duration
	stride stride
	// Slewing says that the cluster's time ran slow when that frame was measured.
	Slewing bool
	// GivenUp says that the shard has stopped waiting for it, until it returns.
	GivenUp bool
	// SkipTo, unless it is 0, is a label before which the shard no longer waits for its events, though they still come.
	SkipTo int64
	// First is the label of its first event, Began that of its newest incarnation's, and Newest that of its newest event.
	First, Began, Newest int64
	// Another process holds its name until contestedUntil. ContestedTo is the label up to which the judge has been told so.
	contestedUntil time.Duration
	ContestedTo    int64
	Marks          Marks
}

// run is consecutive events of one incarnation, the first of which has a seq and a position.
// An incarnation has one run, from seq 1, unless it is copied from another shard.
type run struct {
	incarnation, seq, pos uint64
	// opening is that event's fingerprint, and first its label.
	opening uint64
	first   int64
	// ousts says that the incarnation before it had not ended by itself, and so may live on.
	ousts bool
}

// follows reports whether all of the run comes after an event.
func (r run) follows(incarnation, seq uint64) bool {
	return r.incarnation > incarnation || r.incarnation == incarnation && r.seq > seq
}

// New returns an empty table.
func New() *Table {
	return &Table{byName: map[string]*Sender{}, tombstones: tombstone.NewSet()}
}

// All lists the senders by their IDs. The caller must not change the list.
func (t *Table) All() []*Sender { return t.all }

// Find returns a sender, or nil.
func (t *Table) Find(name string) *Sender { return t.byName[name] }

// Recall is Find, but quicker if a name is always given the same hint, and few others are.
func (t *Table) Recall(name string, hint uint64) *Sender {
	s := &t.recent[hint%uint64(len(t.recent))]
	if *s == nil || (*s).Name != name {
		*s = t.byName[name]
	}
	return *s
}

// Info says where its events stop.
func (s *Sender) Info() admission.Info { return s.info }

// Process describes a process, and reports whether any of its events are kept. One that was forgotten lately is Sealed.
func (t *Table) Process(name string) (admission.Info, bool) {
	if s := t.byName[name]; s != nil {
		return s.info, true
	}
	stone, buried := t.tombstones.Find(name)
	return admission.Info{Incarnation: stone.Incarnation, NextSeq: max(stone.NextSeq, 1), Sealed: buried}, false
}

// locate returns the index of a saved event's run, or -1, and the event's position.
func (s *Sender) locate(incarnation, seq uint64) (index int, pos uint64) {
	if s == nil {
		return -1, 0
	}
	end := s.info.Events
	for i, r := range slices.Backward(s.runs) {
		if r.incarnation == incarnation && seq >= r.seq && seq-r.seq < end-r.pos {
			return i, r.pos + seq - r.seq
		}
		if !r.follows(incarnation, seq) && seq < asideStep {
			break
		}
		end = r.pos
	}
	return -1, 0
}

// Position returns where an event is among its process's, if it was saved and some of its incarnation is kept.
func (t *Table) Position(stream event.Stream, seq uint64) (uint64, bool) {
	s := t.byName[stream.Process]
	i, pos := s.locate(stream.Incarnation, seq)
	if i < 0 || i < s.spent {
		return 0, false
	}
	return pos, true
}

// WasSaved is Position, also for an event whose whole incarnation has expired lately.
func (t *Table) WasSaved(stream event.Stream, seq uint64) (uint64, bool) {
	i, pos := t.byName[stream.Process].locate(stream.Incarnation, seq)
	return pos, i >= 0
}

// Beyond returns the position of the first event that comes after the named one, saved here or not.
func (t *Table) Beyond(stream event.Stream, seq uint64) uint64 {
	s := t.byName[stream.Process]
	if s == nil {
		return 0
	}
	if pos, saved := t.Position(stream, seq); saved {
		return pos + 1
	}
	kept := s.runs[s.spent:]
	later := slices.IndexFunc(kept, func(r run) bool { return r.follows(stream.Incarnation, seq) })
	switch later {
	case -1:
		return s.info.Events
	case 0:
		// What has expired may have come after it too.
		return 0
	}
	return kept[later].pos
}

// RanSince returns a label before which the sender had begun no incarnation after the given one.
func (s *Sender) RanSince(incarnation uint64) int64 {
	later := slices.IndexFunc(s.runs, func(r run) bool { return r.incarnation > incarnation })
	if later <= 0 {
		return s.First
	}
	return s.runs[later].first
}

// Opens reports whether an event is the first that its incarnation saved, if that is known.
func (t *Table) Opens(ev *event.Event) (same, known bool) {
	s := t.byName[ev.Process]
	i, _ := s.locate(ev.Incarnation, ev.Seq)
	known = i >= 0 && ev.Seq == 1
	return known && s.runs[i].opening == admission.Fingerprint(ev), known
}

// Keeps reports whether any event of a stream has yet to expire.
func (t *Table) Keeps(stream event.Stream) bool {
	s := t.byName[stream.Process]
	return s != nil && stream.Incarnation >= s.runs[s.spent].incarnation
}
