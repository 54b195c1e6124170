package memos

import (
	"errors"
	"fmt"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/model/event"
)

// The first two releases wrote version 5, the third 7, and the fourth and fifth 8. Those in between were never released.
// A memo that went to another shard was wrapped in a handoff, if messages had left any doubt of its clock.
const (
	firstMemo, thirdMemo, lastMemo = 5, 7, 8
	firstHandoff, lastHandoff      = 20, 21
)

// released is the part of such a memo that still means something. Most of the rest was the earlier judge's working state.
type released struct {
	// begun says that there was an earlier event. label is the greatest so far, and high the greatest reading since the clock last jumped.
	begun       bool
	label, high int64
	hlc         event.HLC
	// shift is the newest correction of a reading.
	shift int64
	// offset stands if reports. refutedBy, if refuted, is a measurement that contradicts it, and unowned sums the steps that it has not followed.
	reports, refuted  bool
	offset, refutedBy event.Range
	unowned           int64
	// stepped sums the steps since the clock was last shown to be right, and gained the reported ones since it was measured.
	// astray says that it is out by some amount that is not known.
	stepped, gained int64
	astray          bool
	// ahead is how far arrivals have shown it to be, and where is its last measurement.
	ahead int64
	where event.Range
	// disputed says that a message contradicted it.
	disputed bool
	// opener set the state in force, if known.
	known  bool
	opener opener
}

type opener struct {
	seq         uint64
	time, label int64
	hlc         event.HLC
	flags       int64
	state       event.State
	clock       releasedClock
}

// These flags of an event say that its clock was wrong, and that a message contradicted its offset.
const badFlag, beliedFlag = 1 << 3, 1 << 8

type releasedClock struct {
	// The first measured of the n bounds are from the traffic. One more is the process's offset.
	measured, n int
	bounds      [event.MaxBounds + 1]event.Bound
	shift       int64
	spread      event.Range
	// denied says that a measurement, steps or arrivals contradict the offset.
	carried, astray, denied bool
}

// parser reads numbers that are each written as a difference from an earlier one.
type parser struct{ *serial.Codec }

func (p parser) near(base int64) (v int64) {
	serial.Near(p.Codec, &v, base)
	return v
}

func (p parser) int() int64 { return p.near(0) }

func (p parser) span(like event.Range) event.Range {
	return event.Range{Lo: p.near(like.Lo), Hi: p.near(like.Hi)}
}

// skip passes over some numbers, if they are there.
func (p parser) skip(there bool, numbers int) {
	for i := 0; there && i < numbers; i++ {
		p.int()
	}
}

// flags returns a test of each of a word's bits.
func (p parser) flags() func(bit int) bool {
	word := p.int()
	return func(bit int) bool { return word>>bit&1 != 0 }
}

func readReleased(memo []byte) (m released, _ error) {
	if len(memo) > 0 && memo[0] >= firstHandoff && memo[0] <= lastHandoff {
		var inner string
		serial.Reader(firstHandoff, lastHandoff, memo).String(&inner)
		memo, m.disputed = []byte(inner), true
	}
	if len(memo) == 0 {
		// A copy began without one.
		return m, nil
	}
	version := byte(lastMemo)
	if memo[0] == firstMemo || memo[0] == thirdMemo {
		version = memo[0]
	}
	p := parser{serial.Reader(version, version, memo)}
	m.read(p)
	if err := p.Close(); err != nil {
		return m, fmt.Errorf("reading a memo of an earlier release: %w", err)
	}
	return m, nil
}

func (m *released) read(p parser) {
	const begun, restart, known, behind, reports, lost, stale, blameless, timed = 0, 1, 3, 5, 6, 7, 9, 10, 12
	has := p.flags()
	m.begun, m.known, m.reports, m.astray = has(begun), has(known), has(reports), has(lost) || has(behind) && !has(blameless)
	var anchor, like releasedClock
	if has(timed) {
		m.readLateness(p)
	}
	p.int()
	m.hlc.C, like.bounds[0].Ref = uint64(p.int()), uint64(p.int())
	p.skip(true, 2)
	m.high, m.offset, m.shift, m.stepped = p.int(), p.span(event.Range{}), p.int(), p.int()
	p.skip(m.stepped != 0 && !p.Since(thirdMemo), 1)
	m.label, m.hlc.L = p.near(m.high), p.near(m.high)
	p.int()
	anchor.read(p, &like)
	switch {
	case p.Since(thirdMemo):
		if unvouched := p.int(); has(stale) {
			m.unowned = unvouched
		}
		p.int()
		m.readBelief(p, anchor.spread)
	case has(stale):
		m.where, m.unowned = anchor.spread, m.stepped
	default:
		// These releases dropped the offset where a copy joined.
		m.where, m.reports = anchor.spread, m.reports && !has(restart)
	}
	if m.known {
		m.opener.read(p, m.high, &anchor)
	}
}

func (m *released) readLateness(p parser) {
	const more, gains = 1, 2
	has := p.flags()
	if p.int(); has(more) {
		p.int()
		if gained := p.int(); has(gains) {
			m.gained = gained
		}
	}
}

func (m *released) readBelief(p parser, like event.Range) {
	const knows, dips, refuted, denies, stepped, slowed, read, besides, drifts, set, fine, wasOut, dated, sized = 0, 2, 3, 4, 6, 7, 8, 10, 11, 12, 13, 14, 15, 16
	has := p.flags()
	p.skip(has(dips), 3)
	if has(knows) {
		m.where = p.span(like)
		p.skip(true, 4)
		m.astray = p.int() != 0 || m.astray
		p.skip(true, 2)
	}
	p.skip(has(set), 2)
	p.skip(has(fine), 4)
	p.skip(has(wasOut), 7)
	p.skip(has(read), 1)
	p.skip(has(dated), 2)
	m.readArrivals(p)
	p.skip(has(stepped), 4)
	p.skip(has(sized), 1)
	p.skip(has(besides), 1)
	p.skip(has(slowed), 5)
	p.skip(has(drifts), 10)
	m.refuted, m.refutedBy = has(refuted), m.where
	if has(denies) {
		m.refutedBy = p.span(m.where)
		m.unowned += p.int()
	}
}

func (m *released) readArrivals(p parser) {
	const timed, slewing = 0, 4
	has := p.flags()
	p.skip(has(slewing), 1)
	if !has(timed) {
		return
	}
	skipPace := func() { p.skip(p.int() != 0, 4) }
	p.skip(true, 5)
	skipPace()
	stepped := p.flags()(1)
	m.ahead = p.int()
	p.skip(true, 2)
	p.skip(stepped, 1)
	skipPace()
	fell := p.flags()(1)
	p.skip(fell, 2)
	p.skip(true, 14)
}

func (o *opener) read(p parser, high int64, anchor *releasedClock) {
	p.int()
	o.seq, o.hlc.C, o.flags = uint64(p.int()), uint64(p.int()), p.int()
	o.time, o.label, o.hlc.L = p.near(high), p.near(high), p.near(high)
	var values string
	p.String(&o.state.Shape)
	p.String(&values)
	o.state.Values = []byte(values)
	o.clock.read(p, anchor)
}

func (c *releasedClock) read(p parser, like *releasedClock) {
	const carried, astray, recalls, timed, estimated, shows, leads, denied, overruns, late, blurred, drifted, slewed, finer, crept = 0, 1, 3, 4, 5, 6, 7, 8, 9, 11, 12, 13, 14, 15, 16
	c.measured, c.n = int(p.int()), int(p.int())
	has := p.flags()
	if c.measured < 0 || c.measured > event.MaxBounds || c.n < c.measured || c.n > c.measured+1 {
		p.Fail(errors.New("too many clock bounds"))
		c.measured, c.n = 0, 0
	}
	c.carried, c.astray, c.denied = has(carried), has(astray), has(denied) || has(overruns)
	for i := range c.bounds[:c.n] {
		b := &c.bounds[i]
		b.Ref, b.Lo = uint64(p.near(int64(like.bounds[i].Ref))), p.near(like.bounds[i].Lo)
		b.Hi = p.near(b.Lo)
	}
	c.shift = p.near(like.shift)
	c.spread = p.span(event.Range{Lo: c.shift, Hi: c.shift})
	p.int()
	p.skip(has(recalls), 2)
	p.skip(has(timed), 1)
	p.skip(has(shows), 1)
	p.skip(has(leads), 2)
	p.skip(has(overruns), 1)
	p.skip(has(late), 1)
	p.skip(has(finer), 1)
	p.skip(has(crept), 3)
	p.skip(has(blurred), 1)
	p.skip(has(slewed), 1)
	p.skip(has(drifted), 1)
	p.skip(has(estimated), 1)
	p.skip(has(estimated) && c.carried, 1)
	// A later measurement may follow.
	if p.flags()(0) {
		new(releasedClock).read(p, c)
	}
}
