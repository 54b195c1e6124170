package track

import (
	"math"

	"github.com/skewmon/skewmon/internal/judge/bounds"
	"github.com/skewmon/skewmon/internal/judge/skew"
	"github.com/skewmon/skewmon/internal/model/event"
)

// A usual event only opens or continues a known interval, a little later than the last and on a clock in no doubt.
// Its label is its reading less the clock's shift, so it needs none of the steps of labelAny.

// steady reports whether the first event of a frame is no evidence about its clock, and no earlier doubt is left to weigh.
func (w *writer) steady(first *event.Record) bool {
	return w.Steady(first.Time) && w.bounded && !w.lost && !w.blameless && first.Facts&^(event.HasState|event.HasFull) == 0
}

// labelSteady labels at least the first event of a steady frame, e. It returns how many, and whether they were usual.
func (w *writer) labelSteady(e At, f *event.Frame, records []event.Record, live bool) (done int, usual bool) {
	t, p, first := e.Track(), e.Point(), &records[0]
	epsilon, until := t.epsilonAt(e.Pos())
	p.take(first)
	p.Flags = Flags(first.Facts&event.HasState) * Opens
	clock := w.changeClock(e, f, true, epsilon, live)
	if p.Flags&Stepped == 0 && clock.Measured() && !clock.Astray && len(t.lifts) == 0 {
		done = w.labelUsual(e.Chunk, e.Index, records[:min(uint64(len(records)), until-e.Pos())], clock, math.MaxInt64, epsilon)
	}
	if done > 0 {
		return done, true
	}
	w.labelAny(e, first.Facts, f.Measured.Arrived, epsilon, live)
	return 1, false
}

// labelUsual makes points of the records, from index i on, for as long as they are usual and their labels
// do not pass ceiling. It returns how many it made.
func (w *writer) labelUsual(c *Chunk, i int, records []event.Record, clock *skew.Clock, ceiling, epsilon int64) int {
	if len(records) == 0 || records[0].Time < w.High || c.track.store.longWay {
		return 0
	}
	run := usualRun{
		shift: clock.Shift, from: w.LatestLabel + clock.Shift, to: min(ceiling, event.MaxTime) + clock.Shift,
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
	w.LatestLabel, w.High = last.Label, last.Time
	w.NoteLabelled(last.Time, clock)
	w.open, w.known, w.torn, w.frameDrag = last.open, true, false, max(w.frameDrag, drag)
	bounds.Widen(&c.Outline.Labels, c.Points[i].Label, last.Label)
	if len(c.table.Fulls) > 0 {
		c.flagReceipts(i, records[:n], epsilon)
	}
	return n
}

// flagReceipts is flagMessages for a run of usual events, from index i on. Beside a hub that is held up, most have a full stamp.
func (c *Chunk) flagReceipts(i int, records []event.Record, epsilon int64) {
	for n := range records {
		if e := (At{c, i + n}); records[n].Facts&event.HasFull != 0 {
			e.flagMessages(epsilon)
			if e.Odd() {
				c.plain = e.Index + 1
			}
		}
	}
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
		time, facts := rec.Time, rec.Facts&^event.HasFull
		if facts|r.optional != event.HasState || time > r.to || uint64(time-from) > uint64(skew.RewindStep) {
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
