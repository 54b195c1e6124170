package skew

import (
	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/bounds"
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
	// calm counts those in a row that were about as narrow, and crept is how far they have moved with no change of Wall.
	calm, crept int64
	// seq begins a frame that awaits a fresh measurement, and pending is how low its range reached.
	// late is that of the last frame that had one, if fresh.
	seq           uint64
	pending, late int64
	fresh         bool
}

// follow takes in a measurement on the same reference, and returns how far the clock has moved against label time.
func (d *drift) follow(r event.Range, wall int64, fresh bool, epsilon int64) (by int64) {
	switch gained := d.wall - wall; {
	case !d.begun:
	case gained > 0:
		by = min(gained, max(bounds.Fall(r, d.from), 0))
	default:
		by = -min(-gained, max(bounds.Fall(d.from, r), 0))
	}
	d.from, d.wall = bounds.Moved(d.from, by), d.wall-by
	if fresh {
		by += d.creep(r, epsilon)
	}
	if d.unlike++; bounds.AsGood(r.Width(), d.from.Width(), epsilon) && bounds.Abs(d.shift(r)) <= epsilon/4 {
		d.unlike = 0
	}
	if !d.begun || d.unlike > slowerRounds {
		d.from, d.wall, d.begun, d.unlike, d.crept = r, wall, true, 0, 0
	} else if r.Width() < d.from.Width() {
		d.from, d.wall = r, wall
	}
	return by
}

// shift returns how far both ends of r lie above those of from, or below.
func (d *drift) shift(r event.Range) int64 {
	return max(bounds.Fall(r, d.from), 0) - max(bounds.Fall(d.from, r), 0)
}

// calmRounds ranges in a row that are about the narrowest rule out jitter.
const calmRounds = 4

// creep returns how far the clock has moved with no change of Wall, as when a node's wall and steady clocks drift together.
// A change of path moves the range at once, or changes its width. Drift moves it by many small parts, and keeps that.
func (d *drift) creep(r event.Range, epsilon int64) int64 {
	wider, part := r.Width()-d.from.Width(), d.shift(r)
	if wider < -epsilon/4 {
		d.crept = 0
	}
	if d.calm = min(d.calm+1, calmRounds); !d.begun || wider < -epsilon/4 || wider > epsilon/2 || bounds.Abs(part) > epsilon/4 {
		d.calm = 0
	}
	if d.calm < calmRounds {
		return 0
	}
	before := d.followed(epsilon)
	d.from, d.crept = bounds.Moved(d.from, part), d.crept+part
	return d.followed(epsilon) - before
}

// followed is crept, once that is more than jitter could add up to.
func (d *drift) followed(epsilon int64) int64 {
	if bounds.Abs(d.crept) <= epsilon/2 {
		return 0
	}
	return d.crept
}

func (d *drift) visit(c *serial.Codec, like event.Range, wall int64) {
	bounds.Visit(c, &d.from, like)
	serial.Near(c, &d.wall, wall)
	serial.Ints(c, &d.unlike, &d.calm, &d.crept)
	serial.Ints(c, &d.seq)
	serial.Near(c, &d.pending, d.from.Lo)
	serial.Near(c, &d.late, d.from.Lo)
	c.Bools(&d.fresh)
}

// followDrift moves what is known of the clock with label time, before a measurement r that will not replace it.
func (e *Estimator) followDrift(m *event.Measurement, r event.Range, epsilon int64) {
	steady := e.knows && !e.Restart && e.ref == m.Bounds[0].Ref && bounds.Abs(m.Wall-e.wall) <= epsilon/4
	if !steady || m.Carried() || r.Width() <= max(epsilon/2, e.where.Width()) {
		e.drift = drift{}
		return
	}
	// The ranges of an outage rest on one old reply, and slide at max_drift with no move of any clock.
	fresh := m.Acked >= e.drift.seq || !e.Revised
	e.where = bounds.Moved(e.where, e.drift.follow(r, m.Wall, fresh, epsilon))
	if d := &e.drift; d.followed(epsilon) == 0 {
		// What r itself demands must not be followed again.
		d.crept -= min(max(bounds.Shortfall(e.where, r), min(d.crept, 0)), max(d.crept, 0))
	}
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
