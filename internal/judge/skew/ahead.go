package skew

import (
	"math"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/bounds"
	"github.com/skewmon/skewmon/internal/model/event"
)

// ahead keeps the proof that a clock is ahead of the cluster's time: a frame arrived before its
// reading. A later frame that shows less may only be late, so it takes nothing away. A step
// back does, and so do frames that keep pace with their readings, which those of a stall do not.
type ahead struct {
	// by is how far, or 0, and most how far it has ever been.
	by, most int64
	// usual is its best lead before that, or 0 if its frames were never seen to take any time.
	usual int64
	// unstepped is what by would be without the steps that stand, or 0 if anything else has lowered it since the last.
	unstepped int64
	// undone says that it went back by an unknown amount, and that every frame since was punctual.
	undone bool
	pace   pace
}

// pace is a run of frames that take equally long to arrive, apart from jitter.
type pace struct {
	// level is the first one's lead, and top the greatest.
	level, top int64
	// since and last are when the first and the newest arrived.
	since, last, frames int64
}

// Jitter can be as great as a lead of under LeastLeap, and can match it in a few frames by chance.
const (
	pacedFrames = 8
	pacedFor    = 3 * pathWindow
)

// keeps takes in a frame, and reports whether it begins or continues a run whose leads are in the band.
func (p *pace) keeps(lead, arrived int64, band event.Range, epsilon int64) bool {
	inBand, runs := band.Lo <= lead && lead <= band.Hi, p.frames > 0 && lead <= band.Hi && lead-p.level <= epsilon
	switch {
	case runs && inBand && p.level-lead <= epsilon:
		p.top, p.last, p.frames = max(p.top, lead), arrived, p.frames+1
	case runs && arrived-p.last <= pathWindow:
		return false
	case inBand:
		*p = pace{level: lead, top: lead, since: arrived, last: arrived, frames: 1}
	default:
		*p = pace{}
	}
	return inBand
}

func (p *pace) lasted() int64 { return p.last - p.since }

// prove takes in a lead. usual is the best before it.
func (h *ahead) prove(lead, usual int64) {
	if lead <= h.by {
		return
	}
	if h.by == 0 && usual < 0 {
		h.usual = max(usual, -LeastLeap(0))
	}
	h.by, h.most = lead, max(h.most, lead)
}

// floor returns the least lead that the clock may have once it is right again.
func (h *ahead) floor(epsilon int64) int64 {
	if h.usual == 0 {
		// Its frames may take a while, but a delay that hid all of a great lead would hardly exceed it by so little.
		return -max(min(h.most/16, LeastLeap(0)), epsilon)
	}
	return h.usual - epsilon
}

// lower puts the clock no further ahead than the given amount.
func (h *ahead) lower(to int64) {
	if h.by, h.unstepped, h.pace = min(h.by, to), 0, (pace{}); h.by <= 0 {
		h.by, h.undone = 0, false
	}
}

// step moves the proof with the clock. An unreported step back is greater than it seems, by the time between two readings.
func (h *ahead) step(by int64, guessed bool) {
	if h.by != 0 {
		h.by, h.undone = bounds.Clamp(h.by+by), h.undone || guessed
		h.lower(h.by)
	}
}

// staysUndone reports whether a frame with the given lead is punctual, as all have been since the clock went back.
func (h *ahead) staysUndone(lead, epsilon int64) bool {
	return h.undone && h.floor(epsilon) <= lead && lead <= epsilon
}

// during returns how far the clock counts as ahead in a frame with the given lead.
func (h *ahead) during(lead, epsilon int64) int64 {
	if h.staysUndone(lead, epsilon) {
		return max(lead, 0)
	}
	return h.by
}

// note takes in a frame's lead, once that has proved what it can.
func (h *ahead) note(lead, arrived, epsilon int64) {
	if h.by == 0 {
		return
	}
	h.undone = h.staysUndone(lead, epsilon)
	if h.pace.keeps(lead, arrived, event.Range{Lo: h.floor(epsilon), Hi: math.MaxInt64}, epsilon) && h.pace.frames >= pacedFrames && (h.undone || h.pace.lasted() >= pacedFor) {
		h.lower(h.pace.top)
	}
}

func (h *ahead) visit(c *serial.Codec, time int64) {
	stepped := h.unstepped != 0
	c.Bools(&h.undone, &stepped)
	if serial.Ints(c, &h.by, &h.most, &h.usual); stepped {
		serial.Ints(c, &h.unstepped)
	}
	h.pace.visit(c, time)
}

func (p *pace) visit(c *serial.Codec, time int64) {
	if serial.Ints(c, &p.frames); p.frames != 0 {
		serial.Ints(c, &p.level, &p.top)
		serial.Near(c, &p.since, time)
		serial.Near(c, &p.last, time)
	}
}
