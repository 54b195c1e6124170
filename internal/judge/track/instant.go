package track

import (
	"github.com/skewmon/skewmon/internal/judge/skew"
	"github.com/skewmon/skewmon/internal/model/event"
)

// LabelBefore returns the label of the event before the chunk that a memo starts, if there is one.
func LabelBefore(memo []byte) (label int64, ok bool) {
	var w writer
	err := w.readMemo(&Chunk{carry: &Chunk{}}, memo)
	return w.LatestLabel, err == nil && w.Begun
}

// Happened returns the earliest and latest label time at which e can have happened. Without bounds that
// hold, that rests on epsilon, and on how slow a live clock may be.
func (e At) Happened() (when event.Range, bounded bool) {
	c, time := e.Clock(), e.Point().Time
	when = event.Range{Lo: time - c.Spread.Hi, Hi: time - c.Spread.Lo}
	if c.Sure() && (c.Measured() || !e.Has(Belied)) {
		return when, true
	}
	when = event.Range{Lo: min(when.Lo, e.Label()) - e.Epsilon(), Hi: max(when.Hi, e.Label()) + e.Epsilon()}
	if c.Live() {
		when.Hi += c.MayBeSlow()
	}
	return when, false
}

// Misdated reports whether e's clock is in doubt against a perfect one.
func (e At) Misdated() bool {
	return e.Has(Bad) || skew.Agree(e.Clock(), skew.Perfect(), e.Epsilon()) == skew.Skewed
}

// Browse is Guard for a reader of the past. What it reads is no sign that predicates are behind, which would keep all chunks for longer.
func (s *Store) Browse(work func()) error {
	defer func(loads int) { s.loads = loads }(s.loads)
	return s.Guard(work)
}
