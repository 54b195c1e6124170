package skew

import (
	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/bounds"
	"github.com/skewmon/skewmon/internal/model/event"
)

// slower is how a clock is measured on a path that has slowed, while it stays at a home that is far from the cluster's
// time. Either may be the wrong one, so the coarse measurements must not replace the fine. They only show when a later fault is over.
type slower struct {
	// usual is the measurement, if learned, as of label at. unlike counts those in a row that were not as good.
	usual      event.Range
	learned    bool
	at, unlike int64
}

func (s *slower) asGood(r event.Range, epsilon int64) bool {
	return s.learned && bounds.AsGood(r.Width(), s.usual.Width(), epsilon)
}

// learn takes in a measurement of a clock that is at home, and returns how far that has wandered.
func (s *slower) learn(r event.Range, label, epsilon int64) (wandered int64) {
	if s.unlike++; s.asGood(r, epsilon) {
		s.unlike, wandered = 0, wander(r.Mid()-s.usual.Mid(), label-s.at)
		s.usual = bounds.Narrowed(bounds.Moved(s.usual, wandered), r)
	} else if s.unlike > slowerRounds {
		*s = slower{usual: r, learned: true}
	}
	s.at = label
	return wandered
}

// returns reports whether a measurement is as they were before the fault.
func (s *slower) returns(r event.Range, epsilon int64) bool {
	return s.asGood(r, epsilon) && bounds.Abs(r.Mid()-s.usual.Mid()) <= epsilon/2
}

func (s *slower) visit(c *serial.Codec, like event.Range, time int64) {
	c.Bools(&s.learned)
	bounds.Visit(c, &s.usual, like)
	serial.Near(c, &s.at, time)
	serial.Ints(c, &s.unlike)
}

// followPath takes in a measurement that is not as good as usual, of a clock whose home is out.
func (b *belief) followPath(r event.Range, label, epsilon int64) {
	switch {
	case !b.Astray(epsilon) && !b.away(epsilon):
		b.home = bounds.Moved(b.home, b.slower.learn(r, label, epsilon))
	case b.slower.returns(r, epsilon):
		b.acquit()
		b.where = b.home
	}
}
