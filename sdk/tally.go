package sdk

import (
	"math"
	"time"

	"github.com/skewmon/skewmon/internal/clock/refclock"
	"github.com/skewmon/skewmon/internal/model/event"
)

const (
	// glanceEvery is the most that an event may follow the newest glance.
	glanceEvery = int64(10 * time.Millisecond)
	// No time daemon begins a fast slew and turns it round within shortestSlew.
	shortestSlew = int64(250 * time.Millisecond)
	// Linux slews a clock by under one part in fastestSlew.
	fastestSlew = 8
	// glanceAfter is how soon a glance follows an event, if its frame stays open.
	glanceAfter = 50 * time.Millisecond
	// widestSlew is how far the clock may be slewed within a frame, whose bounds are that much wider.
	widestSlew = int64(500 * time.Microsecond)
)

// tally gathers the evidence of the open frame.
//
// Bounds rest on the steady clock, which is too dear to read for every event. So glances
// read it against the monotonic clock, and each event's offset lies between those of the
// two around it. That fails where a slew turns round, so during a fast one every event has a glance.
type tally struct {
	// evidence is for the monotonic clock, and epoch covers wall minus monotonic time.
	evidence refclock.Evidence
	epoch    event.Range
	// latest is the monotonic time of the newest event.
	latest int64
	// first and newest are the frame's glances.
	first, newest refclock.Glance
	// slewing says whether the glance decided showed a fast slew.
	decided refclock.Glance
	slewing bool
	// enclosed says that a glance has followed the newest event.
	enclosed bool
}

// needsGlance reports whether an event at this monotonic time must come with a glance.
func (t *tally) needsGlance(mono int64) bool { return t.slewing || mono-t.newest.Reading > glanceEvery }

func (t *tally) begin(floors *refclock.Floors, first refclock.Glance, acked uint64) {
	t.evidence, t.epoch = floors.Begin(first, acked), event.Range{Lo: math.MaxInt64, Hi: math.MinInt64}
	t.latest, t.first, t.newest = first.Reading, first, first
}

func (t *tally) glance(g refclock.Glance) {
	e, before := &t.evidence, t.newest
	e.Add(g)
	t.enclosed = true
	if g.After-before.Before > shortestSlew {
		// A whole slew may have come and gone, and the newest events may have seen its start.
		t.reachFromNewest()
	}
	// Glances that are close together cannot show that a slew has ended.
	if moved := !near(g.Reading-g.After, t.decided.Reading-t.decided.After); moved || g.After-t.decided.After >= int64(time.Millisecond) {
		t.slewing, t.decided = moved, g
	}
	t.newest = g
}

// enclose takes a glance that no event comes with. If it is late and finds the clock far away, the one before says more.
func (t *tally) enclose(g refclock.Glance) {
	if g.Reading-t.latest <= glanceEvery || !t.slewedFar(g) {
		t.glance(g)
		return
	}
	t.reachFromNewest()
	t.enclosed = true
}

// reachFromNewest covers the events since the newest glance, under the fastest slew either way.
func (t *tally) reachFromNewest() {
	g := t.newest
	slewed := max(t.latest-g.Reading, 0) / fastestSlew
	t.evidence.Add(refclock.Glance{Before: g.Before - slewed, Reading: g.Reading, After: g.After + slewed})
}

// slewedFar reports whether a glance shows that the clock has surely moved too far for this frame.
func (t *tally) slewedFar(g refclock.Glance) bool {
	elapsed := g.Reading - t.first.Reading
	return elapsed > g.After-t.first.Before+widestSlew || elapsed < g.Before-t.first.After-widestSlew
}

// lastedLong reports whether a frame has been open for a second, as in an outage. It has one date, and
// the cluster's time may slew meanwhile.
func (t *tally) lastedLong(g refclock.Glance) bool {
	return g.Reading-t.first.Reading > int64(time.Second)
}

// add covers an event.
func (t *tally) add(wall, mono int64) {
	t.epoch, t.latest = event.Range{Lo: min(t.epoch.Lo, wall-mono), Hi: max(t.epoch.Hi, wall-mono)}, mono
	t.enclosed = false
}

// end returns the evidence for the wall clock.
func (t *tally) end(last refclock.Glance) *refclock.Evidence {
	e := &t.evidence
	if !t.enclosed {
		t.enclose(last)
	}
	// What the clock has done since is no part of the frame.
	e.Span = max(e.Span, last.After-e.First)
	e.Epoch = event.Range{Lo: e.Epoch.Lo + t.epoch.Lo, Hi: e.Epoch.Hi + t.epoch.Hi}
	return e
}
