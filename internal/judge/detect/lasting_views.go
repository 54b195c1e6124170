package detect

import (
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/judge/budget"
	"github.com/skewmon/skewmon/internal/judge/groupskew"
	"github.com/skewmon/skewmon/internal/judge/skyline"
	"github.com/skewmon/skewmon/internal/judge/stretch"
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// Lead implements stretch.Messages. It follows no relay, or a verdict would depend on whether that was saved in time.
// Without the chain, a stretch is only less certain.
func (s *stretches) Lead(e, f track.At) bool {
	if !track.Direct(e, f) {
		return false
	}
	cause, steps := s.h.walker.HappenedBefore(e, f)
	s.h.work += steps / walkSteps
	return cause.Answer == track.Yes
}

// pairView is a pair as a stretch.Pair.
type pairView struct{ *stretches }

func (v pairView) pair() *pair {
	if l, ok := v.p.body.(*late); ok {
		return &l.pair
	}
	return v.p.body.(*pair)
}

func (v pairView) Track(side int) *track.Track { return v.pair().track[side] }

func (v pairView) Holds(events [2]track.At) bool {
	holds, cost, err := v.p.rule.matcher.EvaluateOn(v.pair().linkFrom(0), events[0].State(), events[1].State())
	v.h.work += budget.Units(cost)
	return holds && err == nil
}

// awaitsSending makes the pair wait if a message between its two sides, up to side s's next event, was sent by an event that
// is not saved yet. Lead believes a stamp only once it can be checked, and the Tracker cannot wait in the middle of a step.
func (p *pair) awaitsSending(h *worker, c *cursor, s int) bool {
	receipts := c.prev
	receipts[s] = c.next[s]
	for side, e := range receipts {
		sender := p.track[1-side]
		if e.OK() && !sender.Silenced() && !p.gone(h.watchers, 1-side) && track.AwaitsDirect(sender, e, e.Label()+p.rule.reach()) {
			p.waits[1-side] = sender
			return true
		}
	}
	return false
}

// stepStretches shows the Tracker where the sweep stands. The reason and covering are those of the next cell, as in step.
func (p *pair) stepStretches(h *worker, c *cursor, reason verdict.Reason, covering bool) {
	if p.stretches == nil {
		return
	}
	if p.window || !c.prev[0].OK() || !c.prev[1].OK() {
		p.stopStretches(h)
		return
	}
	s := p.tracker(h)
	s.PairStep(pairView{s}, stretch.Step{Prev: &c.prev, Next: &c.next, Known: reason == verdict.None && covering, Status: p.current.status})
	s.show(false)
}

// groupView is an `all` rule's predicate as a stretch.Group.
type groupView struct{ *stretches }

func (v groupView) wide() *wide { return v.p.body.(*wide) }

func (v groupView) Len() int { return len(v.wide().members) }

func (v groupView) Track(i int) *track.Track { return v.wide().members[i].track }

func (v groupView) Weight(e track.At) stretch.Weight { return v.p.rule.weigh(e) }

func (v groupView) Need() stretch.Weight {
	if v.Unanimous() {
		return stretch.Weight(v.Len())
	}
	return v.p.rule.count.Need()
}

func (v groupView) Unanimous() bool { return v.wide().count == nil }

// Trusts looks for the early messages that the search has not come to, or that a count goes on in spite of.
// Any other doubt of a clock either ends the stretch, or comes from bounds that a proof allows for.
func (v groupView) Trusts(i int, e, next track.At) bool {
	w := v.wide()
	if w.count != nil && (e.Clock().Astray || next.Clock().Astray || w.members[i].disputed.Highest(e.Label(), next.Label()) != skyline.Ground) {
		return false
	}
	early := func(m *member) (unexplained bool) {
		next.EarlyStampsOf(m.track, w.rule.epsilon, func(s event.Stamp) {
			blamed, _ := track.DisputeOf(next, s).BlamesAt(next.Label(), next.Track(), m.track, w.eachTrack, w.rule.epsilon)
			unexplained = unexplained || w.count == nil || blamed
		})
		return unexplained
	}
	return e.Pos() >= w.members[i].floor && (!next.Has(track.Early) || !slices.ContainsFunc(w.members, early))
}

func (v groupView) Whole() (event.Range, bool) {
	w, whole := v.wide(), event.Range{Lo: math.MinInt64, Hi: forever}
	// Another member can only add to a count.
	if w.roster == nil || w.count != nil {
		return whole, true
	}
	// The members' clocks at the moment say where a boundary lies among their labels.
	present := make([]cite, 0, len(w.members))
	for _, m := range w.members {
		if e := m.track.At(max(m.hint, m.track.Oldest()+1) - 1); e.OK() {
			present = append(present, cite{from: e})
		}
	}
	left, margin := w.roster.left.boundary, w.joiningTime()
	_, leftBy := w.labelled(left, present)
	// The search knows of no leaving that came well before it began.
	whole.Lo = max(left.label+left.slack+margin, leftBy+margin, w.goneBy(present), w.roster.unknownTo, w.since)
	whole.Hi = max(w.knownGroupTo(v.h), w.at)
	for _, m := range w.roster.waiting {
		whole.Hi = min(whole.Hi, w.earliestJoining(m, present)-margin)
	}
	return whole, w.complete(v.h)
}

// earliestJoining returns the label of the present members at which another may have joined.
func (w *wide) earliestJoining(m *member, present []cite) int64 {
	joined, _ := w.labelled(w.boundaryAt(m.track, m.first, m.since), present)
	first := m.track.At(m.first)
	switch disputed := func(c cite) bool { return !c.from.Track().Undisputed() }; {
	case !first.OK():
		return joined
	case first.Has(track.Bad) || slices.ContainsFunc(present, disputed):
		// One of them may have heard of it before its label.
		return joined - groupskew.LongestStagger
	}
	return min(joined, m.since-max(soonerBy(first), first.Clock().Lead().Shown()))
}

// number gives each of a witness's intervals its member's index.
func (w *wide) number(cites []stretch.Cite) {
	next := 0
	for i := range cites {
		for w.members[next].track != cites[i].Last.Track() {
			next = (next + 1) % len(w.members)
		}
		cites[i].Member = next
	}
}

// goesOn reports whether the group still has members after the change at the moment.
func (w *wide) goesOn() bool {
	for m := range w.everyone {
		if !m.optional || m.since <= w.moment && w.moment < m.leaves() {
			return true
		}
	}
	return false
}

// stopAtEnd ends the stretches once members have ended without which they cannot go on.
func (w *wide) stopAtEnd(h *worker) {
	if !slices.ContainsFunc(w.members, func(m *member) bool { return !m.track.Silenced() }) {
		// Nothing more is waited for that could decide a short one.
		w.settleStretches(h, true)
	} else if w.count == nil || !slices.ContainsFunc(w.members, func(m *member) bool { return !m.passed }) {
		w.stopStretches(h)
	}
}
