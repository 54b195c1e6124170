package skew

import (
	"errors"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/bounds"
	"github.com/skewmon/skewmon/internal/model/event"
)

// Flags returns the fields that Visit leaves out, which a memo packs with its own flags. So it does those of Progress.
func (e *Estimator) Flags() (reports, stale, timed *bool) {
	return &e.reports, &e.stale, &e.lateness.timed
}

// Visit saves or restores the State, after its Flags. A memo has its chunk's first position and HLC among these fields.
// Those of the first two releases hold no belief.
func (e *Estimator) Visit(c *serial.Codec, base *uint64, hlc *event.HLC, withBelief bool) {
	e.lateness.visit(c)
	serial.Ints(c, base, &hlc.C, &e.ref, &e.coarseRounds, &e.coarseFrom)
	serial.Ints(c, &e.High, &e.offset.Lo, &e.offset.Hi, &e.shift, &e.stepped)
	if e.stepped != 0 && !withBelief {
		// This was the time of the last step.
		serial.Near(c, new(int64), e.High)
	}
	for _, v := range []*int64{&e.LatestLabel, &hlc.L, &e.latest} {
		serial.Near(c, v, e.High)
	}
	e.anchor.Visit(c, &Clock{bounds: [len(Clock{}.bounds)]event.Bound{{Ref: e.ref}}, late: e.lateness.least}, e.High)
	if withBelief {
		serial.Ints(c, &e.unvouched)
		serial.Ints(c, &e.fineFrames)
		e.visitBelief(c, e.anchor.Spread, e.High)
	} else if e.anchor.n > 0 {
		e.where, e.home, e.usual, e.knows = e.anchor.Spread, e.anchor.Spread, e.anchor.Spread.Width(), true
	}
}

// DropOffset forgets the reported offset, unless the clock has stepped since.
func (e *Estimator) DropOffset() {
	if !e.stale {
		e.offset = event.Range{}
	}
}

// VisitClock saves or restores one of the process's recent clocks, after Visit.
func (e *Estimator) VisitClock(c *serial.Codec, clock *Clock) { clock.Visit(c, &e.anchor, e.High) }

// Visit saves or restores a clock, which is likely to resemble another, and to
// have been read near the given time.
func (c *Clock) Visit(codec *serial.Codec, like *Clock, time int64) {
	serial.Ints(codec, &c.measured, &c.n)
	timed, shows, leads, slewed := c.Carried && c.arrived != 0, c.shows != 0, c.lead != Lead{}, c.slewed != 0
	overruns, late, blurred, drifted := c.overrun != 0, c.late != 0, c.knownAt != 0, c.drifted != 0
	finer, crept := c.finest != 0, c.crept != 0 || c.outAt != 0
	codec.Bools(&c.Carried, &c.Astray, &c.sharp, &c.recalls, &timed, &c.estimated, &shows, &leads, &c.denied, &overruns, &c.live, &late, &blurred, &drifted, &slewed, &finer, &crept, &c.outdated, &c.Slewing)
	if c.measured > event.MaxBounds || c.n-c.measured > 1 {
		codec.Fail(errors.New("too many clock bounds"))
		c.measured, c.n = 0, 0
	}
	for i := range c.bounds[:c.n] {
		b, ref := &c.bounds[i], int64(c.bounds[i].Ref)
		serial.Near(codec, &ref, int64(like.bounds[i].Ref))
		serial.Near(codec, &b.Lo, like.bounds[i].Lo)
		serial.Near(codec, &b.Hi, b.Lo)
		b.Ref = uint64(ref)
	}
	serial.Near(codec, &c.Shift, like.Shift)
	serial.Near(codec, &c.Spread.Lo, c.Shift)
	serial.Near(codec, &c.Spread.Hi, c.Shift)
	serial.Near(codec, &c.earlier, time)
	if c.recalls {
		bounds.Visit(codec, &c.known, c.Spread)
	}
	if timed {
		serial.Near(codec, &c.arrived, time)
	}
	if shows {
		serial.Ints(codec, &c.shows)
	}
	if leads {
		c.lead.visit(codec)
	}
	if overruns {
		serial.Ints(codec, &c.overrun)
	}
	if late {
		serial.Near(codec, &c.late, like.late)
	}
	if finer {
		serial.Ints(codec, &c.finest)
	}
	if crept {
		serial.Ints(codec, &c.crept, &c.returned)
		serial.Near(codec, &c.outAt, time)
	}
	if blurred {
		serial.Near(codec, &c.knownAt, time)
	}
	if slewed {
		serial.Ints(codec, &c.slewed)
	}
	if drifted {
		serial.Ints(codec, &c.drifted)
	}
	if c.estimated {
		serial.Ints(codec, &c.lean)
	}
	if c.estimated && c.Carried {
		serial.Ints(codec, &c.widened)
	}
	serial.Optional(codec, &c.then, func(then *Clock) { then.Visit(codec, c, time) })
}
