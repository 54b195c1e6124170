package track

import (
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/judge/bounds"
	"github.com/skewmon/skewmon/internal/judge/skew"
	"github.com/skewmon/skewmon/internal/model/event"
)

// epsilonSince is the epsilon of the time from a label on.
type epsilonSince struct{ label, epsilon int64 }

// epsilonFrom is the epsilon under which a process's events from a position on were read.
type epsilonFrom struct {
	pos     uint64
	epsilon int64
}

// SetEpsilon declares the skew from a label on, and withdraws what was declared for later.
func (s *Store) SetEpsilon(epsilon, from int64) {
	before := slices.Clone(s.epsilons)
	s.epsilons = slices.DeleteFunc(s.epsilons, func(e epsilonSince) bool { return e.label >= from })
	if n := len(s.epsilons); n == 0 || s.epsilons[n-1].epsilon != epsilon {
		s.epsilons = append(s.epsilons, epsilonSince{from, epsilon})
	}
	if slices.Equal(before, s.epsilons) {
		return
	}
	s.readAgain(epsilon, from)
}

func (s *Store) epsilonAt(label int64) int64 {
	i := len(s.epsilons) - 1
	for i > 0 && s.epsilons[i].label > label {
		i--
	}
	return s.epsilons[i].epsilon
}

func (t *Track) readUnder(epsilon int64, pos uint64) {
	if n := len(t.epsilons); n == 0 || t.epsilons[n-1].epsilon != epsilon {
		t.epsilons = append(t.epsilons, epsilonFrom{pos, epsilon})
	}
}

// chooseEpsilons gives each new event the epsilon of its own time. Labels depend on
// epsilon, so it goes by an estimate, which a step does not move.
func (w *writer) chooseEpsilons(t *Track, m *event.Measurement, batch *event.Batch) {
	s, label, shift, notes := t.store, int64(math.MinInt64), w.Shift(), batch.Notes
	if w.Begun {
		label = w.LatestLabel
	}
	if final := s.epsilons[len(s.epsilons)-1]; label >= final.label {
		t.readUnder(final.epsilon, t.count)
		return
	}
	offset, latest := event.Range{Lo: -event.MaxTime / 2, Hi: event.MaxTime / 2}, w.Ceiling(m.Arrived, 0)
	if m.N > 0 {
		offset = skew.SpreadOf(m)
	}
	for i := range batch.Records {
		rec := &batch.Records[i]
		if rec.Facts&event.HasNote != 0 {
			if shift = bounds.Clamp(shift + notes[0].Step); notes[0].HasOffset && m.N == 0 {
				offset = notes[0].Offset
			}
			notes = notes[1:]
		}
		shift = min(max(shift, offset.Lo), offset.Hi)
		if estimate := rec.Time - shift; estimate <= latest {
			label = max(label, estimate)
		}
		t.readUnder(s.epsilonAt(label), t.count+uint64(i))
	}
}

// epsilonAt returns the epsilon of the event at pos, and the position at which it changes.
func (t *Track) epsilonAt(pos uint64) (epsilon int64, until uint64) {
	i := len(t.epsilons) - 1
	for until = math.MaxUint64; i > 0 && t.epsilons[i].pos > pos; i-- {
		until = t.epsilons[i].pos
	}
	return t.epsilons[i].epsilon, until
}

// Epsilon returns the epsilon of the event's time.
func (e At) Epsilon() int64 {
	epsilon, _ := e.Track().epsilonAt(e.Pos())
	return epsilon
}
