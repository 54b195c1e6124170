package detect

import (
	"cmp"

	"github.com/skewmon/skewmon/internal/track"
	"github.com/skewmon/skewmon/internal/verdict"
)

// A search goes on past a member's end, for the witnesses that its last intervals can
// still join. Its next incarnation may then prove to begin in the time searched.

// passEnd lets the search go past the member's end up to a label, with its clock as it last was.
func (m *member) passEnd(label int64) {
	if last := m.track.At(m.absorbed - 1); m.ended == 0 && last.OK() {
		m.ended = m.absorbed
		if m.wide.noteClock(last, m.label, label); last.Has(track.Bad) {
			m.wide.doubts.raise(m.label, label, doubtSkew)
		}
	}
}

// comeBack searches again from the end of a member that has returned. If the member had
// been given up on, that time stays a gap, and only a witness that outlasts it counts.
func (w *wide) comeBack(h *hand) {
	back := w.moment
	for i := range w.members {
		if m := &w.members[i]; m.ended != 0 && m.absorbed > m.ended && m.track.At(m.ended-1).OK() {
			back = min(back, m.track.At(m.ended-1).Label())
		}
	}
	back = max(back, w.mute)
	rewinds := w.begun && back < w.moment
	stale, letGo := rewinds || w.moment > w.searched, false
	for i := range w.members {
		m := &w.members[i]
		if stale {
			m.returned = 0
		}
		if rewinds {
			m.hint = m.track.LastBy(back)
		}
		if m.ended != 0 && m.absorbed > m.ended {
			m.ended, m.returned = 0, cmp.Or(m.returned, m.ended)
		}
		if m.waived != 0 && m.absorbed > m.waived {
			if first := m.track.At(m.waived); w.begun && (!first.OK() || first.Label() < w.waivedTo) {
				m.returned, letGo = cmp.Or(m.returned, m.waived), true
			}
			m.waived = 0
		}
	}
	if rewinds {
		w.searched, w.moment, w.current = w.moment, back, condition{}
	}
	if letGo {
		w.cover(h, new(uncertain(verdict.Gap)), false, w.waivedTo)
		w.searched = max(w.searched, w.moment)
		w.moment, w.afresh, w.current = max(w.moment, w.waivedTo), true, condition{}
	}
}

// foundBefore reports whether the search came upon these intervals before a member returned.
func (w *wide) foundBefore(cites []cite) bool {
	if w.moment > max(w.searched, w.waivedTo) || cites[w.latest(cites)].start.Label() >= w.searched {
		return false
	}
	for i := range cites {
		if returned := w.members[i].returned; returned != 0 && cites[i].from.Pos() >= returned {
			return false
		}
	}
	return true
}
