package track

import "slices"

// setsBack reports whether the labels fall just before e, to label raw, as its clock's last place no longer
// corrects them. The events that lie after that in time are then all moved to it, and decide nothing more.
func (w *writer) setsBack(e At, raw, epsilon int64, live bool) bool {
	t, pos, fall := e.Track(), e.Pos(), w.latestLabel-raw
	if fall <= min(epsilon, rewindStep) {
		return false
	}
	if !live {
		return slices.ContainsFunc(t.marks, func(m mark) bool { return m.caps && m.flat && m.to == pos })
	}
	if !w.leftPlace || fall <= rewindStep {
		return false
	}
	t.amend(mark{to: pos, bad: true, flat: true, caps: true, label: raw})
	t.leaps = slices.DeleteFunc(t.leaps, func(l leap) bool { return l.to > raw })
	return true
}

// ClusterTime returns a time that the cluster had reached by the process's newest event, or 0.
func (t *Track) ClusterTime() int64 {
	switch e := t.At(t.count - 1); {
	case !e.OK():
		return 0
	case e.Clock().Measured():
		return e.Label()
	default:
		return min(e.Label(), e.Clock().arrived)
	}
}

// Trails returns by how much an unmeasured process's newest event is dated before it arrived, or 0 if that is under a second.
func (t *Track) Trails() int64 {
	if e := t.At(t.count - 1); e.OK() && !e.Clock().Measured() && e.Clock().arrived-rewindStep > max(e.Label(), 0) {
		return e.Clock().arrived - e.Label()
	}
	return 0
}

// FarBehind reports whether the clock is measured to be over a second behind the cluster's time.
func (c *Clock) FarBehind() bool { return c.Measured() && c.Spread.Hi < -rewindStep }
