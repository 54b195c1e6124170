package track

import (
	"slices"

	"github.com/skewmon/skewmon/internal/base/serial"
)

// A measured event's label is the cluster's time, whatever its own clock does. So a measured frame that arrives
// well before an earlier event's label shows that the labels so far were too late, as when the nodes' clocks are set back.
// So does a frame that ends the use of an earlier measurement, by which labels were the cluster's time too.

// Setback says that a process's labels fell from one value to another, at a position. The zero value is none.
type Setback struct {
	From, To int64
	Pos      uint64
}

func (s *Setback) visit(c *serial.Codec) {
	serial.Ints(c, &s.From, &s.To)
	serial.Ints(c, &s.Pos)
}

// Setback returns the last time that the cluster's time was seen to go back.
func (t *Track) Setback() Setback { return t.setback }

// setsBack reports whether the cluster's time went back just before e, to label raw. The events
// that lie after that in time are then all moved to it, and decide nothing more.
func (w *writer) setsBack(e At, raw int64, live bool) bool {
	t, pos := e.Track(), e.Pos()
	if w.latestLabel-raw <= rewindStep {
		return false
	}
	if !live {
		return slices.ContainsFunc(t.marks, func(m mark) bool { return m.caps && m.to == pos })
	}
	shown := w.measured && w.bounded && w.latestLabel-(w.refRead+w.wall) > rewindStep
	if !shown && !w.leftPlace {
		return false
	}
	t.amend(mark{to: pos, bad: true, flat: true, caps: true, label: raw})
	t.leaps = slices.DeleteFunc(t.leaps, func(l leap) bool { return l.to > raw })
	t.setback = Setback{w.latestLabel, raw, pos}
	return true
}
