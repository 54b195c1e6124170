package detect

import (
	"slices"

	"github.com/skewmon/skewmon/internal/judge/track"
)

// examine looks for a witness whose latest start is the moment, and returns the
// next moment worth a look, at most end. That is the same moment if the turn ran
// out on the way to it. It reports false if it must wait.
func (w *wide) examine(h *worker, end int64, measured bool) (next int64, ok bool) {
	t, n, slack := w.moment, len(w.members), w.openingSlack()
	if cap(h.cites) < n {
		h.cites = make([]cite, n)
	}
	cites := h.cites[:n]
	// Always asking the same few members first keeps their chunks in memory.
	for k := -1; k < n; k++ {
		i := k
		if k < 0 {
			i = w.blocker
		}
		m := w.members[i]
		hint := m.hint
		e := m.lastSatisfying(h, t, slack)
		if m.hint-hint > longJump && h.work >= h.share {
			return t, true
		}
		if !e.OK() {
			w.blocker = i
			return m.nextOpening(h, t+1, end, wanted{satisfying: true}), true
		}
		cites[i] = cite{from: e, start: startOf(e, m.floor)}
	}
	before := h.work
	settled := w.settledTo == t+1 || w.settle(h, cites, measured)
	if w.current == (condition{}) {
		w.noteWaste(h, h.work-before)
	}
	if !settled {
		return 0, false
	}
	w.suspects, w.settledTo = nil, 0
	if w.current == (condition{}) && !w.uncross(h) {
		w.settledTo = t + 1
		return 0, false
	}
	if w.current != (condition{}) {
		return t + 1, true
	}
	return w.nextCandidate(h, end), true
}

// openingSlack is how far from the moment an opening with that label may have happened.
func (w *wide) openingSlack() int64 {
	if !w.rule.refute {
		return w.rule.reach()
	}
	return min(w.rule.reach(), w.clocks.Slack(w.moment, w.moment+w.rule.reach())+w.rule.labelError())
}

// nextCandidate returns the label, at most end, of the next opening after the moment
// that might begin a witness. If some member has just stopped satisfying the rule,
// that is only an opening too close to the stop, until the member satisfies it again.
func (w *wide) nextCandidate(h *worker, end int64) int64 {
	var stop track.At
	for i := range w.members {
		m := w.members[i]
		e := m.track.At(m.hint - 1)
		if e.Has(track.Unknown) || e.Class(&w.rule.matcher) == holds {
			continue
		}
		if e = e.Opening(); !stop.OK() || e.Label() < stop.Label() {
			stop, w.blocker = e, i
		}
	}
	next := w.members[w.blocker].nextOpening(h, w.moment+1, end, wanted{satisfying: true})
	for i := range w.members {
		next = w.members[i].nextOpening(h, w.moment+1, next, wanted{satisfying: true, near: stop})
	}
	return next
}

// lastSatisfying returns the last event, up to label t, after which the member
// satisfied the rule, unless that was too long ago to overlap an opening that is
// within slack of t.
func (m *member) lastSatisfying(h *worker, t, slack int64) track.At {
	r := m.wide.rule
	for e := m.seek(h, t); e.OK() && !e.Has(track.Bad); e = e.Prev() {
		if e.Class(&r.matcher) == holds {
			return e
		}
		if e.Pos() <= m.floor || e.Has(track.Stepped) {
			break
		}
		// Labels rule it out only where bounds tie them down. Otherwise it takes readings.
		near := slack + m.wide.slackOf(e.Clock()) + min(e.Overhang(), r.reach())
		if near < r.reach() && t-e.Label() > near || m.wide.clocks.Since(e, t) > r.reach() {
			break
		}
	}
	return track.At{}
}

// settle publishes the witness that the members' latest satisfying intervals lead
// to, if there is one. It reports false if it must wait.
func (w *wide) settle(h *worker, cites []cite, measured bool) bool {
	if !w.citeEarlierRuns(h, cites, measured) {
		return false
	}
	f := w.narrow(h, cites, w.resume(h, cites))
	if h.turn.more {
		return false
	}
	if f.outcome == apart || w.foundBefore(cites) || w.endedBeforeLeaving(cites) {
		return true
	}
	return w.report(h, &f, cites, measured, w.moment)
}

// report publishes a witness from a label on. It reports false if it must wait.
func (w *wide) report(h *worker, f *finding, cites []cite, measured bool, from int64) bool {
	if w.isInherited(cites) && f.outcome <= possible {
		w.current, w.lastFrom = f.condition(), max(w.lastFrom, from)
		return true
	}
	if !w.isNews(h, cites) {
		w.retellWitness(h, f, cites)
		if w.inForce(cites) {
			w.current = f.condition()
		}
		return true
	}
	if f.partial = !w.complete(h); !f.partial && f.outcome != possible && f.outcome < nearMiss {
		clears, awaited := w.clearsBoundaries(h, cites)
		if f.partial = !clears; awaited != nil {
			w.waits = [2]*track.Track{awaited}
			return false
		}
	}
	if f.partial && f.outcome == proofPending {
		f.outcome = possible
	}
	if w.waits = [2]*track.Track{}; h.awaits(&w.predicate, f, cites) {
		return false
	}
	w.noteAhead(h, cites)
	if found := h.conclude(&w.predicate, f, cites, measured, from); w.inForce(cites) {
		w.current = found
	}
	return true
}

// inForce reports whether these are the members' intervals at the moment.
func (w *wide) inForce(cites []cite) bool {
	for i := range cites {
		if cites[i].from.Pos() != w.members[i].hint-1 {
			return false
		}
	}
	return true
}

// outlasts reports whether intervals that all began before the moment may be a witness of it.
// One that ends with its process's incarnation, or in a gap, says nothing of the time after that.
// The search passes a newest ready event only if it was such an end, though the process may be running again.
func (w *wide) outlasts(cites []cite) bool {
	if !w.afresh && (!w.resumed || !w.inForce(cites)) {
		return false
	}
	return !slices.ContainsFunc(cites, func(c cite) bool {
		next := c.from.Next()
		return c.from.Label() < w.moment && (!next.OK() || next.Has(track.Break))
	})
}

// narrow replaces intervals until they are not apart. Where one ended before
// another began, the first has no later one to offer, so the second must give way
// to an earlier.
func (w *wide) narrow(h *worker, cites []cite, s *suspects) finding {
	for {
		x := w.latest(cites)
		latest := cites[x].start
		if latest.Label() != w.moment && !w.outlasts(cites) {
			return finding{outcome: apart}
		}
		f := w.retest(h, cites, x, s)
		if f.outcome != apart && !h.turn.more {
			f = w.judgeAround(h, cites, x, s)
		}
		if f.outcome != apart {
			return f
		}
		// Messages order nothing across a restart, so an earlier incarnation may
		// succeed where this one failed.
		if c := cites[f.end]; w.giveWay(&c, w.members[f.end], latest, true) {
			other := slices.Clone(cites)
			other[f.end] = c
			if f := w.detour(h, other); f.outcome != apart || h.turn.more {
				copy(cites, other)
				return f
			}
		}
		old := cites[f.start].from
		if !w.giveWay(&cites[f.start], w.members[f.start], latest, false) {
			return f
		}
		s.gaveWay(&f, cites, x, old)
	}
}

// detour is narrow for intervals of which one is from an earlier incarnation. The number of
// such tries can double with each restart within epsilon. So those that fail are
// remembered, and the search can stop after any of them and go on in the next turn.
func (w *wide) detour(h *worker, cites []cite) finding {
	mark := w.sightingOf(cites).mark ^ uint64(w.moment)
	_, known := slices.BinarySearch(w.deadEnds, mark)
	if known {
		return finding{outcome: apart}
	}
	f := w.narrow(h, cites, &suspects{})
	if f.outcome == apart && !h.turn.more {
		i, _ := slices.BinarySearch(w.deadEnds, mark)
		w.deadEnds, h.turn.more = slices.Insert(w.deadEnds, i, mark), h.work >= h.share
	}
	return f
}

func (w *wide) latest(cites []cite) int {
	x := 0
	for i := range cites {
		if cites[i].start.Label() > cites[x].start.Label() {
			x = i
		}
	}
	return x
}

// judgeAround judges intervals of which number x starts last. Most are ruled out
// by an end that comes before that start, so it tries those first.
func (w *wide) judgeAround(h *worker, cites []cite, x int, s *suspects) finding {
	for i := range cites {
		if o, _ := w.rule.byClocks(w.extendAround(h, cites, i, x), cites[x].start); i != x && o == apart {
			return finding{outcome: apart, end: i, start: x}
		}
	}
	if len(cites) > crowd && !s.listed {
		s.list(cites, x, w.rule.epsilon)
		if f := w.retest(h, cites, x, s); f.outcome == apart || h.turn.more {
			return f
		}
	}
	return w.judgeSuspects(h, cites, s)
}

// extendAround extends interval i as far as the latest start, that of x, requires.
func (w *wide) extendAround(h *worker, cites []cite, i, x int) *cite {
	target := cites[x].start
	if i == x {
		target = cites[(x+1)%len(cites)].start
	}
	// The group's clocks agree at the moment, though a pair's own range might not say so.
	c := &cites[i]
	c.good = w.members[i].hint
	c.extend(h, w.rule.epsilon, target, w.beside(h, i))
	return c
}

// beside returns another member's event at the moment, against whose clock that of member i is checked.
func (w *wide) beside(h *worker, i int) track.At {
	return w.members[(i+1)%len(w.members)].seek(h, w.moment)
}

// giveWay moves c to the member's previous satisfying interval, or with restart
// to one from an earlier incarnation. It reports whether there is one that may
// overlap the latest start.
func (w *wide) giveWay(c *cite, m *member, latest track.At, restart bool) bool {
	horizon := track.HorizonOf(latest, w.rule.epsilon, w.rule.refute)
	own, _ := c.from.Name()
	for e := earlier(c.from, m.floor, &horizon); e.OK(); e = earlier(e, m.floor, &horizon) {
		if stream, _ := e.Name(); e.Class(&w.rule.matcher) == holds && (!restart || stream != own) {
			*c = cite{from: e, start: startOf(e, m.floor)}
			return true
		}
	}
	return false
}
