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
	// gained sums the reported steps since it was last measured. Arrivals may excuse them, but a path that
	// slowed by as much would leave the same, so a proof must hold with the clock that fast.
	gained int64
	// leaps says that a reading yet to come in the present arrival is far past it. That vouches for no clock, and may
	// hide one that reached the present, so the arrival does not pass for a history. Each frame sets it anew.
	leaps bool
	// fileEnd is the greatest reading left in the file that the incarnation began with, or 0 once anything else has come.
	// A process that goes on after its file is live, whether or not it sends more files.
	fileEnd int64
}

const (
	// A history is a file, and the sender says so. Those after an incarnation's first must be later than historyAfter.
	historyAfter = int64(time.Hour)
	// A file that comes within presentWithin of the present is a live sender's backlog.
	presentWithin = int64(time.Second)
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
	e.followFile(m, epsilon)
	if r.Stepped || e.High-r.Time > epsilon {
		*l = lateness{gained: l.gained, fileEnd: l.fileEnd}
	}
	if m.N > 0 || m.Arrived == 0 {
		l.gained = 0
	}
	l.leaps = leaps
	if m.Arrived == 0 {
		return
	}
	if !l.timed || late < l.least {
		l.least, l.timed = late, true
	}
}

// followFile keeps fileEnd. A file's first request may fill several frames, and its sequel tells of the other requests.
func (e *Estimator) followFile(m *event.Measurement, epsilon int64) {
	arrives := e.beginsFrame && m.Arrived != e.arrivals.last
	e.beginsFrame = false
	switch l := &e.lateness; {
	case !m.History || m.Arrived == 0 || e.reached > m.Arrived:
		// No history ends after its arrival. Such an end would take in all later files.
		l.fileEnd = 0
	case !l.timed || l.fileEnd != 0 && !arrives:
		l.fileEnd = e.reached
	case e.reached > l.fileEnd || e.reached < l.fileEnd-epsilon:
		// Another request of that file would tell of the same end.
		l.fileEnd = 0
	}
}

func (l *lateness) step(by int64) {
	if l.fileEnd != 0 {
		l.fileEnd += min(max(by, 0), event.MaxTime-l.fileEnd)
	}
	if l.timed {
		l.least, l.gained = bounds.Clamp(l.least-min(by, 0)), bounds.Clamp(l.gained+by)
	}
}

// excuse takes in that arrivals have excused some steps. No path hides one of historyAfter.
func (l *lateness) excuse(stepped int64) {
	if stepped >= historyAfter {
		l.gained -= stepped
	}
	l.gained = max(l.gained, 0)
}

func (l *lateness) describe(c *Clock, fromFile bool) {
	if !l.timed || c.measured > 0 || c.Carried {
		return
	}
	late := l.least
	if c.recalls && c.n == 0 {
		// It is compared with others from where it was last measured, which may be all the cluster's error.
		late += c.Shift
	}
	c.gained = grains(l.gained + event.ArrivalGrain - 1)
	c.late, c.live = max(late, 0), late <= presentWithin || l.leaps || l.fileEnd == 0 && (!fromFile || late <= historyAfter)
}

// visit leaves timed to the caller's flags.
func (l *lateness) visit(c *serial.Codec) {
	if !l.timed {
		return
	}
	// The fourth release kept two numbers for the pace of the frames. It reads these memos in an upgrade, so these have their place.
	gains, inFile := l.gained != 0, l.fileEnd != 0
	more := gains || inFile
	c.Bools(new(bool), &more, &gains, &inFile)
	if serial.Ints(c, &l.least); more {
		serial.Ints(c, &l.fileEnd, &l.gained)
	}
	if !inFile {
		l.fileEnd = 0
	}
	if !gains {
		l.gained = 0
	}
}

// MayBeFast returns how far its steps may have put the clock ahead, or 0 if it has bounds that count.
func (c *Clock) MayBeFast() int64 {
	if c.trusted() {
		return 0
	}
	return int64(max(c.gained, 0)) * event.ArrivalGrain
}

// MayBeSlow returns how slow its arrivals allow the clock to be, or 0 if it has bounds that count.
func (c *Clock) MayBeSlow() int64 {
	if c.trusted() {
		return 0
	}
	return c.late
}

// Live reports whether the process may be sending its events as they happen. Otherwise they are a history.
func (c *Clock) Live() bool { return c.live || c.measured > 0 || c.Carried }
