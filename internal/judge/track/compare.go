package track

import "github.com/skewmon/skewmon/internal/judge/skew"

// Compare orders two events by the worst case of their clock bounds.
func Compare(x, y At) skew.Order {
	p, q := x.Point(), y.Point()
	return skew.Compare(&x.Chunk.clocks[p.clock], &y.Chunk.clocks[q.clock], p.Time-q.Time, (p.Flags|q.Flags)&Belied != 0)
}

// ProofOrder returns what a proof may use of the order that Compare gives.
func ProofOrder(order skew.Order, x, y At) skew.Order {
	if x.Clock().OnlyMeasured() || !x.Track().Unvetted() && !y.Track().Unvetted() {
		return order
	}
	return skew.Compare(x.Clock(), y.Clock(), x.Point().Time-y.Point().Time, true)
}

// StartAt describes one opening event.
func StartAt(e At) skew.Start { return e.Clock().Start(e.Point().Time) }

// Dated returns the event's clock with its label.
func (e At) Dated() skew.Dated { return skew.Dated{Clock: e.Clock(), Label: e.Label()} }

// ShownBefore returns what a predicate that begins at two events would have kept, had it seen the last fine
// measurement of a clock that may hide skew.
func ShownBefore(x, y At, epsilon int64) *skew.Shown {
	label := skew.HiddenSince(x.Clock(), y.Clock())
	if label == 0 {
		return skew.ShownNarrowly(x.Dated(), y.Dated(), epsilon)
	}
	oldX, oldY := x.Track().At(x.Track().LastBy(label)), y.Track().At(y.Track().LastBy(label))
	if !oldX.OK() || !oldY.OK() || max(oldX.Label(), oldY.Label()) > label {
		return skew.MayHaveShown(x.Dated(), y.Dated(), label, epsilon)
	}
	return skew.ShownSince(oldX.Dated(), oldY.Dated(), x.Dated(), y.Dated(), epsilon)
}
