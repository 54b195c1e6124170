package track

import (
	"slices"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/model/admission"
	"github.com/skewmon/skewmon/internal/model/event"
)

// Events that have expired may be sent again, and cannot be compared with what was saved. A
// track keeps enough to tell such a resend from another run that uses the same numbers.

// mostSpent bounds the expired runs that a track remembers.
const mostSpent = 64

func (t *Track) spend(r run) {
	t.spent = append(t.spent[max(len(t.spent)+1-mostSpent, 0):], r)
}

func (r *run) visit(c *serial.Codec) {
	serial.Ints(c, &r.incarnation, &r.seq, &r.pos)
	serial.Ints(c, &r.opening)
}

// recall finds the run of a saved event, be it spent or not.
func (t *Track) recall(incarnation, seq uint64) (_ *run, pos uint64) {
	r, end := t.locate(incarnation, seq)
	if i := slices.IndexFunc(t.spent, func(r run) bool { return r.incarnation == incarnation }); r == nil && i >= 0 {
		if r, end = &t.spent[i], t.runs[0].pos; i+1 < len(t.spent) {
			end = t.spent[i+1].pos
		}
	}
	if r == nil || seq-r.seq >= end-r.pos {
		return nil, 0
	}
	return r, r.pos + seq - r.seq
}

// WasSaved is Position, also for an event whose whole incarnation has expired.
func (t *Track) WasSaved(incarnation, seq uint64) (pos uint64, ok bool) {
	r, pos := t.recall(incarnation, seq)
	return pos, r != nil
}

// Opens reports whether an event is the first that its incarnation saved, though that may have expired.
// That is known only for one that has its number.
func (t *Track) Opens(ev *event.Event) (same, known bool) {
	r, _ := t.recall(ev.Incarnation, ev.Seq)
	known = r != nil && ev.Seq == 1 && r.opening != 0
	return known && r.opening == admission.Fingerprint(ev), known
}

// notePeak is given the events that follow last.
func (t *Track) notePeak(last At, points []Point) {
	before := points[0].Time
	if last.OK() {
		before = last.Point().Time
	}
	for i := range points {
		if points[i].Time < before {
			t.peak = max(t.peak, before)
		}
		before = points[i].Time
	}
}
