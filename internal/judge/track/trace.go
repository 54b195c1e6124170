package track

import (
	"slices"

	"github.com/skewmon/skewmon/internal/model/event"
)

// A chain of messages may run through processes that several stores keep, none of which has
// them all. Each then takes one leg of the search, and passes on the stamps that it cannot follow.
//
// A leg stops only at HLCs, so it sees all that a Walker with every event would see. It gives
// up at anything that such a Walker would not simply follow.

// longestLeg is how many events a leg may read.
const longestLeg = 4096

// EventID names an event.
type EventID struct {
	event.Stream
	Seq uint64
}

// ID names e itself, and not an opening that it stands for.
func (e At) ID() EventID {
	return EventID{event.Stream{Process: e.Track().Name, Incarnation: e.Chunk.incarnation}, e.Seq()}
}

// Question asks whether a chain of messages leads from one event, which has the given HLC, to another.
type Question struct {
	From, To EventID
	HLC      event.HLC
}

// Leg is a part of the search for a question's answer: the events to go back from.
type Leg struct {
	Question
	Stamps []event.Stamp
}

// Trail is where a leg led.
type Trail struct {
	// Via is the seq with which a chain leaves the question's first process, or 0 if none was found.
	Via uint64
	// Beyond lists the stamps of events that are not saved here.
	Beyond []event.Stamp
	// Abandoned says that only a Walker can tell.
	Abandoned bool
}

// Stamps gathers those that add something to a search. The zero value is empty.
type Stamps struct {
	newest map[event.Stream]uint64
	full   []event.Stamp
}

// Add reports whether the stamp is news, and the seq up to which its stream was covered before.
// A full one may be false, and so is news even below that.
func (g *Stamps) Add(s event.Stamp) (covered uint64, news bool) {
	if g.newest == nil {
		g.newest = map[event.Stream]uint64{}
	}
	covered = g.newest[s.Stream]
	g.newest[s.Stream] = max(covered, s.Seq)
	if s.Full && !slices.Contains(g.full, s) {
		g.full = append(g.full, s)
		return covered, true
	}
	return covered, s.Seq > covered
}

type tracer struct {
	store *Store
	Question
	Trail
	seen  Stamps
	queue []event.Stamp
	steps int
}

// Trace takes a leg. It changes no later verdict.
func (s *Store) Trace(leg Leg) Trail {
	t := tracer{store: s, Question: leg.Question, queue: slices.Clone(leg.Stamps)}
	for i := 0; i < len(t.queue) && t.Via == 0 && !t.Abandoned; i++ {
		t.follow(t.queue[i])
	}
	return t.Trail
}

func (t *tracer) follow(s event.Stamp) {
	var r *run
	var end uint64
	sender := t.store.Lookup(s.Process)
	if sender != nil {
		r, end = sender.locate(s.Incarnation, s.Seq)
	}
	first, saved := s.Stream == t.From.Stream, r != nil && s.Seq-r.seq < end-r.pos
	if first && s.Seq < t.From.Seq || !first && !saved && precedesByHLC(s, t.From.Process, t.HLC) {
		return
	}
	covered, news := t.seen.Add(s)
	if news && !saved {
		t.Beyond = append(t.Beyond, s)
	}
	if !news || !saved {
		return
	}
	switch e := sender.At(r.pos + s.Seq - r.seq); {
	case !e.OK() || s.Full && contradicts(event.Reading{Time: s.Time, HLC: s.HLC}, e):
		t.Abandoned = true
	case first:
		t.Via = s.Seq
	default:
		t.scan(e, s, max(covered, r.seq-1), covered)
	}
}

// scan gathers what a stream received from the stamp's event e back to just after seq stop.
// Its events from there back to seq covered are not saved here.
func (t *tracer) scan(e At, s event.Stamp, stop, covered uint64) {
	for seq := s.Seq; seq > stop; seq-- {
		if t.steps++; !e.OK() || t.steps > longestLeg {
			t.Abandoned = true
			return
		}
		if hlc := e.Point().HLC; !hlc.IsZero() && !t.HLC.Less(hlc) {
			return
		}
		for l := range e.Chunk.table.LinksOf(e.Index) {
			t.queue = append(t.queue, e.Chunk.table.Stamp(l))
		}
		if seq-1 > stop {
			e = e.Prev()
		}
	}
	if stop > covered {
		t.Beyond = append(t.Beyond, event.Stamp{Stream: s.Stream, Seq: stop})
	}
}
