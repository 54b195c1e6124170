package detect

import (
	"math"
	"slices"
	"sort"

	"github.com/skewmon/skewmon/internal/upgrade/third/track"
)

// An `all` rule's search sums up its members' events as they are saved. Once some of their labels have fallen, it
// holds what was said of a time that is now still to come, even if it had not come so far itself. It then starts afresh.

// fall is a setback as a search's members show it.
type fall struct {
	// Setback is the latest of those that stay.
	track.Setback
	// first is the earliest label that an outdated member fell to. shown is an event there, if any is kept.
	first int64
	shown track.At
	// None of the staying members has reached label toCome, and none of those that show the setback has reached fallen.
	toCome, fallen int64
}

// follows reports whether an event is from before the fall, and is still dated after it.
func (f *fall) follows(e track.At) bool {
	if !track.SetBackBetween(e, f.shown, f.first) {
		return false
	}
	// Restarted nodes share no reference with the fall, and by a sender's slow clock every new event is older.
	_, measured := track.Passed(e, f.shown)
	return measured || e.Track().SavedBy(e.Pos(), f.shown.Track().Setback().Noted)
}

// outdated reports whether the stint has labels that fell since the search began to absorb it.
// A process that returns shows a fall which the search may have followed long before, and then has no such stint.
func (m *member) outdated() bool {
	own := m.track.Setback()
	return max(m.first, m.followed) < own.Pos && own.To < m.until
}

// followSetback starts the search afresh if the cluster's time has gone back. If a group's
// member has yet to show that, it reports false: the others' stints are no longer where that one's events are.
func (w *wide) followSetback(h *hand) bool {
	near, outdated := false, false
	for m := range w.everyone {
		if peak := m.track.Setback().Peak; peak != 0 {
			near, outdated = near || peak > w.at-w.rule.reach(), outdated || m.outdated()
		}
	}
	if !near || w.belated() {
		return true
	}
	back, ahead := w.setbackOf(w.staying())
	switch f := w.fall(); {
	case w.awaitFall(&f):
		return false
	case !outdated && (!ahead || back.To == w.since) && !w.keepsWaiting(&f):
		// It has followed this one already.
	case ahead:
		w.goBack(h, back)
		w.forgetLeaving()
		w.searchAgain(h, &f)
	case f.From == 0 || !w.allFell(&f) || w.hasDecided() && w.at > f.fallen:
		// It goes back only once the others have fallen too.
	case w.hasDecided():
		w.searchAgain(h, &f)
	default:
		w.startOver(&f)
	}
	return true
}

func (w *wide) searchAgain(h *hand, f *fall) {
	w.beginAgain(h, f.Setback)
	w.moment = w.at
	w.absorbAgain(f)
}

// startOver is for a search that has yet to decide anything. If it was to start in the time to come, it starts from the fall.
func (w *wide) startOver(f *fall) {
	if w.mute > f.toCome {
		w.mute = min(w.mute, max(f.To, w.rule.since))
		w.since = min(w.since, w.mute)
		w.forgetLeaving()
	}
	w.begun, w.since = false, max(w.since, f.To)
	w.absorbAgain(f)
}

func (w *wide) forgetLeaving() {
	if w.roster != nil {
		w.roster.left = noBoundary
	}
}

// awaitFall makes a search over a pattern wait for a member whose newest event is from before the fall, if it has one.
func (w *wide) awaitFall(f *fall) bool {
	for m := range w.everyone {
		if w.roster != nil && !m.left() && !m.track.Silenced() && f.follows(newestEvent(m.track)) {
			w.waits[0] = m.track
			return true
		}
	}
	return false
}

// keepsWaiting reports whether one that was a member at the fall has yet to join. Its labels need not have fallen.
func (w *wide) keepsWaiting(f *fall) bool {
	return w.roster != nil && slices.ContainsFunc(w.roster.waiting, func(m *member) bool {
		return !m.left() && m.since > f.first && f.follows(m.track.At(m.first))
	})
}

// staying lists the members that have not left, or else those that left only after their labels fell.
func (w *wide) staying() []*track.Track {
	var tracks, outlasted []*track.Track
	for m := range w.everyone {
		if !m.left() {
			tracks = append(tracks, m.track)
		} else if m.outdated() && m.track.Setback().Pos < m.stop {
			outlasted = append(outlasted, m.track)
		}
	}
	if tracks == nil {
		return outlasted
	}
	return tracks
}

func (w *wide) fall() fall {
	staying := w.staying()
	f := fall{Setback: latestSetback(staying), first: forever}
	if f.toCome = w.toCome(f.Setback, staying); f.From != 0 {
		f.first = f.To
	}
	f.fallen = w.toCome(f.Setback, slices.DeleteFunc(staying, func(t *track.Track) bool { return t.Setback().To != f.To }))
	var before track.At
	for m := range w.everyone {
		if own := m.track.Setback(); m.outdated() {
			f.first, before = min(f.first, own.To), m.track.At(own.Pos-1)
		}
	}
	for m := range w.everyone {
		// One that joined since may have shown the same fall sooner.
		if own := m.track.Setback(); own.From != 0 && own.To <= f.first && showsAt(m.track, own) &&
			(own.To == f.first || track.SetBackBetween(before, m.track.At(own.Pos), own.To)) {
			f.first, f.shown = own.To, m.track.At(own.Pos)
		}
	}
	return f
}

// allFell reports whether no present member has yet to show the fall of those that are outdated.
func (w *wide) allFell(f *fall) bool {
	from := int64(math.MinInt64 / 2)
	for m := range w.everyone {
		if m.outdated() {
			from = max(from, m.track.Setback().From)
		}
	}
	limit := max(f.fallen, from-w.rule.reach()-leastSetback)
	return !slices.ContainsFunc(w.members, func(m *member) bool {
		newest := newestEvent(m.track)
		return !m.left() && newest.OK() && (newest.Label() >= limit || f.follows(newest))
	})
}

// absorbAgain sums up the members' events from where the search begins, as a setback has left them.
func (w *wide) absorbAgain(f *fall) {
	*w = wide{predicate: w.predicate, members: w.members, roster: w.roster, moment: w.moment, waivedTo: min(w.waivedTo, w.mute)}
	for m := range w.everyone {
		s := m.stintAfter(f)
		if m.optional {
			w.doubts.raise(s.since, min(m.labelAt(s.first), s.until), doubtSkew)
		}
		w.doubts.raise(f.first, min(m.staleTo(f), s.until), doubtSkew)
		*m = member{wide: w, track: m.track, stint: s, optional: m.optional, hint: s.first, floor: s.first, followed: m.track.Setback().Pos}
		m.absorbed = min(max(m.track.Seek(0, w.mute), s.first), s.stop)
		m.absorb()
	}
}

// staleTo returns the label up to which the member has events from before the fall. Those below its own were not moved.
func (m *member) staleTo(f *fall) int64 {
	t := m.track
	if m.outdated() {
		return t.Setback().To
	}
	from, stop := max(t.Seek(0, f.first+leastSetback), m.first), min(m.stop, t.After(0))
	if from >= stop || !f.follows(t.At(from)) {
		return f.first
	}
	stale := sort.Search(int(stop-from), func(i int) bool { return !f.follows(t.At(from + uint64(i))) })
	return m.labelAt(from + uint64(stale) - 1)
}

func (m *member) stintAfter(f *fall) stint {
	s := m.stint
	if !m.optional {
		return s
	}
	switch s.since = min(s.since, m.labelAt(s.first)); {
	case m.leftBefore(f):
		if s.until > f.To {
			// Its later events say nothing of the time to come.
			s.since, s.until, s.stop = min(s.since, f.To), f.To, min(max(m.track.Seek(0, f.To), s.first), s.stop)
		}
	case m.outdated() || f.follows(m.track.At(s.first)):
		// It was a member at the fall, however late it shows that.
		s.since = min(s.since, f.first)
	}
	return s
}

// leftBefore reports whether the member's stint ended before a setback. Its process may have shown that in a later run.
func (m *member) leftBefore(f *fall) bool {
	own := m.track.Setback()
	if !m.left() || m.stop <= own.Pos {
		return m.left()
	}
	if passed, measured := track.Passed(f.shown, m.track.At(m.stop-1)); measured && passed >= 0 {
		return false
	}
	// The last that it showed may be an earlier one, which ended above this.
	return own.To < f.To-leastSetback || own.To > f.To+leastSetback && m.until > f.toCome
}
