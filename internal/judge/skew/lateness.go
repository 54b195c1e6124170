package skew

import (
	"time"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/bounds"
	"github.com/skewmon/skewmon/internal/model/event"
)

// lateness is the least time from a reading to its arrival, in one incarnation. A clock that is slow by that
// much, on a path with no delay, leaves the same events. Another incarnation may run on another machine.
type lateness struct {
	least int64
	timed bool
	// leaps says that a reading yet to come in the present arrival is far past it. That vouches for no clock, and may
	// hide one that reached the present, so the arrival does not pass for a history. Each frame sets it anew.
	leaps bool
	// paced says that a frame was as late as one that arrived paceFor earlier, so that its readings advance as time does.
	// Until then, frames are compared with one that arrived at since, and was late by then.
	paced       bool
	since, then int64
}

const (
	// A sender that is later than liveWithin is taken for a history that is sent later, unless it keeps pace.
	// One that is later than pacedWithin is so in any case, since a history can be replayed at its own pace.
	liveWithin  = int64(time.Second)
	pacedWithin = int64(time.Minute)
	// Frames keep pace if two that arrive paceFor apart are equally late, to within paceSlack.
	paceFor   = int64(time.Second)
	paceSlack = paceFor / 10
)

// noteLateness takes in the frame, or the stretch of one, that begins at r. Readings from
// before a jump do not vouch for later ones.
func (e *Estimator) noteLateness(r Reading, m *event.Measurement, epsilon int64) {
	l, late := &e.lateness, -e.leadBeforeLeap
	leaps := m.N == 0 && e.reached-max(e.knownError(epsilon), 0) > e.arrivals.ceiling(m.Arrived, 0)
	if m.N > 0 {
		late = bounds.Clamp(m.Arrived - r.Time)
	} else if !leaps {
		late = bounds.Clamp(m.Arrived - e.reached)
	}
	if r.Stepped || e.High-r.Time > epsilon {
		*l = lateness{paced: l.paced && m.Arrived != 0}
	}
	l.leaps = leaps
	if m.Arrived == 0 {
		return
	}
	if m.N == 0 {
		l.notePace(late, m.Arrived)
	}
	if !l.timed || late < l.least {
		l.least, l.timed = late, true
	}
}

func (l *lateness) notePace(late, arrived int64) {
	switch {
	case l.paced:
	case l.since == 0 || late < l.then-paceSlack:
		l.since, l.then = arrived, late
	case late <= l.then+paceSlack && arrived-l.since >= paceFor:
		l.paced, l.since, l.then = true, 0, 0
	}
}

func (l *lateness) describe(c *Clock) {
	if !l.timed || c.measured > 0 || c.Carried {
		return
	}
	late := l.least
	if c.recalls && c.n == 0 {
		// It is compared with others from where it was last measured, which may be all the cluster's error.
		late += c.Shift
	}
	c.late, c.live = max(late, 0), late <= liveWithin || l.leaps || l.paced && late <= pacedWithin
}

// visit leaves timed to the caller's flags.
func (l *lateness) visit(c *serial.Codec) {
	if !l.timed {
		return
	}
	compares := l.since != 0
	c.Bools(&l.paced, &compares)
	serial.Ints(c, &l.least)
	if compares {
		serial.Ints(c, &l.since, &l.then)
	}
}

// MayBeSlow returns how slow its arrivals allow the clock to be, or 0 if it has bounds that count.
func (c *Clock) MayBeSlow() int64 {
	if c.trusted() {
		return 0
	}
	return c.late
}

// Live reports whether the process sends its events as they happen.
func (c *Clock) Live() bool { return c.live || c.measured > 0 || c.Carried }
