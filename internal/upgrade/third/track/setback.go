package track

import (
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/base/serial"
)

// A measured event's label is the cluster's time, whatever its own clock does. So a measured frame that arrives
// well before an earlier event's label shows that the labels so far were too late, as when the nodes' clocks are set back.
// So does a frame that ends the use of an earlier measurement, by which labels were the cluster's time too.

// Setback says that a process's labels fell from one value to another, at a position. The zero value is none.
type Setback struct {
	From, To int64
	Pos      uint64
	// Peak is the highest From so far. A predicate may have had no chance to follow an earlier fall.
	Peak int64
	// Noted is the store's time when the process was first known to show it.
	Noted time.Duration
}

func (s *Setback) visit(c *serial.Codec) {
	serial.Ints(c, &s.From, &s.To, &s.Peak)
	serial.Ints(c, &s.Pos)
	serial.Ints(c, &s.Noted)
}

// Setback returns the last time that the cluster's time was seen to go back.
func (t *Track) Setback() Setback { return t.setback }

// setsBack reports whether the cluster's time went back just before e, to label raw. The events
// that lie after that in time are then all moved to it, and decide nothing more.
func (w *writer) setsBack(e At, raw, epsilon int64, live bool) bool {
	t, pos := e.Track(), e.Pos()
	if w.latestLabel-raw <= min(epsilon, rewindStep) {
		return false
	}
	if !live {
		return slices.ContainsFunc(t.marks, func(m mark) bool { return m.caps && m.flat && m.to == pos })
	}
	if !w.showsSetback(e, raw) {
		return false
	}
	t.amend(mark{to: pos, bad: true, flat: true, caps: true, label: raw})
	t.leaps = slices.DeleteFunc(t.leaps, func(l leap) bool { return l.to > raw })
	t.NoteSetback(Setback{From: w.latestLabel, To: raw, Pos: pos})
	return true
}

// showsSetback reports whether the fall of e's label to raw is the cluster's, and is too long to wait out.
func (w *writer) showsSetback(e At, raw int64) bool {
	t, arrived := e.Track(), w.refRead+w.wall
	measured := w.measured && w.bounded
	if w.latestLabel-raw > rewindStep && (w.leftPlace || measured && w.latestLabel-arrived > rewindStep) {
		return true
	}
	// The time may have made up most of its fall while the process was away.
	return measured && e.Pos() == t.count && SetBackBetween(t.At(t.count-1), e, arrived)
}

// SetBackBetween reports whether the cluster's time fell after one measured event, and was still short of that
// when a later one arrived. Unless they share a reference, it takes their own clocks' word for the time between them.
func SetBackBetween(before, after At, arrived int64) bool {
	if !before.OK() || !before.Clock().Measured() || before.Clock().Carried {
		return false
	}
	short := clampOffset(before.Point().Time - before.Clock().Spread.Hi - arrived)
	passed, _ := Passed(before, after)
	return short > 0 && passed > 0 && short+passed > rewindStep
}

// Passed returns about how long after one event another happened, and whether a reference shows that.
func Passed(before, after At) (passed int64, measured bool) {
	if !before.OK() || !after.OK() {
		return 0, false
	}
	read := clampOffset(after.Point().Time - before.Point().Time)
	passed = read
	for _, a := range after.Clock().Measurements() {
		for _, b := range before.Clock().Measurements() {
			if shown := clampOffset(read - clampOffset(a.Lo-b.Lo)); a.Ref == b.Ref && (!measured || shown < passed) {
				passed, measured = shown, true
			}
		}
	}
	return passed, measured
}

// NoteSetback gives the process a setback, which it may show only against another's labels. It moves none of its own.
func (t *Track) NoteSetback(back Setback) {
	back.Peak = max(t.setback.Peak, back.From)
	if back.Noted == 0 || back.Pos != t.setback.Pos {
		back.Noted = t.store.now
	}
	t.setback = back
}

// Distrust takes an event that was sent after all of the process's. If the last of those is dated after label toCome,
// and shares no reference with it, those from about its label on become Bad. It reports whether they did.
func (t *Track) Distrust(later At, toCome int64) bool {
	if slices.ContainsFunc(t.marks, func(m mark) bool { return m.caps && m.to == t.count }) {
		return false
	}
	last := t.At(t.count - 1)
	if !last.OK() || !later.OK() || !last.Clock().Measured() || last.Clock().Carried {
		return false
	}
	if _, shared := Passed(last, later); shared || last.Point().Time-last.Clock().Spread.Hi <= toCome {
		return false
	}
	t.amend(mark{to: t.count, bad: true, caps: true, label: later.Label() - rewindStep})
	t.quiet = t.count
	return true
}

// LosesReference reports whether the event before was measured against a reference that e is not.
func (e At) LosesReference() bool {
	if !e.OK() || !e.Prev().OK() {
		return false
	}
	for i, b := range e.Prev().Clock().Measurements() {
		if e.Clock().find(b.Ref, i) < 0 {
			return true
		}
	}
	return false
}

// SavedAfter reports whether an event is known to have been saved after all of another process's.
func (t *Track) SavedAfter(pos uint64, other *Track) bool {
	return t.SavedAt(pos)-arrivalGrain > other.heard
}

// SavedBy reports whether a kept event seems to have been saved by a time. Once that is forgotten, it counts back from the newest.
func (t *Track) SavedBy(pos uint64, by time.Duration) bool {
	saved := t.SavedAt(pos)
	if saved == 0 {
		passed, _ := Passed(t.At(pos), t.At(t.count-1))
		saved = t.SavedAt(t.count-1) - max(time.Duration(passed), ArrivalMemory)
	}
	return saved-arrivalGrain <= by
}
