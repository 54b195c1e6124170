package stretch

import (
	"slices"

	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// Two processes' intervals make a grid, and each timing is a path through it. A witness is a square. A stretch
// is squares that share a side, or a corner at which both processes may have changed at once.

// Pair is a predicate over two processes.
type Pair interface {
	Messages
	// Track returns one of them.
	Track(side int) *track.Track
	// Holds reports whether the states after an event of each side satisfy the condition.
	Holds(events [2]track.At) bool
}

// mostRivals bounds the other side's intervals that one opening is tested against. Past it the proof starts again.
const mostRivals = 1024

// row is witnesses in a line. Each side's intervals start at position first, and are in force after last.
type row struct {
	first, last [2]uint64
	of          *stretch
}

type pair struct {
	// rows are those that a later witness may still touch.
	rows []row
	// entrances are where the stretches of those can have begun.
	entrances []entrance
	// current is the stretch of the intervals that are open, if they have one.
	current *stretch
	// seen is the position of each side's newest event whose clock was accepted.
	seen [2]uint64
	// sure says that the condition has held under every timing since the events in since, at positions sinceAt.
	// tested is the position of each side's opening up to which that is known.
	sure            bool
	since           [2]track.Moments
	sinceAt, tested [2]uint64
}

func (p *pair) reset() {
	p.rows, p.entrances, p.current, p.seen, p.sure = p.rows[:0], p.entrances[:0], nil, [2]uint64{}, false
}

// PairWitness takes a witness. The sweep has passed each side's events before position next.
func (t *Tracker) PairWitness(pair Pair, w *Witness, next [2]uint64) {
	p, a, b := &t.pair, &w.Cites[0], &w.Cites[1]
	square := row{first: [2]uint64{a.Start.Pos(), b.Start.Pos()}, last: [2]uint64{a.Last.Pos(), b.Last.Pos()}}
	t.Work += len(p.rows) / 8
	for i := range p.rows {
		if r := &p.rows[i]; r.of != square.of && r.touches(pair, w, &t.Terms) {
			square.of = t.unite(square.of, r.of)
		}
	}
	fresh := square.of == nil
	if fresh {
		square.of = t.open(w)
		square.of.last = square.last
	}
	s := square.of
	for side := range 2 {
		if fresh || square.first[side] < s.first[side] {
			s.first[side] = square.first[side]
			s.origin[side].Set(w.Cites[side].Start)
		}
		s.last[side], p.seen[side] = max(s.last[side], square.last[side]), max(p.seen[side], next[side]-1)
	}
	t.add(s, w)
	t.enter(&square, w)
	s.To = max(s.To, min(w.From, closing(a.Last).Label(), closing(b.Last).Label()))
	if square.last[0]+1 == next[0] && square.last[1]+1 == next[1] {
		p.current = s
	}
	t.coverMoment(w, s)
	if n := len(p.rows); n == 0 || !p.rows[n-1].prepend(&square) {
		p.rows = append(p.rows, square)
	}
}

// closing returns the newest event that the interval in force after e is known to reach, one event on.
func closing(e track.At) track.At {
	if next := e.Next(); next.OK() && !next.Has(track.Break) {
		return next
	}
	return e
}

// touches reports whether some timing passes straight between the row and a witness.
func (r *row) touches(m Messages, w *Witness, terms *Terms) bool {
	var follows, precedes int
	for side, c := range w.Cites {
		switch first, last := c.Start.Pos(), c.Last.Pos(); {
		case first <= r.last[side] && r.first[side] <= last:
		case first == r.last[side]+1 && !c.Start.Has(track.Break):
			follows++
		case last+1 == r.first[side] && closing(c.Last) != c.Last:
			precedes++
		default:
			return false
		}
	}
	a, b := w.Cites[0].Start, w.Cites[1].Start
	return follows+precedes < 2 || follows == 2 && terms.mayFollow(m, a, b) && terms.mayFollow(m, b, a)
}

// prepend adds a square that comes just before the row, and reports whether it is one. An opening's witnesses come newest first.
func (r *row) prepend(square *row) bool {
	for side := range 2 {
		if other := 1 - side; r.of == square.of && r.first[side] == square.first[side] && r.last[side] == square.last[side] && r.first[other] == square.last[other]+1 {
			r.first[other] = square.first[other]
			return true
		}
	}
	return false
}

// unite makes one stretch of two, of which the first may be nil.
func (t *Tracker) unite(s, later *stretch) *stretch {
	if s == nil {
		return later
	}
	if slices.Index(t.stretches, s) > slices.Index(t.stretches, later) {
		s, later = later, s
	}
	for side := range 2 {
		if later.first[side] < s.first[side] {
			s.first[side], s.origin[side] = later.first[side], later.origin[side]
		}
		s.last[side] = max(s.last[side], later.last[side])
	}
	for i := range t.pair.rows {
		if r := &t.pair.rows[i]; r.of == later {
			r.of = s
		}
	}
	for i := range t.pair.entrances {
		if e := &t.pair.entrances[i]; e.of == later {
			e.of = s
		}
	}
	if t.pair.current == later {
		t.pair.current = s
	}
	t.absorb(s, later)
	return s
}

// PairCover takes the time that a pair has judged.
func (t *Tracker) PairCover(pair Pair, span Span) {
	if s := t.pair.current; s != nil && (span.Status == verdict.Violated || span.Reason == verdict.Relay || t.pair.sure && span.Status == verdict.Clear) {
		s.To = span.To
	} else if span.Status == verdict.Uncertain && span.To-t.at > t.Reach {
		// The pair may leap over such time.
		t.PairStop(pair)
	}
	t.cover(span)
}

// Step is where a pair's sweep stands: between each side's events prev and next, of which the second may be missing.
// Every witness up to there has been given.
type Step struct {
	Prev, Next *[2]track.At
	// Known says that no state or clock is in doubt there. Status is that of the open intervals.
	Known  bool
	Status verdict.Status
}

// PairStep follows the sweep. It must be called before each event is passed, while Following, and outside skew windows.
func (t *Tracker) PairStep(pair Pair, at Step) {
	p := &t.pair
	if len(p.rows) == 0 {
		return
	}
	t.seekPairProof(pair, at)
	for side, e := range at.Next {
		if e.OK() {
			p.seen[side] = e.Pos()
		}
	}
	t.Work += len(p.rows) / 4
	kept := p.rows[:0]
	for _, r := range p.rows {
		if r.follow(at, &t.Terms) {
			kept = append(kept, r)
		} else {
			t.leave(pair, &r)
		}
	}
	if len(kept) < len(p.rows) {
		p.rows = kept
		t.endUntouchable(at.Known && at.Status == verdict.Clear)
	}
}

// follow extends the row over heartbeats, and reports whether a later witness may touch it.
func (r *row) follow(at Step, terms *Terms) bool {
	var open [2]bool
	for side, e := range at.Prev {
		if e.Pos() == r.last[side]+1 && !e.Has(track.Opens|track.Break) {
			r.last[side], r.of.last[side] = e.Pos(), max(r.of.last[side], e.Pos())
		}
		open[side] = e.Pos() <= r.last[side] && at.Next[side].OK() && !at.Next[side].Has(track.Break)
	}
	for side := range 2 {
		if open[side] && !open[1-side] {
			last, horizon := at.Prev[1-side].Track().At(r.last[1-side]), track.HorizonOf(at.Next[side], terms.Epsilon, terms.Refute)
			return last.OK() && !horizon.Past(closing(last))
		}
	}
	return open[0]
}

// PairStop ends every stretch, as far as it has been followed.
func (t *Tracker) PairStop(pair Pair) {
	for i := range t.pair.rows {
		t.leave(pair, &t.pair.rows[i])
	}
	t.pair.rows = t.pair.rows[:0]
	t.endUntouchable(false)
}

// cutOff reports whether the sweep has come to the end of a trace in a side's newest interval.
func (t *Tracker) cutOff(pair Pair, s *stretch, side int) bool {
	if !pair.Track(side).CutOff() {
		return false
	}
	last := pair.Track(side).At(s.last[side])
	if last.OK() && !closing(last).Has(track.Opens) {
		last = closing(last)
	}
	return last.OK() && last.Label() <= t.at && endsTrace(last)
}

// endUntouchable ends the stretches that have no row left.
func (t *Tracker) endUntouchable(parted bool) {
	p := &t.pair
	for _, s := range t.stretches {
		if !s.live || slices.ContainsFunc(p.rows, func(r row) bool { return r.of == s }) {
			continue
		}
		s.live, s.parted = false, parted
		s.long = p.forget(s) || t.Length == 0 || s.Proven || s.published
		if p.current == s {
			p.current, p.sure = nil, false
		}
	}
}

// mayLastUntil reports whether a stretch that ends with an event may be long enough.
func (t *Tracker) mayLastUntil(s *stretch, end track.At) bool {
	return s.origin[0].MayHavePassed(end, &t.Duration) && s.origin[1].MayHavePassed(end, &t.Duration)
}

// seekPairProof keeps up the time for which the condition has surely held. No timing can break it before one of the next events.
func (t *Tracker) seekPairProof(pair Pair, at Step) {
	p := &t.pair
	if !at.Known || p.current == nil {
		p.sure = false
		return
	}
	for side, e := range at.Prev {
		if p.sure && e.Has(track.Opens) && e.Pos() > p.tested[side] {
			// Intervals that are no violation may still match, and are harmless too if they cannot have coexisted.
			next := at.Next[1-side]
			harmless := at.Status == verdict.Violated || pair.Holds(*at.Prev) || next.Has(track.Opens) && (t.surelyFollows(next, e) || pair.Lead(next, e))
			p.sure = harmless && t.matchesRivals(pair, *at.Prev, side)
			p.tested[side] = e.Pos()
		}
	}
	// A proof goes on through intervals that only seem to be open together, as they may for a whole stretch.
	if !p.sure && at.Status != verdict.Violated {
		return
	}
	if !p.sure {
		p.restart(at)
	}
	p.current.heldFor(max(p.since[0].By, p.since[1].By), min(earliest(at.Next[0]), earliest(at.Next[1])))
	if !p.current.seeksProof() {
		return
	}
	declared := false
	for _, end := range at.Next {
		for side := range p.since {
			passed, byEpsilon := p.since[side].Passed(end, &t.Duration)
			if !passed {
				return
			}
			declared = declared || byEpsilon
		}
	}
	p.current.prove(declared)
}

func (p *pair) restart(at Step) {
	for side, e := range at.Prev {
		p.sure, p.tested[side] = true, e.Pos()
		if start := e.Opening(); start.Pos() > p.current.first[side] {
			p.sinceAt[side] = start.Pos()
			p.since[side].Set(start)
		} else {
			p.sinceAt[side], p.since[side] = p.current.first[side], p.current.origin[side]
		}
	}
}

// matchesRivals reports whether a side's new interval matches each earlier one of the other that it may have overlapped.
func (t *Tracker) matchesRivals(pair Pair, events [2]track.At, side int) bool {
	opening, other := events[side], &events[1-side]
	for range mostRivals {
		end := other.Opening()
		if end.Pos() <= t.pair.sinceAt[1-side] || t.surelyFollows(end, opening) {
			return true
		}
		t.Work++
		*other = end.Prev()
		if !other.OK() || other.Has(track.Unknown) || !pair.Holds(events) {
			return pair.Lead(end, opening)
		}
	}
	return false
}
