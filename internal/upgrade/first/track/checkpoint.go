package track

import (
	"errors"

	"github.com/skewmon/skewmon/internal/base/serial"
)

// Visit saves the store, or restores it into an empty one. Events are not
// included: they are read from History when they are needed.
func (s *Store) Visit(c *serial.Codec) {
	serial.Ints(c, &s.now)
	serial.Ints(c, &s.Epsilon)
	c.Bools(new(bool))
	serial.Slice(c, &s.Tracks, func(t **Track) {
		if c.Reading() {
			*t = &Track{store: s}
		}
		(*t).visit(c)
	})
	if c.Reading() {
		for i, t := range s.Tracks {
			t.Index, s.byName[t.Name] = i, t
		}
	}
	serial.Slice(c, &s.byID, func(t **Track) { s.VisitTrack(c, t) })
	for id, t := range s.byID {
		if t == nil {
			c.Fail(errors.New("a process is missing"))
			return
		}
		t.id = uint32(id)
	}
}

// VisitTrack saves or restores a reference to a track, which may be nil.
func (s *Store) VisitTrack(c *serial.Codec, t **Track) {
	serial.Ref(c, t, s.Tracks, func(t *Track) int { return t.Index })
}

func (t *Track) visit(c *serial.Codec) {
	c.String(&t.Name)
	c.Bools(&t.sealed, &t.silenced)
	serial.Ints(c, &t.floor, &t.ready, &t.count, &t.quiet)
	serial.Ints(c, &t.heard)
	serial.Slice(c, &t.runs, func(r *run) {
		if serial.Ints(c, &r.incarnation, &r.seq, &r.pos); c.Reading() {
			r.id = t.store.nextRun()
		}
	})
	serial.Slice(c, &t.arrivals, func(a *arrival) {
		serial.Ints(c, &a.pos)
		serial.Ints(c, &a.at)
	})
	serial.Slice(c, &t.epsilons, func(e *epsilonFrom) {
		serial.Ints(c, &e.pos)
		serial.Ints(c, &e.epsilon)
	})
	serial.Slice(c, &t.held, func(h *heldFrame) {
		serial.Ints(c, &h.from, &h.lastSeq)
		serial.Ints(c, &h.shift)
	})
	serial.Slice(c, &t.leaps, func(l *leap) {
		serial.Ints(c, &l.pos)
		serial.Ints(c, &l.from, &l.to)
	})
	serial.Slice(c, &t.marks, func(m *mark) {
		serial.Ints(c, &m.from, &m.to)
		serial.Ints(c, &m.label)
		c.Bools(&m.bad, &m.flat)
		serial.Optional(c, &m.then, func(then *Clock) { then.visit(c, &Clock{}, 0) })
	})
}
