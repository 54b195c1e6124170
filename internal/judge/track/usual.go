package track

import (
	"cmp"
	"math"

	"github.com/skewmon/skewmon/internal/model/event"
)

// A usual event only opens or continues a known interval, a little later than the last and on a clock in no doubt.
// Its label is its reading less the clock's shift, so it needs none of the steps of labelAny.

// steady reports whether the first event of a frame is no evidence about its clock, and no earlier doubt is left to weigh.
func (w *writer) steady(first *event.Record) bool {
	return w.measured && w.begun && w.bounded && !w.restart && !w.behind && !w.lost && !w.blameless &&
		w.dipped|w.trough.Width() == 0 && first.Facts&^event.HasState == 0 && first.Time >= w.high
}

// labelSteady labels at least the first event of a steady frame, e. It returns how many, and whether they were usual.
func (w *writer) labelSteady(e At, f *event.Frame, records []event.Record, live bool) (done int, usual bool) {
	t, p, first := e.Track(), e.Point(), &records[0]
	epsilon, until := t.epsilonAt(e.Pos())
	p.take(first)
	p.Flags = Flags(first.Facts) * Opens
	clock := w.changeClock(e, f, true, epsilon, live)
	if p.Flags&Stepped == 0 && clock.Measured() && !clock.Astray && len(t.lifts) == 0 {
		done = w.labelUsual(e.Chunk, e.Index, records[:min(uint64(len(records)), until-e.Pos())], clock, math.MaxInt64)
	}
	if done > 0 {
		return done, true
	}
	w.labelAny(e, first.Facts, f.Measured.Arrived, epsilon, live)
	return 1, false
}

// labelUsual makes points of the records, from index i on, for as long as they are usual and their labels
// do not pass ceiling. It returns how many it made.
func (w *writer) labelUsual(c *Chunk, i int, records []event.Record, clock *Clock, ceiling int64) int {
	if len(records) == 0 || records[0].Time < w.high || c.track.store.longWay {
		return 0
	}
	run := usualRun{
		shift: clock.Shift, from: w.latestLabel + clock.Shift, to: min(ceiling, event.MaxTime) + clock.Shift,
		first: uint64(i), open: uint64(w.open), clock: uint64(len(c.clocks)-1) << 16,
	}
	// A heartbeat without bounds may show that a step is undone.
	if w.known && !w.torn && clock.Measured() {
		run.optional = event.HasState
	}
	n, drag := run.fill(c.Points[i:], records)
	if n == 0 {
		return 0
	}
	last := &c.Points[i+n-1]
	w.latestLabel, w.high, w.latest = last.Label, last.Time, max(w.latest, last.Time-clock.bounds[0].Lo)
	w.open, w.known, w.torn, w.frameDrag = last.open, true, false, max(w.frameDrag, drag)
	widen(&c.Outline.Labels, c.Points[i].Label, last.Label)
	return n
}

// usualRun is what a run of usual events shares.
type usualRun struct {
	// Their readings rise from one time up to another.
	shift, from, to int64
	// first is the index of the first, and open that of the interval in force before it.
	// clock is shifted to its place among a point's small fields.
	first, open, clock uint64
	// optional is HasState if an event may do without.
	optional event.Facts
}

// fill returns how many of the records were usual, and their greatest Drag.
func (r *usualRun) fill(points []Point, records []event.Record) (n int, drag int64) {
	points = points[:len(records)]
	from, open := r.from, r.open
	for n := range records {
		rec, p := &records[n], &points[n]
		time, facts := rec.Time, rec.Facts
		if facts|r.optional != event.HasState || time > r.to || uint64(time-from) > uint64(rewindStep) {
			return n, drag
		}
		if index := r.first + uint64(n); facts != 0 {
			open = index
		}
		from, drag = time, max(drag, rec.HLC.L-time)
		p.Time = time
		p.Label = time - r.shift
		p.HLC = rec.HLC
		// The compiler makes one store of these four.
		small := open | r.clock | uint64(rec.Shape)<<32 | uint64(Flags(facts)*Opens)<<48
		p.open = uint16(small)
		p.clock = uint16(small >> 16)
		p.shape = uint16(small >> 32)
		p.Flags = Flags(small >> 48)
	}
	return len(records), drag
}

// asUsual reports whether nothing speaks against the clock, and its measurement r is like the earlier ones.
func (w *writer) asUsual(m *event.Measurement, r event.Range, epsilon int64) bool {
	return w.knows && !w.inherited && !w.restart && !w.reports && !w.guessed && !w.refuted && !m.Slewing && !m.Carried() &&
		w.stepped|w.shows|w.besides|w.dipped == 0 && w.unshown == unshown{} && w.ref == m.Bounds[0].Ref &&
		abs(m.Wall-w.wall) < min(slewGrain/2, epsilon/4) && !out(w.where, epsilon) && !out(r, epsilon) &&
		asGood(r.Width(), w.usual, epsilon) && w.shift >= r.Lo-epsilon && r.Width() <= max(epsilon/2, w.where.Width())
}

// appendUsualClock is appendClock for a measurement that is asUsual, without the steps that then do nothing.
// A change to either must keep TestShortPathsChangeNothing true.
func (w *writer) appendUsualClock(c *Chunk, p *Point, m *event.Measurement, r event.Range, epsilon int64) *Clock {
	c.clocks = append(c.clocks, Clock{})
	clock := &c.clocks[len(c.clocks)-1]
	clock.measured = uint8(copy(clock.bounds[:], m.Bounds[:m.N]))
	clock.n, clock.Spread, clock.Shift = clock.measured, r, min(max(w.shift, r.Lo), r.Hi)
	w.wallAt, w.wall, w.refRead, w.drift = p.Time, m.Wall, cmp.Or(m.Arrived, p.Time)-m.Wall, drift{}
	w.slower, w.worse, w.usual = slower{}, 0, min(w.usual, r.Width())
	if r.Width() <= epsilon/2 {
		w.noteFinest(r, epsilon)
		w.noteFine(r.Mid(), p.Time)
		w.excursion.note(r, w.fineAt, w.slewed, epsilon)
		w.usual, clock.Shift = r.Width(), r.Mid()
	}
	w.settle(r, p.Time-r.Mid(), true, epsilon)
	w.arrivals.ahead.lower(r.Hi)
	w.where, w.shift, clock.earlier = r, clock.Shift, w.latest
	w.describe(clock, epsilon)
	w.noteLateness(p, m, epsilon)
	clock.estimate(m, epsilon)
	return clock
}
