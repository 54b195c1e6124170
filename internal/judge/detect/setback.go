package detect

import (
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// When the cluster's time is set back, a predicate begins again from there. Its verdicts may not go back. So until
// that time has passed the last of them, each takes the next nanosecond, and only its intervals say when it was.

// leastSetback is how far a predicate must be ahead of its processes for that. Less is waited out.
const leastSetback = longestSpan / 2

// overtaken reports whether the verdicts so far are dated well after a label.
func (t *timeline) overtaken(label int64) bool {
	return t.lastFrom != math.MinInt64 && t.lastFrom-leastSetback > label
}

// noteSetback moves a process's stints back with its labels. No group has been empty since then.
func (d *Detector) noteSetback(is *presence, back track.Setback) {
	is.moveBack(back.To)
	for r, g := range d.openTenures {
		switch {
		case g.vacant:
			if g.until = max(min(g.until, back.To), g.since); g.whole != nil {
				// The group's own search takes over.
				g.whole.endBy(max(g.until, g.whole.decidedTo()))
				d.schedule(g.whole)
			}
		case r.over == rules.All && g.decided >= back.From-r.reach():
			d.rewindEmpty(g, back.To)
		}
	}
}

// rewindEmpty lets a group that was empty when the time went back be searched from a label on.
func (d *Detector) rewindEmpty(g *tenure, to int64) {
	if p := g.whole; p != nil {
		if p.begun || p.parked || p.successor != nil {
			return
		}
		// A newcomer has started it, and it waits for the time to catch up.
		d.retire(p)
	}
	g.decided = to
	for i := range d.departures {
		// Those that left before the fall must not seem to be members of the time that is now to come.
		gone := &d.departures[i]
		if is := &d.watchersOf(gone.track).presence; gone.until > to+leastSetback && gone.until == is.until && g.matches(gone.track) {
			is.moveBack(to)
			gone.until = to
		}
	}
}

func (p *presence) moveBack(to int64) {
	moveBack := func(s *stint) {
		if s.since = min(s.since, to); s.left() {
			s.until = min(s.until, to)
		}
	}
	moveBack(&p.stint)
	for i := range p.earlier {
		moveBack(&p.earlier[i])
	}
}

// repeatedTo returns the end of the verdicts so far for a search's members, if it is going over
// that time again since the cluster's was set back. Otherwise it returns math.MinInt64.
func (d *Detector) repeatedTo(w *wide) int64 {
	end := int64(forever)
	for _, m := range w.members {
		if s := m.track.Setback(); s.To <= w.moment && w.moment < s.From-leastSetback {
			end = min(end, s.From)
		}
	}
	if end == forever || w.belated() {
		return math.MinInt64
	}
	if reached, known := d.endings.reached[hashOf(w.name)]; known {
		return max(reached, min(reached+longestSpan, end)) + 1
	}
	return math.MinInt64
}

func latestSetback(tracks []*track.Track) (back track.Setback) {
	for _, t := range tracks {
		s := t.Setback()
		back = track.Setback{From: max(back.From, s.From), To: max(back.To, s.To)}
	}
	return back
}

// setbackOf returns how the cluster's time has gone back since the predicate began, once none of its processes has
// labels from before that. ahead says that it has decided time which is now still to come.
func (p *predicate) setbackOf(tracks []*track.Track) (back track.Setback, ahead, ok bool) {
	if !p.hasDecided() || p.belated() {
		return back, false, false
	}
	back = latestSetback(tracks)
	if back.From == 0 || back.From < p.at-p.rule.reach() || back.To == p.since {
		return back, false, false
	}
	newest, fallen := back.To, back.To
	for _, t := range tracks {
		if absent(t) {
			return back, false, false
		}
		if newest = max(newest, newestLabel(t)); t.Setback().To == back.To {
			fallen = max(fallen, newestLabel(t))
		}
	}
	margin := p.rule.reach() + leastSetback
	if p.at > fallen+margin {
		// It can begin again only by going back, for which it waits until the others have fallen too.
		ahead = p.at > newest+margin
		return back, ahead, ahead
	}
	return back, false, back.From > newest+margin && p.since < back.To
}

// goBack publishes the time that can no longer be judged as uncertain, and moves to where judging goes on.
func (p *predicate) goBack(h *hand, back track.Setback) {
	p.coverInDoubt(h, verdict.Skew, max(back.From, p.at+1))
	p.publish(h)
	p.lastFrom, p.from, p.at = max(p.lastFrom, p.at), back.To, back.To
	p.giveWay(track.Setback{From: min(back.From, h.movedUpTo), To: back.To})
}

// beginAgain makes the predicate like one that starts where it stands. It then follows that setback no more.
func (p *predicate) beginAgain(h *hand, back track.Setback) {
	p.publish(h)
	p.begun, p.since, p.mute, p.current = false, back.To, p.at, condition{}
}

// followSetback starts the pair afresh if the cluster's time has gone back under it.
func (p *pair) followSetback(h *hand) {
	back, ahead, _ := p.setbackOf(p.track[:])
	if !ahead || p.task != none || p.held != nil {
		return
	}
	p.goBack(h, back)
	p.beginAgain(h, back)
	p.sweep, p.ahead, p.inquiries = sweep{redo: afresh}, nil, nil
	for s, t := range p.track {
		p.next[s] = t.Seek(0, p.at)
		p.alerted = max(p.alerted, newestLabel(t))
	}
}

// followSetback starts the search afresh if the cluster's time has gone back. Even if it had not come
// so far, its skylines hold what was said of the time that is now still to come.
func (w *wide) followSetback(h *hand) {
	if !slices.ContainsFunc(w.members, func(m *member) bool { return m.track.Setback().From > w.at-w.rule.reach() }) {
		return
	}
	back, ahead, ok := w.setbackOf(w.staying())
	if !ok || !ahead && !w.spansSetback(w.since) {
		return
	}
	if ahead {
		if w.goBack(h, back); w.roster != nil {
			w.roster.left = noBoundary
		}
	}
	w.beginAgain(h, back)
	w.moment = w.at
	w.absorbAgain(back, w.at)
	// Its members may have changed.
	h.turn.more = true
}

// forgetSetBackTime makes a search that has yet to begin drop what was said of the time that is now still to come.
func (w *wide) forgetSetBackTime() {
	if w.begun || w.belated() || !w.spansSetback(math.MinInt64) {
		return
	}
	back := latestSetback(w.staying())
	if toCome := w.toCome(back); back.From != w.forgot && back.From > toCome && w.slack.highest(toCome, back.From) != ground {
		// It then follows that setback no more.
		w.since = max(w.since, back.To)
		w.absorbAgain(back, w.mute)
		w.forgot = back.From
	}
}

func (w *wide) staying() (tracks []*track.Track) {
	for m := range w.everyone {
		if !m.left() {
			tracks = append(tracks, m.track)
		}
	}
	return tracks
}

// toCome returns a label that none of the staying members has reached since a setback.
func (w *wide) toCome(back track.Setback) int64 {
	newest := back.To
	for _, t := range slices.DeleteFunc(w.staying(), absent) {
		newest = max(newest, newestLabel(t))
	}
	return newest + w.rule.reach() + leastSetback
}

// spansSetback reports whether a stint has labels that fell, but not as far as the given one.
// A process that returns shows a fall which the search may have followed long before, and then has no such stint.
func (w *wide) spansSetback(after int64) bool {
	for m := range w.everyone {
		if own := m.track.Setback(); m.first < own.Pos && after < own.To && own.To < m.until {
			return true
		}
	}
	return false
}

// absorbAgain sums up the members' events from a label on, as a setback has left them.
func (w *wide) absorbAgain(back track.Setback, from int64) {
	toCome := w.toCome(back)
	*w = wide{predicate: w.predicate, members: w.members, roster: w.roster, moment: w.moment, waivedTo: min(w.waivedTo, from)}
	for m := range w.everyone {
		s := m.stint
		if m.optional {
			s.since = min(s.since, m.labelAt(s.first))
		}
		if s.until > back.To && m.leftBefore(back, toCome) {
			// It left before the time went back, and its later events say nothing of the time to come.
			s.since, s.until, s.stop = min(s.since, back.To), back.To, min(max(m.track.Seek(0, back.To), s.first), s.stop)
		}
		*m = member{wide: w, track: m.track, stint: s, optional: m.optional, hint: s.first, floor: s.first}
		m.absorbed = min(max(m.track.Seek(0, from), s.first), s.stop)
		m.absorb()
	}
}

// leftBefore reports whether the member's stint ended before a setback. Its process may have shown that in a later run.
func (m *member) leftBefore(back track.Setback, toCome int64) bool {
	own := m.track.Setback()
	// The last that it showed may be an earlier one, which ended above this.
	missed := own.To < back.To-leastSetback || own.To > back.To+leastSetback && m.until > toCome
	return m.left() && (missed || m.stop <= own.Pos)
}
