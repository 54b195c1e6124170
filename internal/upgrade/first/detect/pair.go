package detect

import (
	"math"

	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/upgrade/first/track"
)

// pair is a predicate over two processes. It sweeps their events in label
// order. Each event ends a cell, the time since the previous event of either,
// and each opening is matched against the other's intervals so far.
type pair struct {
	predicate
	track [2]*track.Track
	sweep
	ahead *lookahead
	// listing is set if the rule has a registry.
	listing *listing
	// chains is nil until a walk has found one.
	chains *chains
}

// sweep is how far a pair has come.
type sweep struct {
	// next is the position of each side's first unswept event. Events before
	// floor are on the far side of a skew window.
	next, floor [2]uint64
	// last is the side whose event was swept last.
	last uint8
	// window says that the latest cell was skewed. A message that arrived early
	// keeps it so until label hold.
	window bool
	hold   int64
	// task is the matching under way, which has reached position partner of the
	// other side. redo is a matching to do before the next good cell.
	task, redo task
	partner    uint64
}

// cursor caches the events around a pair's position during one run.
type cursor struct {
	prev, next [2]track.At
	// agreement is how the clocks in agreed stand against epsilon.
	agreed    [4]*track.Clock
	agreement track.Agreement
}

func (p *pair) tracks() []*track.Track { return p.track[:] }

func (p *pair) needs(n *needs) {
	if unseen(p.track[0]) || unseen(p.track[1]) {
		return
	}
	for s, t := range p.track {
		if p.parked {
			// It may wait for days, and will not judge what comes meanwhile.
			p.next[s] = t.Seek(p.next[s], p.mute)
		}
		next := p.next[s]
		if p.looksAhead() {
			next = p.ahead.from.next[s]
		}
		n.position(t, max(next, 1)-1, p.rule.reach())
	}
}

func (p *pair) backlog() uint64 { return max(p.track[0].After(p.next[0]), p.track[1].After(p.next[1])) }

func (p *pair) unjudged() int64 { return p.at }

func (p *pair) moveTo(c *cursor, s int, next uint64) {
	p.next[s] = next
	c.prev[s], c.next[s] = p.track[s].At(next-1), p.track[s].Ready(next)
}

func (p *pair) run(h *hand) bool {
	if !p.begun {
		p.skipExpired(h)
	}
	if p.listing != nil {
		p.leap(h, 0)
	}
	var c cursor
	p.moveTo(&c, 0, p.next[0])
	p.moveTo(&c, 1, p.next[1])
	patience := 0
	if h.dozes && p.backlog() < skipPatience {
		patience = 2 * skipPatience
	}
	for first := lap(p.at); h.goesOn(first, p.at); h.work++ {
		if p.task != none && !p.match(h, &c) {
			return false
		}
		if patience--; patience < 0 {
			p.leapOn(h, &c)
			patience = p.skip(h, &c)
		}
		if !p.step(h, &c) {
			return false
		}
	}
	return true
}

// step decides the next cell and sweeps the event that ends it, unless some
// matching must come first. It reports false if the pair must wait.
func (p *pair) step(h *hand, c *cursor) bool {
	if p.ahead != nil {
		p.comeBack(c)
	}
	s, ok := p.earlierSide(h, c)
	if !ok {
		return false
	}
	e, other := c.next[s], 1-s
	if !p.begun && c.prev[0].OK() && c.prev[1].OK() {
		p.begin(max(c.prev[0].Label(), c.prev[1].Label(), p.mute))
	} else if !p.begun && c.prev[other].OK() && !c.next[other].OK() && p.track[other].Silenced() {
		// The pair's first moment is already part of a gap.
		p.begin(max(e.Label(), p.mute))
	}
	to := min(e.Label(), p.until)
	// After a clean end, the other side is swept only for the violations that it
	// may still form. The rest of the time is not judged until the process returns.
	covering := p.begun && (c.next[other].OK() || p.track[other].Silenced())
	reason := p.doubt(c)
	p.watchWindow(h, c, reason == verdict.Skew, covering)
	if p.fold != nil && to >= p.fold.To && reason == verdict.None && covering {
		p.cover(h, &p.current, false, p.fold.To)
	}
	if p.redo != none && !p.window && to > p.mute && (p.fold == nil || p.redo != quietly) {
		if p.task, p.redo = p.redo, none; reason == verdict.None && covering {
			p.partner = p.next[1-p.last] - 1
			return true
		}
		p.task, p.current = none, condition{}
	}
	switch {
	case !covering:
	case reason == verdict.None:
		p.cover(h, &p.current, c.agreement == track.Confirmed, to)
	case c.next[other].OK():
		p.coverInDoubt(h, reason, to)
	default:
		// What a process that was given up on may later say of this moment is not heard.
		p.coverInDoubt(h, reason, to+1)
	}
	if e.Label() >= p.until {
		h.turn.retires = true
		return false
	}
	p.pass(c, s)
	return true
}

// earlierSide returns the side whose next event comes first, if that is known.
func (p *pair) earlierSide(h *hand, c *cursor) (int, bool) {
	if c.next[0].OK() && c.next[1].OK() {
		s := 0
		if c.next[1].Label() < c.next[0].Label() {
			s = 1
		}
		if start := c.next[1-s].Label() - p.rule.reach(); !c.prev[1-s].OK() && c.next[s].Label() < start {
			// Nothing long before the other process began can matter.
			p.moveTo(c, s, p.track[s].Seek(p.next[s], start)-1)
		}
		return s, true
	}
	running := false
	for s, t := range p.track {
		if !c.next[s].OK() {
			p.waits[s], running = t, running || !t.Closed() || unseen(t)
		}
	}
	if running {
		if p.listing != nil {
			p.dozing = p.rests(c) && p.lazy
		} else {
			p.dozing = h.dozes && p.track[0].Quiet(p.next[0]) && p.track[1].Quiet(p.next[1])
		}
		return 0, false
	}
	for s, e := range c.next {
		switch end := c.prev[1-s]; {
		case !e.OK():
			continue
		case p.track[1-s].Silenced():
			p.letGo()
		case end.OK() && e.Label() <= end.Label()+p.rule.reach() && e.Label() < p.until:
			p.passEnd(1 - s)
		default:
			continue
		}
		p.waits[1-s] = nil
		return s, true
	}
	p.publish(h)
	return 0, false
}

// pass moves past side s's next event, and starts matching it if it opens an
// interval.
func (p *pair) pass(c *cursor, s int) {
	e, other := c.next[s], 1-s
	c.prev[s], c.next[s] = e, e.Next()
	p.next[s]++
	p.last = uint8(s)
	if e.Has(track.Stepped) {
		p.hold = math.MinInt64
	}
	if e.Has(track.Stepped) && p.begun && e.Label() < p.at-1 {
		// The clock had leapt ahead, which looked like idleness. What was published
		// meanwhile stands.
		p.mute, p.redo = max(p.mute, p.at), afresh
	}
	if e.Has(track.Early) {
		p.holdForSender(e, c.prev[other], p.track[other])
	}
	if !c.next[other].OK() && p.track[other].Silenced() {
		// This time is published, whatever a later incarnation says of it.
		p.mute, p.redo = max(p.mute, e.Label()), afresh
	}
	if !e.Has(track.Opens | track.Break) {
		return
	}
	p.current = condition{}
	if !e.Has(track.Opens) || p.window || !c.prev[other].OK() || e.Label() < p.mute {
		return
	}
	if !p.begun {
		p.begin(max(e.Label(), c.prev[other].Label()))
	}
	if p.saturated() {
		p.redo = quietly
		return
	}
	if p.task, p.partner = opening, p.next[other]-1; c.next[other].OK() {
		p.redo = none
	}
}
