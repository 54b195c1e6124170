package track

import (
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
)

// head is what the next event of a process is read against.
type head struct {
	// begun says that there was an earlier event, and restart that the next one
	// does not follow it directly. With inherit, it restates the carried state.
	begun, restart, inherit bool
	// known and torn describe the open interval, and open is its first event.
	known, torn bool
	open        uint16
	// behind says that the clock went back and has not yet made up the time.
	behind bool
	// stepped sums the clock's steps since it was last measured to be right, the last of
	// them at label steppedAt. suspect says that they leave it in doubt.
	stepped, steppedAt int64
	suspect            bool
	// bounded says that some earlier event had clock bounds.
	bounded bool
	// latestLabel is the newest label, and high the greatest reading since the
	// clock last jumped.
	latestLabel, high int64
	hlc               event.HLC
	reports           bool
	offset            event.Range
	shift             int64
	// anchor is the last clock that was known well, or else the best since the last jump.
	anchor Clock
	// coarseRounds counts the fresh measurements in a row that were coarse, up to slowRounds.
	// The last of them came with seq coarseFrom.
	coarseRounds, coarseFrom uint64
	// latest is the latest that any event so far can have happened, on ref.
	latest int64
	ref    uint64
}

// label appends the decoded frame's events to c, with their clocks, labels and
// flags. It is live the first time that it sees them.
func (w *writer) label(c *Chunk, f *event.Frame, batch *event.Batch, live bool) {
	t, from := c.track, len(c.Points)
	records, notes := batch.Records, batch.Notes
	epsilon := t.epsilonAt(c.base + uint64(from))
	c.Points = slices.Grow(c.Points, len(records))[:from+len(records)]
	var clock *Clock
	var doubtful bool
	for i := from; i < len(c.Points); i++ {
		rec, p := &records[i-from], &c.Points[i]
		p.take(rec)
		w.flag(c, i, rec.Facts)
		changed := i == from
		if rec.Facts&event.HasNote != 0 {
			changed = w.readNote(p, &notes[0], epsilon) || changed
			notes = notes[1:]
		}
		if changed {
			clock = w.appendClock(c, p, &f.Measured, epsilon)
			if w.moveAnchor(clock, epsilon) {
				p.Flags |= Stepped
			}
			if stepped := p.Flags&Stepped != 0; i == from {
				if doubtful = w.inDoubt(clock, stepped, f, epsilon); live {
					t.confirm(clock, stepped, doubtful, f, epsilon)
				}
			}
			if doubtful {
				w.recallAnchor(clock, epsilon)
			}
			c.Outline.addClock(clock, i == 0)
		}
		p.clock = uint16(len(c.clocks) - 1)
		w.placeInTime(At{c, i}, min(p.Time-clock.Shift, event.MaxTime), epsilon, live)
		w.placeInInterval(p, i)
		c.Outline.addPoint(p, clock)
		if rec.Facts&event.HasFull != 0 {
			At{c, i}.EarlyStamps(epsilon, func(*Track, event.Stamp) { p.Flags |= Early })
		}
		if p.Flags&odd != 0 {
			c.plain = i + 1
		}
		w.latest = max(w.latest, p.Time-clock.bounds[0].Lo)
		if !w.behind && !w.suspect {
			i = w.labelUsual(c, i, records[i+1-from:], clock)
		}
	}
}

// labelUsual labels the events after index i for as long as each only opens an
// interval a little later on the same clock. It returns the last index done.
func (w *writer) labelUsual(c *Chunk, i int, records []event.Record, clock *Clock) int {
	label, high, shift := w.latestLabel, w.high, clock.Shift
	points, index := c.Points[i+1:], c.Points[i].clock
	n := 0
	for ; n < len(records); n++ {
		rec, p := &records[n], &points[n]
		raw := min(rec.Time-shift, event.MaxTime)
		if rec.Facts != event.HasState || rec.Time < high || uint64(raw-label) > uint64(rewindStep) {
			break
		}
		label, high = raw, rec.Time
		p.take(rec)
		p.Label, p.open, p.clock, p.Flags = label, uint16(i+1+n), index, Opens
	}
	if n > 0 {
		w.latestLabel, w.high, w.latest = label, high, max(w.latest, high-clock.bounds[0].Lo)
		w.open, w.known, w.torn = uint16(i+n), true, false
		c.Outline.addPoint(&points[n-1], clock)
	}
	return i + n
}

// take copies a record field by field, which is much faster than building a Point.
func (p *Point) take(r *event.Record) {
	p.Time, p.HLC.L, p.HLC.C = r.Time, r.HLC.L, r.HLC.C
	p.shape = r.Shape
}

// flag gives event i the flags that it states itself.
func (w *writer) flag(c *Chunk, i int, facts event.Facts) {
	p := &c.Points[i]
	if p.Flags = 0; facts&event.HasGap != 0 {
		p.Flags = Break
	}
	if facts&event.HasState != 0 {
		p.Flags |= Opens
	} else if w.inherit && p.Flags == 0 {
		p.Flags, c.inherited = Opens, c.carry.seq
	}
}

// readNote applies a reported step or offset, and says if the clock changed.
func (w *writer) readNote(p *Point, n *event.Note, epsilon int64) bool {
	if n.Step > epsilon || n.Step < -epsilon {
		p.Flags |= Stepped
	}
	if n.Step != 0 {
		w.stepped, w.steppedAt, w.shift = w.stepped+n.Step, w.latestLabel, w.shift+n.Step
	}
	if n.HasOffset && (!w.reports || w.offset != n.Offset) {
		w.reports, w.offset = true, n.Offset
		return true
	}
	return false
}

func clampOffset(offset int64) int64 { return min(max(offset, -event.MaxTime/2), event.MaxTime/2) }

// appendClock starts a run of events, from p on, that share a clock.
func (w *writer) appendClock(c *Chunk, p *Point, m *event.Measurement, epsilon int64) *Clock {
	c.clocks = append(c.clocks, Clock{Carried: m.Carried()})
	clock := &c.clocks[len(c.clocks)-1]
	clock.measured = uint8(copy(clock.bounds[:], m.Proper()))
	clock.n = clock.measured
	if w.reports {
		clock.bounds[clock.n] = event.Bound{Ref: trueTime, Range: w.offset}
		clock.n++
	}
	clock.Spread = clock.bounds[0].Range
	if m.N > 0 {
		clock.Spread = event.Range{Lo: clampOffset(m.Bounds[0].Lo - m.Wall), Hi: clampOffset(m.Bounds[0].Hi - m.Wall)}
	}
	if clock.Shift = clock.Spread.Mid(); clock.Coarse(epsilon) {
		// The middle of a lopsided range says more about the network than the
		// clock, so move no further than the range demands.
		clock.Shift = min(max(w.shift, clock.Spread.Lo), clock.Spread.Hi)
	}
	w.shift = clock.Shift

	ref := clock.bounds[0].Ref
	if clock.n == 0 || clock.Carried {
		// Such loose bounds must not hold back the horizon of later events.
		ref = ^ref
	}
	if ref != w.ref || w.restart {
		// Earlier events have no bounds on this reference, so nothing can be said
		// of them until they are more than epsilon away.
		w.ref, w.latest = ref, p.Time-clock.bounds[0].Lo+3*epsilon
	}
	clock.earlier = w.latest
	return clock
}

// moveAnchor reports whether bounds show that the clock jumped.
func (w *writer) moveAnchor(clock *Clock, epsilon int64) (jumped bool) {
	if clock.Carried {
		// Nothing shows when the clock moved, so where it was before counts too.
		if w.anchor.n > 0 && abs(clock.Shift-w.anchor.Shift) > epsilon/10 {
			clock.then = new(w.anchor)
		}
		return false
	}
	if clock.n > 0 && w.anchor.n > 0 {
		if a, b := clock.Spread, w.anchor.Spread; a.Lo-b.Hi > epsilon || b.Lo-a.Hi > epsilon {
			r, _ := between(clock, &w.anchor)
			jumped = r.Lo > epsilon || r.Hi < -epsilon
		}
	}
	if jumped || w.anchor.n == 0 || !clock.Coarse(epsilon) || clock.Spread.Width() < w.anchor.Spread.Width() {
		w.anchor = *clock
	}
	return jumped
}

// recallAnchor keeps a clock that was far out from passing as good because a frame was held up.
// Of two clocks that are skewed, one is out by more than half of epsilon.
func (w *writer) recallAnchor(clock *Clock, epsilon int64) {
	was := w.anchor.Spread
	unmoved := was.Lo-epsilon/10 <= clock.Shift && clock.Shift <= was.Hi+epsilon/10
	if unmoved && abs(w.anchor.Shift) > epsilon/2 && was.Width() < clock.Spread.Width() {
		clock.then = new(w.anchor)
	}
}

// placeInTime gives an event its label, and notices a clock that went back.
func (w *writer) placeInTime(e At, raw, epsilon int64, live bool) {
	p, t := e.Point(), e.Track()
	if !w.begun {
		w.begun, w.latestLabel, w.high = true, raw, p.Time
	}
	if w.high-p.Time > epsilon {
		p.Flags |= Stepped
	}
	back := w.latestLabel - raw
	if e.Clock().Bounded() && !w.bounded {
		if w.bounded, w.behind = true, w.behind && back <= rewindStep; back > rewindStep && live {
			// The first bounds show that the process began on a fast clock.
			t.leaps = []leap{{from: raw, to: w.latestLabel}}
		}
	}
	switch {
	case w.behind:
		if w.behind = back > 0; !w.behind {
			p.Flags |= Stepped
		}
	case back > epsilon && t.rewinds(e.Pos(), back, raw, live):
		p.Flags |= Stepped
		w.latestLabel = min(raw, w.latestLabel)
	case back > epsilon:
		w.behind = true
	case -back > rewindStep && live:
		t.noteLeap(leap{e.Pos(), w.latestLabel, raw})
	}
	if w.watchSteps(e, epsilon); w.behind || w.suspect {
		p.Flags |= Bad
	}
	if p.Flags&Stepped != 0 || p.Time >= w.high {
		w.high = p.Time
	} else {
		p.Flags |= Dips
	}
	w.latestLabel = max(w.latestLabel, raw)
	p.Label = w.latestLabel
}

// stepMemory is how long a step stays suspect on a network too slow to measure it.
const stepMemory = int64(time.Minute)

// watchSteps keeps a clock that stepped in doubt while its bounds are too coarse
// to show whether the step made it right or wrong.
func (w *writer) watchSteps(e At, epsilon int64) {
	if w.stepped == 0 && !w.suspect {
		return
	}
	clock := e.Clock()
	was, coarse, far := w.suspect, clock.Coarse(epsilon), abs(w.stepped) > epsilon
	out := far && clock.Measured() && abs(clock.Shift) > epsilon
	if !coarse && !out || w.latestLabel-w.steppedAt > stepMemory {
		w.stepped, far = 0, false
	}
	clock.Astray = clock.Astray || far && !coarse
	if w.suspect = far && coarse; was && !w.suspect {
		e.Point().Flags |= Stepped
	}
}

// placeInInterval works out which interval is open after event i.
func (w *writer) placeInInterval(p *Point, i int) {
	if w.restart {
		p.Flags |= Break
		w.restart, w.inherit = false, false
	}
	switch {
	case p.Flags&Opens != 0:
		w.known, w.torn, w.open = true, false, uint16(i)
	case p.Flags&Break != 0:
		w.known = false
	case p.Flags&Stepped != 0:
		w.torn = true
	}
	if p.open = w.open; !w.known {
		p.Flags |= Unknown
	} else if w.torn {
		p.Flags |= Torn
	}
}
