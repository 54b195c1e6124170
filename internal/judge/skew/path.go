package skew

import (
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/bounds"
)

// path tells changes of delay from the drift of a clock that nothing measures. Both move its
// lead, but drift is gradual, so a sudden move that no reported step explains is put down to
// delay. It goes by the best lead of each window of time, which jitter disturbs least.
type path struct {
	// level is the lead that the clock would have now, if it were where it was when last right.
	level int64
	// best holds the greatest leads of the open window and of the two before it.
	best [3]int64
	// recent is the lead of late, and top the greatest that this path allows so far.
	recent, top int64
	// fall is how far the lead has suddenly fallen. It counts as a hiccup, which leaves
	// no trace once it is over, for another trial windows. low is the greatest lead since.
	fall, trial, low int64
	// sunk is how much of the falls that outlasted their trial the lead has yet to make up, and gained how much
	// of its rise since a fall was put down to drift. Jitter too falls at once and rises bit by bit, but it falls again.
	sunk, gained int64
	// opened is when the window began, and length how long the one before it lasted.
	opened, length int64
	// gains says that the last step was backward, so that a gradual rise is drift.
	gains bool
	// dips sums how far readings went back, in the open window and in the one before.
	dips [2]int64
	// habit rises when dips prove to be late reports, and falls with each window that has none.
	habit int64
}

const (
	pathWindow   = int64(250 * time.Millisecond)
	trialWindows = 8
	// The dips of a sender whose reports are habitually late say nothing of its clock.
	habitual = 3
	// A clock is taken to drift by at most one part in driftParts.
	driftParts = 1000
)

// step allows for a reported step, which moves the lead and not the delay.
func (p *path) step(by int64) {
	p.move(by)
	p.gains = by < 0
}

// move moves the leads that frames have had.
func (p *path) move(by int64) {
	for _, lead := range []*int64{&p.best[0], &p.best[1], &p.best[2], &p.recent, &p.top, &p.low} {
		*lead = bounds.Clamp(*lead + by)
	}
}

// restart begins again from a lead.
func (p *path) restart(lead, opened int64) {
	*p = path{level: lead, recent: lead, low: lead, top: lead, best: [3]int64{lead, lead, lead}, opened: opened, habit: p.habit}
}

// note takes in a frame's lead. It returns how much of the earlier dips the leads have not borne out.
func (p *path) note(lead, arrived, epsilon int64) (excused int64) {
	if bounds.Abs(arrived-p.opened) < pathWindow {
		p.best[0] = max(p.best[0], lead)
		return 0
	}
	if p.dips[1] > 0 {
		excused = max(p.dips[1]-(p.best[2]-p.best[0]), 0)
	} else if p.dips[0] == 0 {
		p.habit = max(p.habit-1, 0)
	}
	p.settle(epsilon)
	p.best, p.dips = [3]int64{lead, p.best[0], p.best[1]}, [2]int64{0, p.dips[0]}
	p.opened, p.length = arrived, bounds.Abs(arrived-p.opened)
	return excused
}

// sudden reports whether a move over two windows is too great for drift and jitter.
func (p *path) sudden(move, epsilon int64) bool { return move-2*(p.length/driftParts) > epsilon }

// quickening returns how much of a rise is put down to delay. A backlog may drain
// gradually, so that is all of it unless the clock is known to gain.
func (p *path) quickening(rise, epsilon int64) int64 {
	if p.gains && !p.sudden(rise, epsilon) {
		return 0
	}
	return max(rise, 0)
}

// regain is quickening for a rise after a fall.
func (p *path) regain(rise, epsilon int64) int64 {
	quicker := p.quickening(rise, epsilon)
	p.gained = bounds.Clamp(p.gained + max(rise, 0) - quicker)
	return quicker
}

// raise allows for a delay that has become shorter.
func (p *path) raise(by int64) { p.level, p.sunk = bounds.Clamp(p.level+by), max(p.sunk-by, 0) }

// settle takes in the open window.
func (p *path) settle(epsilon int64) {
	best := p.best[0]
	switch {
	case p.trial > 0:
		p.trial, p.fall = p.trial-1, p.fall-p.regain(best-p.low, epsilon)
		if p.sudden(p.low-best, epsilon) {
			p.fall, p.gained = p.fall-p.gained, 0
		}
		if p.low = max(p.low, best); !p.sudden(p.fall, epsilon) {
			p.fall, p.trial, p.gained = 0, 0, 0
		} else if p.trial == 0 {
			p.level, p.top, p.sunk, p.fall = bounds.Clamp(p.level-p.fall), max(p.top-p.fall, p.low), bounds.Clamp(p.sunk+p.fall), 0
		}
	case p.sudden(p.recent-best, epsilon):
		p.raise(min(p.gained, p.sunk))
		p.gained = 0
		p.fall, p.trial, p.recent, p.low = p.recent-best, trialWindows, best, best
		return
	}
	if p.sunk > 0 {
		p.raise(p.regain(best-p.top, epsilon))
	} else {
		p.raise(p.quickening(best-p.top, epsilon))
	}
	if p.top = max(p.top, best); !p.sudden(p.recent-best, epsilon) {
		p.recent = max(best, p.best[1])
	}
}

// excuse allows for drift that has been found to have undone the steps.
func (p *path) excuse(stepped int64) { p.top = bounds.Clamp(p.top - max(stepped, 0)) }

// expected returns the level, allowing for a frame that has not been noted yet.
func (p *path) expected(lead, arrived, epsilon int64) int64 {
	next := *p
	next.note(lead, arrived, epsilon)
	next.settle(epsilon)
	if further := next.recent - next.best[0]; next.sudden(further, epsilon) {
		next.fall += further
	}
	return bounds.Clamp(next.level - next.fall)
}

func (p *path) visit(c *serial.Codec, lead, last int64) {
	fell := p.sunk != 0 || p.gained != 0
	if c.Bools(&p.gains, &fell); fell {
		serial.Ints(c, &p.sunk, &p.gained)
	}
	for _, v := range []*int64{&p.level, &p.recent, &p.top, &p.low, &p.best[0], &p.best[1], &p.best[2]} {
		serial.Near(c, v, lead)
	}
	serial.Near(c, &p.opened, last)
	serial.Ints(c, &p.fall, &p.trial, &p.length, &p.dips[0], &p.dips[1], &p.habit)
}

// moved returns how far the clock seems to be from where it was when last right.
func (p *path) moved() int64 { return bounds.Clamp(slices.Max(p.best[:]) - (p.level - p.fall)) }
