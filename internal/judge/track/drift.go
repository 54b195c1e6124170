package track

import (
	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/model/event"
)

// drift follows label time while measurements are too coarse to replace what finer ones have shown of a clock.
//
// A measurement's Wall changes if the nodes' clocks drift, which moves every clock against label time. It also
// changes if the reference drifts, which moves none. Only the first takes both ends of the range along.
type drift struct {
	// from is the narrowest such range, if begun, and wall its Wall. Both move with what has been followed.
	from  event.Range
	wall  int64
	begun bool
	// unlike counts the ranges in a row that were not as good, or lay elsewhere.
	unlike int64
	creep  creep
	// seq begins a frame that awaits a fresh measurement, and pending is how low its range reached.
	// late is that of the last frame that had one, if fresh.
	seq           uint64
	pending, late int64
	fresh         bool
}

// follow takes in a measurement on the same reference, and returns how far the clock has moved against label time.
func (d *drift) follow(r event.Range, wall, epsilon int64) (by int64) {
	if d.begun {
		by = upTo(d.wall-wall, shift(d.from, r))
	}
	d.from, d.wall = moved(d.from, by), d.wall-by
	if d.unlike++; asGood(r.Width(), d.from.Width(), epsilon) && abs(shift(d.from, r)) <= epsilon/4 {
		d.unlike = 0
	}
	if !d.begun || d.unlike > slowerRounds {
		d.from, d.wall, d.begun, d.unlike = r, wall, true, 0
	} else if r.Width() < d.from.Width() {
		d.from, d.wall = r, wall
	}
	return by
}

// upTo returns as much of a move as another makes too.
func upTo(move, other int64) int64 { return min(max(move, min(other, 0)), max(other, 0)) }

// shift returns how far both ends of a range have risen, or fallen.
func shift(from, to event.Range) int64 { return upTo(to.Lo-from.Lo, to.Hi-from.Hi) }

func (d *drift) visit(c *serial.Codec, like event.Range, wall, time int64) {
	visitRange(c, &d.from, like)
	serial.Near(c, &d.wall, wall)
	serial.Ints(c, &d.unlike)
	d.creep.visit(c, d.from, time)
	serial.Ints(c, &d.seq)
	serial.Near(c, &d.pending, d.from.Lo)
	serial.Near(c, &d.late, d.from.Lo)
	c.Bools(&d.fresh)
}

// followDrift moves what is known of the clock with label time, before a measurement r that will not replace it.
func (w *writer) followDrift(m *event.Measurement, r event.Range, reading, epsilon int64) {
	steady := w.knows && !w.restart && w.ref == m.Bounds[0].Ref && abs(m.Wall-w.wall) <= epsilon/4
	if !steady || m.Carried() || r.Width() <= max(epsilon/2, w.where.Width()) {
		w.drift = drift{}
		return
	}
	w.where = moved(w.where, w.drift.follow(r, m.Wall, epsilon))
	w.where = moved(w.where, w.drift.creep.follow(r, w.where.Mid(), reading, epsilon))
}

// noteFrame takes in the frame of the last measurement, r.
func (d *drift) noteFrame(f *event.Frame, r event.Range) {
	if d.begun && f.Measured.Acked >= d.seq {
		d.late, d.fresh = d.pending, d.seq != 0
		d.seq, d.pending = f.Seq, r.Lo
	}
}

// delays reports whether the path has slowed so much that it explains how low a range reaches.
// The first coarse frames may be a freeze, but one that was measured afresh would have shown that.
func (d *drift) delays(r event.Range, epsilon int64) bool {
	return d.fresh && r.Lo >= min(d.from.Lo, d.late)-epsilon
}
