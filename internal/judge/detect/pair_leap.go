package detect

import (
	"math"

	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// While one side's state is unknown, nothing that the other does can match. So the pair leaps over
// the other's events, and a gap costs the same however long it lasts.

// A leap lands leapMargin before the gap's end, and is made only if it gains shortestLeap.
const leapMargin, shortestLeap = longestSpan, 2 * longestSpan

// unknownUntil returns the label up to which a side's state is unknown, if it is so after its last swept event.
func (p *pair) unknownUntil(h *worker, c *cursor, s int) (label int64, unknown bool) {
	switch prev, next := c.prev[s], c.next[s]; {
	case !prev.OK():
		return 0, false
	case next.OK():
		return min(next.Label(), p.until), prev.Has(track.Unknown) || next.Has(track.Break)
	}
	return p.until, p.waived(h.watchers, s)
}

// skewInGap is how far into a gap skew is still given as the reason. A leap cannot see the skew that it
// passes, and a reason must not depend on whether the pair leapt, so the rest is always called a gap.
const skewInGap = longestSpan

// restOfGap returns the labels around the next cell at which a side has been unknown for over skewInGap.
func (p *pair) restOfGap(h *worker, c *cursor) (from, to int64) {
	from, to = forever, math.MinInt64
	for s, last := range c.prev {
		if end, unknown := p.unknownUntil(h, c, s); unknown && last.Label()+skewInGap < end {
			from, to = min(from, last.Label()+skewInGap), max(to, end)
		}
	}
	return from, to
}

// leapGap moves side s to near the end of the other's gap, and reports whether it did. The
// reason and covering are those of the next cell, as in step.
func (p *pair) leapGap(h *worker, c *cursor, s int, reason verdict.Reason, covering bool) bool {
	if reason == verdict.None {
		return false
	}
	t, e := p.track[s], c.next[s]
	end, unknown := p.unknownUntil(h, c, 1-s)
	if !unknown || !p.begun || p.ahead != nil || p.inquiries != nil || p.rule.reaches(c.prev[1-s], e) {
		return false
	}
	end = min(end, t.Reached()) - p.rule.reach() - leapMargin
	if e.Label() < c.prev[1-s].Label()+skewInGap || end < e.Label()+shortestLeap {
		return false
	}
	next := min(t.LastByFar(end), max(p.leavesAt(h, s), 1)-1)
	if next <= e.Pos() {
		return false
	}
	h.work += farWork
	p.moveTo(c, s, next)
	p.last, p.current, p.recalled, p.followed = uint8(s), condition{}, false, false
	to := c.prev[s].Label()
	if !c.next[1-s].OK() {
		// This time is published, whatever a later incarnation says of it.
		p.mute, p.redo = max(p.mute, to), afresh
	}
	switch {
	case !covering || !p.coverAbsence(h, to):
	case reason == verdict.Skew && p.doubt(c) == verdict.Skew:
		p.coverCell(h, c, reason, to)
	default:
		p.coverInDoubt(h, verdict.Gap, to)
	}
	return true
}

// leavesAt returns the position at which side s next leaves the pair, if it has since returned. A leap stops short of that.
func (p *pair) leavesAt(h *worker, s int) uint64 {
	stop := uint64(math.MaxUint64)
	for _, e := range h.watchers[p.track[s].Index].earlier {
		if p.optional[s] && e.stop >= p.next[s] {
			stop = min(stop, e.stop)
		}
	}
	return stop
}

// noteSeek charges for finding a label among a process's events.
func (h *worker) noteSeek(t *track.Track, label int64) {
	if t.Far(label) {
		h.work += farWork
	}
}
