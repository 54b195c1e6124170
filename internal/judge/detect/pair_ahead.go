package detect

import (
	"slices"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/track"
)

// lookahead lets a pair go on past the end of one process, for the violations that
// its last intervals may still form. Its next incarnation may prove to begin among
// the events swept meanwhile, so they are swept again when it returns, or as a gap if it does not.
type lookahead struct {
	// from is where the pair stood when it last passed the end of side ended, or
	// nil if it is back in order.
	from   *sweep
	ended  uint8
	judged []judged
}

// judged says that a side's openings before position to have been matched with the
// other's events before position against.
type judged struct {
	side        uint8
	to, against uint64
}

func (p *pair) looksAhead() bool { return p.ahead != nil && p.ahead.from != nil }

// passEnd is called before sweeping an event that lies past a side's end.
func (p *pair) passEnd(ended int) {
	if p.ahead == nil {
		p.ahead = &lookahead{}
	}
	if p.ahead.from == nil {
		p.ahead.from, p.ahead.ended = new(p.sweep), uint8(ended)
		if p.disputes != nil {
			p.ahead.from.disputes = new(*p.disputes)
		}
	}
}

// comeBack goes back to the end of a process that has returned or was given up on, and
// forgets what the sweep has passed again. No matching may be under way.
func (p *pair) comeBack(h *worker, c *cursor) {
	a := p.ahead
	if a.from != nil && (c.next[a.ended].OK() || p.waived(h.watchers, int(a.ended))) {
		other := 1 - a.ended
		a.judged = append(a.judged, judged{other, p.next[other], p.next[a.ended]})
		p.sweep, a.from = *a.from, nil
		p.moveTo(c, int(other), p.next[other])
	}
	if a.from == nil && !slices.ContainsFunc(a.judged, func(j judged) bool { return p.next[j.side] < j.to }) {
		p.ahead = nil
	}
}

// passOver keeps the pair from repeating matches that an earlier version has made.
func (p *pair) passOver(done judged) {
	if p.ahead == nil {
		p.ahead = &lookahead{}
	}
	p.ahead.judged = append(p.ahead.judged, done)
}

// judgedAhead reports whether opening x of the last side has been matched with y.
func (p *pair) judgedAhead(x, y track.At) bool {
	return p.ahead != nil && p.task == opening && slices.ContainsFunc(p.ahead.judged, func(j judged) bool {
		return j.side == p.last && x.Pos() < j.to && y.Pos() < j.against
	})
}

func (a *lookahead) visit(c *serial.Codec) {
	serial.Optional(c, &a.from, func(s *sweep) { s.visit(c) })
	serial.Ints(c, &a.ended)
	serial.Slice(c, &a.judged, func(j *judged) {
		serial.Ints(c, &j.side)
		serial.Ints(c, &j.to, &j.against)
	})
}
