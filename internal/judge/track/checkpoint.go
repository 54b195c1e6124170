package track

import (
	"errors"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/base/workerpool"
	"github.com/skewmon/skewmon/internal/judge/skew"
	"github.com/skewmon/skewmon/internal/model/event"
)

// Visit saves the store, or restores it into an empty one. Events are not
// included: they are read from History when they are needed.
func (s *Store) Visit(c *serial.Codec, workers *workerpool.Pool) {
	serial.Ints(c, &s.now)
	serial.Slice(c, &s.epsilons, func(e *epsilonSince) { serial.Ints(c, &e.label, &e.epsilon) })
	s.replies.visit(c)
	if len(s.epsilons) == 0 {
		c.Fail(errors.New("epsilon is missing"))
	}
	c.Bools(&s.finished)
	if c.Since(21) {
		s.deadlines.visit(c)
	}
	if c.Since(22) {
		serial.Ints(c, &s.unsureTo)
		s.leastClaims.visit(c)
		serial.Slice(c, &s.slews, func(r *event.Range) { serial.Ints(c, &r.Lo, &r.Hi) })
	}
	if n := c.Len(len(s.Tracks)); c.Reading() {
		s.Tracks = make([]*Track, n)
		for i := range s.Tracks {
			s.Tracks[i] = &Track{store: s}
		}
	}
	serial.Parts(c, workers, len(s.Tracks), func(c *serial.Codec, from, to int) {
		eachTrack(s.Tracks[from:to], func(t *Track) { t.visit(c) })
	})
	if c.Reading() {
		s.lately = s.now
		for i, t := range s.Tracks {
			t.Index, t.hash, s.byName[t.Name] = i, hashName(t.Name), t
			if n := len(t.drags); n > 0 {
				t.newestDrag = t.drags[n-1]
			}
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
	c.Bools(&t.sealed, &t.silenced, &t.recut)
	serial.Ints(c, &t.floor, &t.ready, &t.count, &t.quiet)
	serial.Ints(c, &t.heard)
	t.stride.visit(c)
	if c.Since(21) {
		t.lags.visit(c)
		serial.Ints(c, &t.lastSilence)
	}
	serial.Slice(c, &t.runs, func(r *run) {
		if r.visit(c); c.Reading() {
			r.id = t.store.runs.Add(1)
		}
	})
	serial.Slice(c, &t.spent, func(r *run) { r.visit(c) })
	serial.Ints(c, &t.peak)
	serial.Ints(c, &t.asked, &t.risesFrom)
	if c.Since(21) {
		serial.Records(c, &t.arrivals, 2, func(r serial.Record, a *arrival) {
			serial.Word(r, 0, &a.pos)
			serial.Word(r, 1, &a.at)
		})
	} else {
		serial.Slice(c, &t.arrivals, func(a *arrival) {
			serial.Ints(c, &a.pos)
			serial.Ints(c, &a.at)
		})
	}
	serial.Slice(c, &t.epsilons, func(e *epsilonFrom) {
		serial.Ints(c, &e.pos)
		serial.Ints(c, &e.epsilon)
	})
	serial.Slice(c, &t.held, func(h *heldFrame) {
		serial.Ints(c, &h.from, &h.lastSeq)
		serial.Ints(c, &h.shift)
		serial.Ints(c, &h.frozen)
		if c.Since(21) {
			c.Bools(&h.late)
		}
		if c.Since(22) {
			c.Bools(&h.blind)
		} else {
			h.blind = !h.late
		}
	})
	if c.Since(22) {
		serial.Slice(c, &t.unsure, func(u *Unsure) { u.visit(c) })
	}
	serial.Ints(c, &t.delayed)
	if !c.Since(21) {
		// The third release noted where the cluster's time had gone back.
		serial.Ints(c, new(int64), new(int64), new(int64))
		serial.Ints(c, new(uint64))
		serial.Ints(c, new(int64))
	}
	serial.Slice(c, &t.lifts, func(l *lift) { l.visit(c) })
	serial.Slice(c, &t.leaps, func(l *leap) {
		serial.Ints(c, &l.pos)
		serial.Ints(c, &l.from, &l.to)
	})
	serial.Slice(c, &t.marks, func(m *mark) {
		serial.Ints(c, &m.from, &m.to)
		serial.Ints(c, &m.label)
		c.Bools(&m.bad, &m.flat, &m.belied, &m.undoes, &m.caps, &m.unconfirmed)
		serial.Optional(c, &m.then, func(then *skew.Clock) { then.Visit(c, &skew.Clock{}, 0) })
	})
	serial.Ints(c, &t.calm, &t.checked, &t.takeover.from)
	if serial.Ints(c, &t.takeover.left); c.Since(22) {
		serial.Slice(c, &t.takeover.ousts, func(a *arrival) {
			serial.Ints(c, &a.pos)
			serial.Ints(c, &a.at)
		})
	}
	serial.Ints(c, &t.leastHi)
	c.Bools(&t.hasReported)
	t.visitChains(c)
	serial.Slice(c, &t.renewed, func(r *renewed) { r.visit(c) })
	serial.Slice(c, &t.outruns, func(o *outrun) { o.visit(c) })
	if c.Since(21) {
		serial.Slice(c, &t.sightings, func(s *Sighting) { s.visit(c) })
	}
	serial.Slice(c, &t.steps, func(s *step) { s.visit(c) })
	serial.Slice(c, &t.latent, func(d *Dispute) { d.Visit(c) })
	serial.Slice(c, &t.disputeHistories, func(f *disputeHistory) { f.visit(c) })
	serial.Slice(c, &t.unchecked, func(u *unchecked) {
		c.String(&u.sender)
		u.visit(c)
		if serial.Ints(c, &u.pos); c.Reading() {
			t.store.listAwaited(u.sender, t)
		}
	})
}
