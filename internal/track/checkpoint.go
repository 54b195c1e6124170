package track

import (
	"errors"

	"github.com/skewmon/skewmon/internal/snap"
)

// Visit saves the store, or restores it into an empty one. Events are not
// included: they are read from History when they are needed.
func (s *Store) Visit(c *snap.Codec) {
	snap.Ints(c, &s.now)
	snap.Ints(c, &s.Epsilon)
	c.Bools(&s.finished)
	snap.Slice(c, &s.Tracks, func(t **Track) {
		if c.Reading() {
			*t = &Track{store: s}
		}
		(*t).visit(c)
	})
	if c.Reading() {
		s.lately = s.now
		for i, t := range s.Tracks {
			t.Index, s.byName[t.Name] = i, t
		}
	}
	snap.Slice(c, &s.byID, func(t **Track) { s.VisitTrack(c, t) })
	for id, t := range s.byID {
		if t == nil {
			c.Fail(errors.New("a process is missing"))
			return
		}
		t.id = uint32(id)
	}
}

// VisitTrack saves or restores a reference to a track, which may be nil.
func (s *Store) VisitTrack(c *snap.Codec, t **Track) {
	snap.Ref(c, t, s.Tracks, func(t *Track) int { return t.Index })
}

func (t *Track) visit(c *snap.Codec) {
	c.String(&t.Name)
	c.Bools(&t.sealed, &t.silenced)
	snap.Ints(c, &t.floor, &t.ready, &t.count, &t.quiet)
	snap.Ints(c, &t.heard)
	snap.Slice(c, &t.runs, func(r *run) {
		if snap.Ints(c, &r.incarnation, &r.seq, &r.pos); c.Reading() {
			r.id = t.store.runs.Add(1)
		}
	})
	snap.Slice(c, &t.arrivals, func(a *arrival) {
		snap.Ints(c, &a.pos)
		snap.Ints(c, &a.at)
	})
	snap.Slice(c, &t.epsilons, func(e *epsilonFrom) {
		snap.Ints(c, &e.pos)
		snap.Ints(c, &e.epsilon)
	})
	snap.Slice(c, &t.held, func(h *heldFrame) {
		snap.Ints(c, &h.from, &h.lastSeq)
		snap.Ints(c, &h.shift)
	})
	snap.Slice(c, &t.leaps, func(l *leap) {
		snap.Ints(c, &l.pos)
		snap.Ints(c, &l.from, &l.to)
	})
	snap.Slice(c, &t.marks, func(m *mark) {
		snap.Ints(c, &m.from, &m.to)
		snap.Ints(c, &m.label)
		c.Bools(&m.bad, &m.flat)
		snap.Optional(c, &m.then, func(then *Clock) { then.visit(c, &Clock{}, 0) })
	})
}
