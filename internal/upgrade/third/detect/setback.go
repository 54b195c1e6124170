package detect

import (
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/upgrade/third/track"
)

// When the cluster's time is set back, a predicate begins again from there. Its verdicts may not go back. So until
// that time has passed the last of them, each takes the next nanosecond, and only its intervals say when it was.

// leastSetback is how far a predicate must be ahead of its processes for that. Less is waited out.
const leastSetback = longestSpan / 2

// overtaken reports whether the verdicts so far are dated well after a label.
func (t *timeline) overtaken(label int64) bool {
	return t.lastFrom != math.MinInt64 && t.lastFrom-leastSetback > label
}

// noteSetback moves a process's stints back with its labels.
func (d *Detector) noteSetback(t *track.Track, back track.Setback) {
	d.watchersOf(t).moveBack(back.To)
	d.rewindGroups(t, back)
}

// rewindGroups follows a process's setback in the groups that were empty. None has been since then.
func (d *Detector) rewindGroups(t *track.Track, back track.Setback) {
	for r, g := range d.openTenures {
		switch {
		case g.vacant:
			if g.until = max(min(g.until, back.To), g.since); g.whole != nil {
				// The group's own search takes over.
				g.whole.endBy(max(g.until, g.whole.decidedTo()))
				d.schedule(g.whole)
			}
		case r.over == rules.All && g.decided >= back.From-r.reach():
			d.rewindEmpty(t, r, g, back.To)
		}
	}
}

// rewindEmpty lets a group that was empty when the time went back be searched from a label on.
func (d *Detector) rewindEmpty(t *track.Track, r *rule, g *tenure, to int64) {
	p := g.whole
	if p != nil {
		if p.begun || p.parked || p.successor != nil {
			return
		}
		// A newcomer has started it, and it waits for the time to catch up.
		d.retire(p)
	}
	g.decided = to
	for i := range d.departures {
		if gone := &d.departures[i]; gone.until > to+leastSetback && gone.until == d.watchersOf(gone.track).until && g.matches(gone.track) {
			d.moveDeparture(gone, to)
		}
	}
	if p != nil {
		(&admission{Detector: d, track: t}).search(r, g)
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

// showsAt reports whether a setback is at an event of the process. One that it shares from a fellow member may be past its last.
func showsAt(t *track.Track, back track.Setback) bool {
	e := t.At(back.Pos)
	return e.OK() && e.Label() == back.To
}

func latestSetback(tracks []*track.Track) (back track.Setback) {
	for _, t := range tracks {
		s := t.Setback()
		back = track.Setback{From: max(back.From, s.From), To: max(back.To, s.To), Peak: max(back.Peak, s.Peak)}
	}
	return back
}

// setbackOf returns how the cluster's time has gone back since the predicate began. ahead says that it has
// decided time which is now still to come, and that none of its processes has labels from before the fall.
func (p *predicate) setbackOf(tracks []*track.Track) (back track.Setback, ahead bool) {
	if !p.hasDecided() || p.belated() {
		return back, false
	}
	back = latestSetback(tracks)
	if back.From == 0 || back.Peak < p.at-p.rule.reach() || slices.ContainsFunc(tracks, absent) {
		return back, false
	}
	return back, p.at > p.toCome(back, tracks)
}

// toCome returns a label that none of the processes has reached since a setback.
func (p *predicate) toCome(back track.Setback, tracks []*track.Track) int64 {
	newest := back.To
	for _, t := range tracks {
		if !absent(t) {
			newest = max(newest, newestLabel(t))
		}
	}
	return newest + p.rule.reach() + leastSetback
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
	switch back, ahead := p.setbackOf(p.track[:]); {
	case p.task != none || p.held != nil:
		return
	case ahead && (back.To != p.since || !p.advanced):
		p.goBack(h, back)
		p.beginAgain(h, back)
	case p.startsAtFallenReturn(h):
		p.at = max(latestSetback(p.track[:]).To, p.rule.since)
		p.begun, p.from, p.since, p.mute = false, p.at, p.at, p.at
	default:
		return
	}
	p.sweep, p.ahead, p.inquiries = sweep{redo: afresh}, nil, nil
	for s, t := range p.track {
		p.next[s] = t.Seek(0, p.at)
		p.alerted = max(p.alerted, newestLabel(t))
	}
}

// startsAtFallenReturn reports whether the pair has yet to start at a member's return, which a setback has since moved.
// If either has joined since the fall, another version judges that time.
func (p *pair) startsAtFallenReturn(h *hand) bool {
	joinedSince := func(t *track.Track) bool { return h.watchers[t.Index].first >= t.Setback().Pos }
	if p.hasDecided() || p.belated() || p.mute <= p.rule.since || slices.ContainsFunc(p.track[:], joinedSince) {
		return false
	}
	back := latestSetback(p.track[:])
	return p.toCome(back, p.track[:]) < p.mute && p.mute <= back.Peak
}
