package skew

import (
	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/bounds"
	"github.com/skewmon/skewmon/internal/model/event"
)

// Shown is skew that measurements have shown between two clocks, or nil. A predicate keeps it, since each clock's own
// belief is against label time, which may drift while a slow path hides one of them. It is replaced and never changed.
type Shown struct {
	// apart holds the first clock less the second, and width is that of the narrowest range that showed it.
	apart event.Range
	width int64
	moves [2]moves
}

// Dated is a clock as of one of its events.
type Dated struct {
	Clock *Clock
	Label int64
}

// moves parts a clock's quick moves from the slow ones, which may be the drift of label time.
type moves struct {
	// place is the clock's, as narrow as it has been. It last moved at label, and slow sums the slow moves.
	place       event.Range
	label, slow int64
}

func movesFrom(e Dated, epsilon int64) moves {
	place := e.Clock.Unslewed(e.Clock.place())
	if place.Width() == 0 {
		// It is the middle of a fine range, which must not pass for a move.
		place = event.Range{Lo: place.Lo - epsilon/4, Hi: place.Hi + epsilon/4}
	}
	return moves{place: place, label: e.Label}
}

// take returns how far the clock has moved too quickly for drift. A place that has only blurred has not moved.
func (m *moves) take(now moves, epsilon int64) (quick int64) {
	by, most := shift(m.place, now.place), min(max(now.label-m.label, 0), RewindStep)/driftParts
	slow := min(max(by, -most), most)
	if bounds.Abs(by-slow) > epsilon/10 {
		quick, slow = by, 0
	}
	// What is neither is jitter, or adds up.
	m.place, m.slow = bounds.Narrowed(bounds.Moved(m.place, quick+slow), now.place), m.slow+slow
	if by != 0 {
		m.label = now.label
	}
	return quick
}

// lost reports whether the clock is now known too roughly to say how far it has moved.
func (m *moves) lost(c *Clock, epsilon int64) bool {
	return c.place().Width() > m.place.Width()+epsilon/2
}

// shift returns how far both ends of a range have risen, or fallen.
func shift(from, to event.Range) int64 {
	lo, hi := to.Lo-from.Lo, to.Hi-from.Hi
	return bounds.Clamp(max(min(lo, hi), 0) + min(max(lo, hi), 0))
}

// After takes in the newest events of the two processes.
func (s *Shown) After(x, y Dated, epsilon int64) *Shown {
	a, b := x.Clock, y.Clock
	r, measured := Between(a, b, epsilon)
	measured = measured && !a.Carried && !b.Carried
	if own, ok := unlessPaused(a, b); ok {
		r, measured = own, true
	}
	if s == nil && (!measured || !bounds.ShowsSkew(r, epsilon)) {
		return nil
	}
	next := Shown{r, r.Width(), [2]moves{movesFrom(x, epsilon), movesFrom(y, epsilon)}}
	switch {
	case s == nil:
	case measured && s.replacedBy(r, epsilon):
		if !bounds.ShowsSkew(r, epsilon) {
			return nil
		}
		// Otherwise a path could slow a little at a time.
		next.width = min(next.width, s.width)
	default:
		kept := *s
		if kept.follow(x, y, r, measured, epsilon) {
			next = kept
		}
		agreement := Agree(a, b, epsilon)
		if !measured && agreement == Confirmed || agreement != Skewed && !bounds.ShowsSkew(next.now(a, b), epsilon) {
			return nil
		}
	}
	if s != nil && next == *s {
		return s
	}
	return new(next)
}

// replacedBy reports whether a measured range is about as narrow as those that showed the skew.
// One that is just too wide to count by its middle must also have come in, or it says only that the path has slowed.
func (s *Shown) replacedBy(r event.Range, epsilon int64) bool {
	cameIn := bounds.Abs(r.Mid()) <= epsilon && max(r.Hi, -r.Lo) < max(s.apart.Hi, -s.apart.Lo)
	return r.Width() <= s.width+max(epsilon/10, s.width/4) && (cameIn || bounds.Narrow(r, epsilon) || bounds.Beyond(r, epsilon))
}

// follow takes in the clocks' moves, and any range r that is too wide to replace what is kept.
// It reports false if r shows a jump, and is all that is known of where to.
func (s *Shown) follow(x, y Dated, r event.Range, measured bool, epsilon int64) bool {
	a, b := x.Clock, y.Clock
	ruledOut := func() bool { return measured && bounds.Abs(bounds.Shortfall(s.now(a, b), r)) > epsilon/2 }
	if ruledOut() && (s.moves[0].lost(a, epsilon) || s.moves[1].lost(b, epsilon)) {
		return false
	}
	s.apart = bounds.Moved(s.apart, s.moves[0].take(movesFrom(x, epsilon), epsilon)-s.moves[1].take(movesFrom(y, epsilon), epsilon))
	if ruledOut() {
		return false
	}
	if measured {
		s.apart = bounds.Moved(s.apart, bounds.Shortfall(s.now(a, b), r))
	}
	return true
}

// now returns apart with the slow moves. Those of the clock that is measured better count
// only as far as the other's bear them out, since it may have gone along unseen.
func (s *Shown) now(a, b *Clock) event.Range {
	slow, better := [2]int64{s.moves[0].slow, s.moves[1].slow}, 0
	if b.Measured() && (!a.Measured() || b.Spread.Width() < a.Spread.Width()) {
		better = 1
	}
	slow[better] = min(max(slow[better], min(slow[1-better], 0)), max(slow[1-better], 0))
	return bounds.Moved(s.apart, slow[0]-slow[1])
}

// Reversed is the same for the clocks the other way round.
func (s *Shown) Reversed() *Shown {
	if s == nil {
		return nil
	}
	return &Shown{event.Range{Lo: -s.apart.Hi, Hi: -s.apart.Lo}, s.width, [2]moves{s.moves[1], s.moves[0]}}
}

// hides reports whether the clock has blurred, and may have been skewed until then against another, which has the given outAt.
func (c *Clock) hides(outAt int64) bool {
	return c.outdated || c.knownAt != 0 && c.knownAt <= outAt
}

// HiddenSince returns the label of the last fine measurement of a clock that may hide skew against the other, or 0.
func HiddenSince(a, b *Clock) (label int64) {
	if a.hides(b.outAt) {
		label = a.knownAt
	}
	if b.hides(a.outAt) && b.Blurred() && (label == 0 || b.knownAt < label) {
		label = b.knownAt
	}
	return label
}

// ShownSince returns what a predicate that begins at x and y would have kept, had it seen two earlier events.
func ShownSince(oldX, oldY, x, y Dated, epsilon int64) *Shown {
	s := (*Shown)(nil).After(oldX, oldY, epsilon)
	if s == nil {
		return nil
	}
	// A clock that came nearer to label time is taken to have been set, but for the slow moves of its excursion.
	old := [2]*Clock{oldX.Clock, oldY.Clock}
	for i, e := range []Dated{x, y} {
		before, now := s.moves[i], movesFrom(e, epsilon)
		now.slow = shift(before.place, now.place)
		if bounds.Abs(now.place.Mid()) < bounds.Abs(before.place.Mid()) || bounds.Abs(now.slow) > (now.label-before.label)/driftParts {
			crept := (int64(e.Clock.crept) - int64(old[i].crept)) * event.ArrivalGrain
			if quick := now.slow - min(max(crept, min(now.slow, 0)), max(now.slow, 0)); crept == 0 || bounds.Abs(quick) > epsilon/10 {
				s.apart, now.slow = bounds.Moved(s.apart, int64(1-2*i)*quick), now.slow-quick
			}
		}
		s.moves[i] = now
	}
	return s.After(x, y, epsilon)
}

// MayHaveShown is ShownSince where the events of a label are not kept. A clock that has
// been finely measured since may have done all its drifting since.
func MayHaveShown(x, y Dated, label, epsilon int64) *Shown {
	s := Shown{width: epsilon / 2, moves: [2]moves{movesFrom(x, epsilon), movesFrom(y, epsilon)}}
	a, b := x.Clock, y.Clock
	now := a.place().Mid() - b.place().Mid()
	then := now
	for _, byA := range a.driftsSince(label) {
		for _, byB := range b.driftsSince(label) {
			if apart := now - byA + byB; bounds.Abs(apart) > bounds.Abs(then) {
				then = apart
			}
		}
	}
	s.apart = bounds.Moved(s.apart, then)
	if then == now || !bounds.ShowsSkew(s.apart, epsilon) {
		return nil
	}
	return s.After(x, y, epsilon)
}

// ShownNarrowly stands in for the skew that measurements have shown by their middles, before a path slowed. Those are not dated.
func ShownNarrowly(x, y Dated, epsilon int64) *Shown {
	a, b := x.Clock, y.Clock
	apart, width := bounds.Clamp(a.place().Mid()-b.place().Mid()), bounds.Clamp(a.place().Width())+bounds.Clamp(b.place().Width())
	// A clock's place is of its last measurement that was about as narrow.
	if !a.outdated && !b.outdated || !a.Measured() || !b.Measured() || bounds.Abs(apart) <= epsilon || width > 2*epsilon {
		return nil
	}
	s := Shown{event.Range{Lo: apart, Hi: apart}, epsilon, [2]moves{movesFrom(x, epsilon), movesFrom(y, epsilon)}}
	return s.After(x, y, epsilon)
}

// driftsSince returns how far the clock may have drifted since a label: away from label time, and towards it.
func (c *Clock) driftsSince(label int64) (by [2]int64) {
	if c.knownAt == label {
		return by
	}
	if by[0] = int64(c.drifted) * event.ArrivalGrain; c.outAt >= label {
		by[1] = int64(c.returned) * event.ArrivalGrain
	}
	return by
}

// Visit saves or restores it.
func (s *Shown) Visit(c *serial.Codec) {
	bounds.Visit(c, &s.apart, event.Range{})
	serial.Ints(c, &s.width)
	for i := range s.moves {
		bounds.Visit(c, &s.moves[i].place, event.Range{})
		serial.Ints(c, &s.moves[i].label, &s.moves[i].slow)
	}
}

// Steady reports whether it comes to the same if After is not given the later events that have the clocks of these two, but for the last.
func (s *Shown) Steady(x, y Dated, epsilon int64) bool {
	if r, measured := Between(x.Clock, y.Clock, epsilon); measured && s.replacedBy(r, epsilon) {
		return bounds.ShowsSkew(r, epsilon)
	}
	return s.After(x, y, epsilon) == s && s.moves[0].rests(x, epsilon) && s.moves[1].rests(y, epsilon)
}

func (m *moves) rests(e Dated, epsilon int64) bool {
	return shift(m.place, movesFrom(e, epsilon).place) == 0
}
