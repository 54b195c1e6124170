package detect

import (
	"slices"

	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// A search goes on past a member's end, for the witnesses that its last intervals can
// still join. Its next incarnation may then prove to begin in the time searched.

// passEnd lets the search go past the member's end up to a label, with its clock as it last was.
func (m *member) passEnd(label int64) {
	if last := m.track.At(m.absorbed - 1); (m.ended == 0 || m.ended == m.absorbed) && last.OK() {
		m.ended = m.absorbed
		if m.wide.noteClock(last, m.label, label); last.Has(track.Bad) {
			m.wide.doubts.Raise(m.label, label, doubtSkew)
		}
	}
}

// waive makes a gap of the time up to label known, for a member that was given up on.
// The search may have passed its end before that, and left the time uncovered.
func (m *member) waive(h *worker, known, covered int64) {
	w := m.wide
	w.doubts.Raise(m.label, known, doubtGap)
	if m.label < known {
		w.waivedTo = max(w.waivedTo, known)
	}
	if w.waits[1] = m.track; m.label < w.moment {
		w.coverInDoubt(h, verdict.Gap, min(w.moment, covered))
	}
}

// comeBack searches again from the end of a member that has returned. Time in which any
// member was given up on stays a gap, and only a witness that outlasts it counts.
func (w *wide) comeBack(h *worker) {
	back, floor, outlasts := w.moment, max(w.mute, w.waivedTo), false
	for _, m := range w.members {
		if m.ended != 0 && m.absorbed > m.ended {
			if end := m.labelAt(m.ended - 1); end < w.moment {
				back, outlasts = min(back, end), outlasts || m.labelAt(m.ended) < floor
			}
			m.ended = 0
		}
		if m.waived != 0 && m.absorbed > m.waived {
			outlasts, m.waived = outlasts || m.labelAt(m.waived) < floor, 0
		}
	}
	if !w.begun || back == w.moment && !outlasts {
		return
	}
	if outlasts || back < floor {
		w.coverInDoubt(h, verdict.Gap, floor)
	}
	if back = max(back, floor); back < w.moment {
		// A skew window that the search had come to now lies ahead again.
		w.window, w.afresh = false, false
		for _, m := range w.members {
			if m.hint, m.sought = m.track.LastBy(back), back; m.floor > m.hint {
				m.floor = min(m.oldFloor, m.hint)
			}
		}
	}
	w.moment, w.resumed = back, outlasts || w.resumed && back == w.moment
	w.discardFindings()
}

// labelAt returns the label of an event, or of the oldest if that one has expired.
func (m *member) labelAt(pos uint64) int64 { return m.track.At(max(pos, m.track.Oldest())).Label() }

// sighting is a witness that was published past a member's end, and may be found again.
type sighting struct {
	moment int64
	// mark is a hash of the positions at which its intervals open.
	mark uint64
}

func (w *wide) sightingOf(cites []cite) sighting {
	s := sighting{moment: w.moment}
	for i := range cites {
		s.mark = mix(s.mark, cites[i].from.Opening().Pos())
	}
	return s
}

// mix adds a value to a hash.
func mix(mark, v uint64) uint64 { return (mark ^ mark>>32 + v) * 0x9e3779b97f4a7c15 }

// foundBefore reports whether the search published these intervals before a member returned.
func (w *wide) foundBefore(cites []cite) bool {
	return len(w.sightings) > 0 && slices.Contains(w.sightings, w.sightingOf(cites))
}

// noteAhead is called before a witness is published, in case it lies past a member's end.
func (w *wide) noteAhead(h *worker, cites []cite) {
	if slices.ContainsFunc(w.members, func(m *member) bool { return m.ended != 0 && m.label <= w.moment }) {
		h.bridge(&w.predicate, w.moment)
		w.sightings = append(w.sightings, w.sightingOf(cites))
	}
}
