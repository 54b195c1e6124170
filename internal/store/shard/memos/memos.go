// Package memos reads the memo with which a chunk of history begins, whichever release wrote it.
//
// Today's is the head of one of the judge's pages. Those of the first five releases stay on disk until their chunks expire.
// Each is turned into a head: the label before the chunk, the state in force, and a follower that has the clock's doubt as signs.
package memos

import (
	"cmp"

	"github.com/skewmon/skewmon/internal/judge/core/clock"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/model/event"
)

// LabelBefore returns the label of the event before a memo's chunk, if there was one.
func LabelBefore(memo []byte) (label int64, ok bool) {
	if !column.IsMemo(memo) {
		m, err := readReleased(memo)
		return m.label, err == nil && m.begun
	}
	h, err := column.ReadHead(memo)
	if err != nil {
		return 0, false
	}
	return h.Reached(), h.Reached() > column.Dawn
}

// Current returns a memo in today's form, given the first frame of its chunk. One that is in that form is returned as it is.
// An earlier release's lacks epsilon, and the doubt that other processes' events have cast on its clock, which may be nil.
func Current(memo []byte, first *event.Frame, epsilon int64, cast *event.Doubt) ([]byte, error) {
	if column.IsMemo(memo) {
		return memo, nil
	}
	m, err := readReleased(memo)
	if err != nil {
		return nil, err
	}
	h := m.head(first, epsilon, cast)
	// The sixth release has dated these frames, or would have.
	h.Follower.Lapses = true
	return h.Memo(), nil
}

func (m *released) head(first *event.Frame, epsilon int64, cast *event.Doubt) *column.Head {
	stream := &column.Stream{Stream: first.Stream}
	h := &column.Head{Stream: stream, Seq: first.Seq, Label: column.Dawn, Gap: true, Epsilon: epsilon}
	if m.begun {
		h.Label = m.label
	}
	h.Start = h.Label
	if first.Seq == 1 {
		// The earlier judge carried a doubt over a restart, which now ends it.
		h.Cut, h.Follower = true, clock.Seeded(cast)
		return h
	}
	h.Follower = m.follower(epsilon, cast)
	if !m.begun {
		return h
	}
	// The last event's bounds are lost, so it can prove nothing.
	shift := m.high - m.label
	last := &clock.Clock{Shift: shift, Span: event.Range{Lo: shift, Hi: shift}, Estimate: shift, Place: h.Follower.Place, Drag: h.Follower.Drag}
	h.Last = column.Point{Stream: stream, Seq: first.Seq - 1, Time: m.high, HLC: m.hlc, Clock: last}
	if o := &m.opener; m.known {
		h.Gap, h.Start, h.State, h.Peak = false, min(o.label, h.Label), o.state, m.high
		h.Opener = column.Point{Stream: stream, Seq: o.seq, Time: o.time, HLC: o.hlc, Clock: o.current(h.Follower.Drag)}
	}
	return h
}

// follower has each piece of evidence against the clock as a sign, so that one which was in doubt does not start trusted.
func (m *released) follower(epsilon int64, cast *event.Doubt) clock.Follower {
	d := *cmp.Or(cast, &event.Doubt{})
	beyond := func(v int64) bool { return v > epsilon || v < -epsilon }
	switch {
	case beyond(m.stepped):
		d.Stepped = m.stepped
	case m.astray:
		d.Stepped = cmp.Or(d.Stepped, -2*epsilon)
	}
	if m.where.Lo > epsilon/2 || m.where.Hi < -epsilon/2 {
		d.OutLo, d.OutHi = m.where.Lo, m.where.Hi
	}
	if beyond(m.ahead) {
		d.Ahead = max(d.Ahead, m.ahead)
	}
	if m.disputed || m.opener.flags&beliedFlag != 0 {
		d.Dragged = max(d.Dragged, 2*epsilon)
	}
	d.Gained = cmp.Or(d.Gained, m.gained)
	f := clock.Seeded(&d)
	f.High, f.HLC, f.Shift = m.high, m.hlc.L, m.shift
	if m.reports {
		f.Claims, f.OffsetLo, f.OffsetHi, f.Base = true, m.offset.Lo, m.offset.Hi, min(max(m.shift, m.offset.Lo), m.offset.Hi)
		f.Unexplained = m.unexplained(&d)
	}
	return f
}

// unexplained is how far other evidence puts the clock from its offset, or 0 if that is credible.
func (m *released) unexplained(d *event.Doubt) int64 {
	switch {
	case m.refuted:
		return m.refutedBy.Mid() - m.offset.Mid()
	case d.Ahead > max(m.offset.Hi, 0):
		return d.Ahead - m.offset.Mid()
	}
	return cmp.Or(m.unowned, d.Stepped)
}

// current returns the clock of the event, with the bounds that it had.
func (o *opener) current(drag int64) *clock.Clock {
	old, shift := &o.clock, o.clock.shift
	c := &clock.Clock{Shift: shift, Span: event.Range{Lo: shift, Hi: shift}, Estimate: shift, Place: shift, Drag: drag}
	c.N = int32(copy(c.Bounds[:], old.bounds[:old.measured]))
	if old.n > old.measured {
		c.Traits, c.Offset = clock.Claims, old.bounds[old.measured].Range
		if !old.denied && !old.astray && o.flags&beliedFlag == 0 {
			c.Traits, c.Span = clock.Claims|clock.Credible, c.Offset
		}
	}
	if old.measured > 0 || old.carried {
		c.Traits, c.Span = c.Traits|clock.Measured, old.spread
	}
	if old.carried {
		c.Traits |= clock.Carried
	}
	if o.flags&badFlag != 0 || old.astray && old.measured == 0 {
		c.Traits |= clock.Adrift
	}
	return c
}
