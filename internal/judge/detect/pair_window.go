package detect

import (
	"time"

	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// A skew window runs from the bad clock's last good event to its first good one. An interval that reaches
// into it is cut at those events, and cited with their readings. Where one of the pair is unknown, and has
// had no event for over 1 s, the window is published as a gap.
//
// If a step back undoes an unreported leap of over a second, judging resumes at once. If a process's first
// bounds show that its earlier readings were over a second ahead, those events are set aside as bad.

// skipWindow is skip inside a skew window. It also reports whether the pair now waits for more events.
func (p *pair) skipWindow(h *worker, c *cursor) (patience int, waits bool) {
	if !p.begun || !p.recalled || p.at <= p.mute || p.ahead != nil || p.held != nil || p.rule.stepwise {
		return 0, false
	}
	w := &h.window
	if !w.Scan(p.place(c).prev, p.shown, p.disputes, p.rule.epsilon) {
		return skipPatience, false
	}
	h.work += w.Events() / unitEvents
	if w.End() >= p.until {
		return w.Events(), false
	}
	before := p.next[0] + p.next[1]
	var l track.Landing
	if w.Land(&l) {
		p.land(h, c, &l)
		if w.Full() {
			return 0, false
		}
	}
	left := w.Events() - int(p.next[0]+p.next[1]-before)
	if left == 0 || !p.mayStayBehind(h, c, w) {
		return left, false
	}
	p.waits[w.Exhausted] = p.track[w.Exhausted]
	return 0, true
}

func (p *pair) land(h *worker, c *cursor, l *track.Landing) {
	for s, e := range l.Swept {
		p.next[s], c.prev[s], c.next[s] = e.Pos()+1, e, e.Next()
	}
	a, b := l.Swept[0].Label(), l.Swept[1].Label()
	p.shown, p.last = l.Shown, laterSide(a, b)
	p.setDispute(l.Receiver, l.Dispute)
	p.coverBySeconds(h, new(uncertain(verdict.Skew)), false, max(a, b))
}

// mayStayBehind reports whether the pair may leave the rest of a window unswept. That holds no violation, and the next
// frame's messages will most likely make its chains needless to follow.
func (p *pair) mayStayBehind(h *worker, c *cursor, w *track.Window) bool {
	// The relays' events must still be in memory if it has to follow them after all.
	const mostBehind = int64(50 * time.Millisecond)
	s := w.Exhausted
	if s < 0 || p.lazy || w.End() >= p.at+mostBehind || c.prev[1-s].Clock().FarBehind() {
		return false
	}
	t := p.track[s]
	// The frames of a backlog may be far apart, but have many events.
	const manyEvents = 32
	busy := w.Events() >= manyEvents || w.Events() >= skipPatience && t.LastSilence() <= idleAfter
	return busy && !t.Closed() && !h.finished && t.Standstill() <= idleAfter
}

// staysBehind reports whether it is a pair that has done so. The patrol wakes it, in case that frame does not come.
func (p *predicate) staysBehind() bool {
	body, two := p.body.(*pair)
	return two && body.window && p.waits != [2]*track.Track{} && body.track[0].IsReady(body.next[0]) && body.track[1].IsReady(body.next[1])
}
