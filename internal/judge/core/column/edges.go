package column

import (
	"slices"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/model/event"
)

// Resumed returns the label from which the newest page tells of the process. It is for the time right after a frame that ended an absence.
func (t *Track) Resumed() int64 {
	if t.page.head.Resumes {
		return t.page.Label
	}
	return t.page.Runs[0].First
}

// Unbegun reports whether a spell is the first state of an incarnation that may have had it before its first
// event here, and began no earlier than a label.
func (r *Reader) Unbegun(t *Track, spell, since int64) bool {
	if !r.Keeps(t, spell) {
		return false
	}
	p, i := r.pageOfSpell(t, spell)
	var opening Point
	p.point(p.opens[i].row(), &opening)
	slots := opening.Stream.slots
	if p.Starts[i] < since || len(slots) == 0 || !slots[0].Cut {
		return false
	}
	// Between the spell that the first page takes over and its first state lies one gap.
	first, firstState := slots[0], slots[0].Spell+2
	if first.Gap {
		firstState--
	}
	if spell != firstState {
		return false
	}
	return first.Seq > 1 || first.holding(r, 1).load(r).Records[0].Facts&event.HasGap != 0
}

// Unfinished reports whether a spell is the last state of an incarnation that does not say that it ended in a known state.
// Unless the incarnation says that it ended, it must be the newest. The track must be sealed.
func (r *Reader) Unfinished(t *Track, spell int64) bool {
	var v Interval
	r.Interval(t, spell, &v)
	slots := v.Open.Stream.slots
	if len(slots) == 0 {
		return false
	}
	p := slots[len(slots)-1].holding(r, v.Open.Stream.Saved).load(r)
	newest := p.Spell + int64(len(p.opens)) - 1
	if newest > spell+1 || newest == spell+1 && !p.inGap() {
		return false
	}
	last := p.Records[len(p.Records)-1].Facts
	if last&event.IsLast == 0 {
		return v.Open.Stream == t.stream
	}
	return last&event.HasGap != 0
}

// State returns that of a track's spell, unless it is a gap.
func (r *Reader) State(t *Track, spell int64) (s event.State, known bool) {
	p, i := r.pageOfSpell(t, spell)
	if p.opens[i].gap() {
		return s, false
	}
	return p.state(i), true
}

// VisitPoint saves or restores a point that has its own copy of its clock.
func (r *Reader) VisitPoint(c *serial.Codec, p *Point) { r.visitPoint(c, p) }

// Keeps reports whether a track's spell can still be read.
func (*Reader) Keeps(t *Track, spell int64) bool {
	return spell >= t.page.Spell || spell >= t.spells[0]
}

// Reached returns the label of the newest event, which a seal leaves below the watermark. The track must have begun.
func (t *Track) Reached() int64 { return t.page.reached() }

// AmendedSince reports whether a contest or a misdated event has put any of its time after a label in doubt.
func (t *Track) AmendedSince(label int64) bool {
	after := func(r event.Range) bool { return r.Hi >= label }
	return slices.ContainsFunc(t.contested, after) || slices.ContainsFunc(t.misdated, after)
}
