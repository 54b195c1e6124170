package track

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
	return Horizon{t, t - c.bounds[0].Hi, c.bounds[0].Ref, refute && c.n > 0, c.Fine(epsilon), epsilon}
}

// Past reports whether e and every earlier event of its process are too early
// to overlap, or seem to overlap, anything that begins at the horizon.
func (h *Horizon) Past(e At) bool {
	p := e.Point()
	if p.Flags&Dips != 0 {
		return false
	}
	if h.time-p.Time > widest(h.epsilon, h.fine) {
		return true
	}
	c := e.Clock()
	return h.refutes && c.n > 0 && c.bounds[0].Ref == h.ref && max(p.Time-c.bounds[0].Lo, c.earlier) < h.earliest
}

// Overhang is how much later than e, at its latest, an earlier event of its
// process may have happened, because that one had looser bounds.
func (e At) Overhang() int64 {
	c := e.Clock()
	return max(c.earlier-(e.Point().Time-c.bounds[0].Lo), 0)
}

// widest is the gap between readings beyond which nothing is in doubt. With fine bounds,
// a range no wider than epsilon whose middle is within epsilon reaches further.
func widest(epsilon int64, fine bool) int64 {
	if fine {
		return epsilon + epsilon/2
	}
	return epsilon
}
