package column

import (
	"slices"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/model/event"
)

// Resumed returns the label of the first event of the newest incarnation. It is for the time right after the frame that had it.
func (t *Track) Resumed() int64 { return t.page.Runs[0].First }

// Midway reports whether a track's first event is one before which the process may have had a state.
func (r *Reader) Midway(t *Track) bool {
	first := t.slots[0]
	if first.Seq > 1 {
		return true
	}
	records := first.load(r).Records
	return len(records) == 0 || records[0].Facts&event.HasGap != 0
}

// Unfinished reports whether a sealed track has no state after a spell, though the process did not say that it ended there.
func (r *Reader) Unfinished(t *Track, spell int64) bool {
	if spell+1 != t.page.Spell+int64(len(t.page.opens))-1 {
		return false
	}
	for _, s := range slices.Backward(t.slots) {
		if s.count > 0 {
			records := s.load(r).Records
			return records[len(records)-1].Facts&(event.IsLast|event.HasGap) != event.IsLast
		}
	}
	return true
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
func (*Reader) Keeps(t *Track, spell int64) bool { return spell >= t.spells[0] }
