package track

import (
	"github.com/skewmon/skewmon/internal/event"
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
	// latestLabel is the newest label, and high the greatest reading since the
	// clock last jumped.
	latestLabel, high int64
	hlc               event.HLC
	reports           bool
	offset            event.Range
	shift             int64
	// anchor is the last clock that was known well.
	anchor Clock
	// latest is the latest that any event so far can have happened, on ref.
	latest int64
	ref    uint64
}

// label works out the clocks, labels and flags of c's events from index from
// on. It is live the first time that it sees them.
func (w *writer) label(c *Chunk, from int, f *event.Frame, live bool) {
	t, notes := c.track, w.notes
	epsilon := t.epsilonAt(c.base + uint64(from))
	var clock *Clock
	for i := from; i < len(c.Points); i++ {
		p := &c.Points[i]
		changed := i == from
		if len(notes) > 0 && notes[0].index == i {
			changed = w.readNote(p, &notes[0], epsilon) || changed
			notes = notes[1:]
		}
		if changed {
			clock = w.appendClock(c, p, &f.Measured, epsilon)
			jumped := w.moveAnchor(clock, epsilon)
			if jumped {
				p.Flags |= Stepped
			}
			if live && i == from {
				t.confirm(clock, jumped, f, epsilon)
			}
		}
		p.clock = uint16(len(c.clocks) - 1)
		w.latest = max(w.latest, p.Time-clock.bounds[0].Lo)
		raw := min(p.Time-clock.Shift, event.MaxTime)
		if p.Flags == Opens && !w.restart && !w.behind && p.Time >= w.high && uint64(raw-w.latestLabel) <= uint64(rewindStep) {
			// The usual event, with nothing to doubt.
			p.Label, p.open = raw, uint16(i)
			w.latestLabel, w.high, w.open, w.known, w.torn = raw, p.Time, p.open, true, false
			continue
		}
		w.placeInTime(At{c, i}, raw, epsilon, live)
		w.placeInInterval(p, i)
		if p.Flags&Early != 0 {
			p.Flags &^= Early
			At{c, i}.EarlyStamps(epsilon, func(*Track, event.Stamp) { p.Flags |= Early })
		}
		if p.Flags&odd != 0 {
			c.plain = i + 1
		}
	}
}

// readNote applies a reported step or offset, and says if the clock changed.
func (w *writer) readNote(p *Point, n *note, epsilon int64) bool {
	if n.step > epsilon || n.step < -epsilon {
		p.Flags |= Stepped
	}
	if !n.hasOffset || w.reports && w.offset == n.offset {
		return false
	}
	w.reports, w.offset = true, n.offset
	return true
}

// appendClock starts a run of events, from p on, that share a clock.
func (w *writer) appendClock(c *Chunk, p *Point, m *event.Measurement, epsilon int64) *Clock {
	c.clocks = append(c.clocks, Clock{measured: uint8(m.N), n: uint8(m.N)})
	clock := &c.clocks[len(c.clocks)-1]
	copy(clock.bounds[:], m.Bounds[:m.N])
	if w.reports {
		clock.bounds[clock.n] = event.Bound{Ref: trueTime, Range: w.offset}
		clock.n++
	}
	clock.Spread = clock.bounds[0].Range
	if m.N > 0 {
		const limit = event.MaxTime / 2
		clock.Spread.Lo = min(max(clock.Spread.Lo-m.Wall, -limit), limit)
		clock.Spread.Hi = min(max(clock.Spread.Hi-m.Wall, -limit), limit)
	}
	if clock.Shift = clock.Spread.Mid(); clock.coarse(epsilon) {
		// The middle of a lopsided range says more about the network than the
		// clock, so move no further than the range demands.
		clock.Shift = min(max(w.shift, clock.Spread.Lo), clock.Spread.Hi)
	}
	w.shift = clock.Shift

	ref := clock.bounds[0].Ref
	if clock.n == 0 {
		ref = ^uint64(0)
	}
	if ref != w.ref || !w.begun {
		// Earlier events have no bounds on this reference, so nothing can be said
		// of them until they are more than epsilon away.
		w.ref, w.latest = ref, p.Time-clock.bounds[0].Lo+3*epsilon
	}
	clock.earlier = w.latest
	return clock
}

// moveAnchor reports whether bounds show that the clock jumped.
func (w *writer) moveAnchor(clock *Clock, epsilon int64) (jumped bool) {
	if clock.n > 0 && w.anchor.n > 0 {
		if a, b := clock.Spread, w.anchor.Spread; a.Lo-b.Hi > epsilon || b.Lo-a.Hi > epsilon {
			r, _ := between(clock, &w.anchor)
			jumped = r.Lo > epsilon || r.Hi < -epsilon
		}
	}
	if jumped || w.anchor.n == 0 || !clock.coarse(epsilon) {
		w.anchor = *clock
	}
	return jumped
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
	switch {
	case w.behind:
		if w.behind = back > 0; !w.behind {
			p.Flags |= Stepped
		}
	case back > epsilon && e.Clock().measured == 0 && t.rewinds(e.Pos(), back, raw, live):
		p.Flags |= Stepped
		w.latestLabel = min(raw, w.latestLabel)
	case back > epsilon:
		w.behind = true
	case -back > rewindStep && live:
		t.noteLeap(leap{e.Pos(), w.latestLabel, raw})
	}
	if w.behind {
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
