package detect

import (
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/upgrade/first/track"
)

// task is a reason to match the interval of the side that was swept last.
type task uint8

const (
	none task = iota
	// opening matches a new interval against all that it may overlap.
	opening
	// afterWindow does the same for one that was clipped to a window's end.
	afterWindow
	// afresh matches just the two open intervals, where judging starts or resumes.
	afresh
	// quietly works out their condition after a fold that covered their start.
	quietly
)

// match carries out p.task. It reports false if the pair must wait.
func (p *pair) match(h *hand, c *cursor) bool {
	s, r := int(p.last), p.rule
	other, x := 1-s, c.prev[s]
	class := x.Class(&r.matcher)
	y := p.track[other].At(p.partner)
	if class == never && x.Has(track.Unknown) {
		y = track.At{}
	}
	for y.OK() {
		if !y.Has(track.Unknown) && r.meets(class, y.Class(&r.matcher)) && !p.judgedAhead(x, y) && !p.settled(x, y) {
			if p.partner = y.Pos(); !p.consider(h, c, y) {
				return false
			}
		}
		if p.task >= afresh {
			break
		}
		if y = r.passOver(y, x, class); y.OK() {
			y = earlier(y, p.floor[other], new(track.HorizonOf(x, r.epsilon, r.refute)))
		}
	}
	p.task = none
	return true
}

// passOver moves back from y's interval over plain ones that cannot meet x's class, and
// returns an event of the last that it passed, or nothing if all before are too early for x.
func (r *rule) passOver(y, x track.At, class uint16) track.At {
	keys, plain := y.Chunk.Keys(&r.matcher)
	own, other := &x.Chunk.Outline, &y.Chunk.Outline
	if class == wild || y.Index < plain || y.Opening().Chunk != y.Chunk || !own.Keyed(other) || x.Odd() {
		return y
	}
	from := x.Label()
	horizon := from - own.Lead(other, from, r.epsilon, r.refute)
	for y = y.Opening(); y.Index >= plain; y.Index-- {
		if keys[y.Index].Label(from) < horizon {
			return track.At{}
		}
		if y.Index == plain || r.meets(keys[y.Index-1].Class(), class) {
			break
		}
	}
	return y
}

// consider judges the last side's interval with the other's that is in force
// after y. It reports false if the pair must wait.
func (p *pair) consider(h *hand, c *cursor, y track.At) bool {
	s, r := int(p.last), p.rule
	other, x := 1-s, c.prev[s]
	from := p.at
	if p.task == opening {
		from = x.Label()
	}
	var found condition
	switch ok, err := r.matcher.Pair(x.State(), y.State()); {
	case err != nil:
		found = condition{status: verdict.Uncertain, reason: verdict.Error, message: err.Error()}
		p.cover(h, &found, false, from+1)
	case ok:
		var cites [2]cite
		mine, theirs := &cites[s], &cites[other]
		mine.from, mine.start = x, startOf(x, p.floor[s])
		theirs.from, theirs.start = y, startOf(y, p.floor[other])
		theirs.extend(h, r.epsilon, mine.start, x)
		mine.extend(h, r.epsilon, theirs.start, c.prev[other])
		f := h.judge(r, cites[:])
		if h.awaits(&p.predicate, &f, cites[:]) {
			return false
		}
		if f.outcome == apart && f.via.Seq > 0 {
			p.remember(&f, cites[:])
		}
		if found = f.condition(); f.outcome != apart && (p.task != quietly || found.status != verdict.Violated) {
			measured := track.Agree(x.Clock(), c.prev[other].Clock(), r.epsilon) == track.Confirmed
			if p.looksAhead() {
				h.bridge(&p.predicate, from)
			}
			h.conclude(&p.predicate, &f, cites[:], measured, from)
		}
	}
	if y.Pos() == p.next[other]-1 {
		p.current = found
	}
	return true
}
