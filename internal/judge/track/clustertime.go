package track

import (
	"slices"

	"github.com/skewmon/skewmon/internal/judge/skew"
)

// setsBack reports whether the labels fall just before e, to label raw, as its clock's last place no longer
// corrects them. The events that lie after that in time are then all moved to it, and decide nothing more.
func (w *writer) setsBack(e At, raw, epsilon int64, live bool) bool {
	t, pos, fall := e.Track(), e.Pos(), w.LatestLabel-raw
	if fall <= min(epsilon, skew.RewindStep) {
		return false
	}
	if !live {
		return slices.ContainsFunc(t.marks, func(m mark) bool { return m.caps && m.flat && m.to == pos })
	}
	if !w.LeftPlace() || fall <= skew.RewindStep {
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
		return min(e.Label(), e.Arrived())
	}
}

// Trails returns by how much an unmeasured process's newest event is dated before it arrived, or 0 if that is under a second.
func (t *Track) Trails() int64 {
	if e := t.At(t.count - 1); e.OK() && !e.Clock().Measured() && e.Arrived()-skew.RewindStep > max(e.Label(), 0) {
		return e.Arrived() - e.Label()
	}
	return 0
}

// MayBeSlow is that of the newest clock, if it is over epsilon and a frame was saved since the store was restored.
func (t *Track) MayBeSlow() int64 {
	if t.mayBeSlow == 0 {
		return 0
	}
	if epsilon, _ := t.epsilonAt(t.count - 1); t.mayBeSlow <= epsilon {
		return 0
	}
	return t.mayBeSlow
}
