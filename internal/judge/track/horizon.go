package track

import "github.com/skewmon/skewmon/internal/judge/skew"

// Horizon stands for an event, by the earliest that it can have happened.
type Horizon struct {
	time, earliest int64
	ref            uint64
	// refutes says that it has bounds on ref which count, and fine that its clock is Fine.
	refutes, fine bool
	epsilon       int64
}

// HorizonOf returns the horizon of one event. Its bounds count only if refute.
func HorizonOf(x At, epsilon int64, refute bool) Horizon {
	c, t := x.Clock(), x.Point().Time
	bound, trusted := c.Primary()
	return Horizon{t, t - bound.Hi, bound.Ref, refute && trusted, c.Fine(epsilon), epsilon}
}

// Past reports whether e and every earlier event of its process are too early
// to overlap, or seem to overlap, anything that begins at the horizon.
func (h *Horizon) Past(e At) bool {
	p := e.Point()
	if p.Flags&Dips != 0 {
		return false
	}
	if h.time-p.Time > skew.Widest(h.epsilon, h.fine) {
		return true
	}
	c := e.Clock()
	bound, trusted := c.Primary()
	return h.refutes && trusted && bound.Ref == h.ref && max(p.Time-bound.Lo, c.Earlier()) < h.earliest
}

// Overhang is how much later than e, at its latest, an earlier event of its
// process may have happened, because that one had looser bounds.
func (e At) Overhang() int64 {
	c := e.Clock()
	bound, _ := c.Primary()
	return max(c.Earlier()-(e.Point().Time-bound.Lo), 0)
}
