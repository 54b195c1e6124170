package timeline

import (
	"cmp"
	"slices"

	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/model/event"
)

// A relay's events may refute any of a stretch's witnesses, and leave no stretch, a shorter one or several.
// So a stretch that has only such witnesses keeps them all, and a late line joins those that pass once more.

// keepUndecided queues a witness that lacks a relay, behind the entry of its stretch.
func (g *lasting[W]) keepUndecided(s *stretch, f *Finding[W]) {
	if f.wait.Need.Met() {
		// What it lacks is lost.
		s.partial = true
		return
	}
	last := len(g.pending) - 1
	if last < 0 || g.pending[last].stretch != s {
		g.pending, last = append(g.pending, entry[W]{from: f.From, layer: relayed, stretch: s}), last+1
	}
	g.pending[last].undecided = append(g.pending[last].undecided, *f)
}

// holdUndecided keeps an entry's witnesses for their relay, if their stretch is published as one that lacks it.
func (l *Line[W]) holdUndecided(t *Turn, c Court[W], e *entry[W]) {
	s := e.stretch
	if s.shown != relayed || l.until[violated] > s.end || len(e.undecided) == 0 {
		return
	}
	late := l.lateLine(t, l.predicate(t.Predicate), cmp.Or(s.relay, e.undecided[0].relay()))
	late.reach = max(late.reach, s.reach)
	for i := range e.undecided {
		f := &e.undecided[i]
		f.partial = f.partial || s.partial
		late.hold(t, c, f)
	}
}

// retryStretches gives a late line's own the witnesses that are ready. Those that are stuck before one go too, and are held there.
func (l *Line[W]) retryStretches(t *Turn, c Court[W], late *lateLine[W], reached int64) {
	stuck := late.overtaken(t, c)
	for {
		var ready []Finding[W]
		if late.stretches == nil || !late.stretches.Blocked() {
			ready, stuck = late.takeReady(t, c, stuck)
		}
		if late.stretches == nil && len(ready) == 0 {
			return
		}
		l.runLateStretches(t, c, late, ready, reached)
		if len(ready) == 0 || len(late.queue) == 0 || l.yields(t) {
			if stuck > 0 {
				late.looksAt = t.Now
			}
			return
		}
	}
}

// takeReady takes some of the first candidates: so many that are stuck, and then those that no longer lack the line's relay.
func (late *lateLine[W]) takeReady(t *Turn, c Court[W], stuck int) (ready []Finding[W], left int) {
	for ; len(late.queue) > 0 && len(ready) < blockSize; late.pop(c) {
		f := &late.queue[0]
		if f.wait.Due() && f.trails(t) {
			break
		}
		f.refresh(t, c)
		switch {
		case !f.foreseen && f.over(t):
		case stuck > 0, f.foreseen, f.relay() != late.relay && !f.wait.Need.Unanswered():
			ready = append(ready, Finding[W]{From: f.From, Witness: f.Witness, Adjoins: f.Adjoins, Late: true, partial: f.partial})
		case f.wait.Need.Unanswered():
			late.foresee(t, c)
			return ready, 0
		default:
			return ready, 0
		}
		late.looksAt, stuck = t.Now+lookEvery, max(stuck-1, 0)
	}
	return ready, stuck
}

func (l *Line[W]) runLateStretches(t *Turn, c Court[W], late *lateLine[W], ready []Finding[W], reached int64) {
	if late.stretches == nil {
		late.stretches = &Line[W]{}
		late.stretches.Reset(ready[0].From)
	}
	turn := *t
	turn.Skipped, turn.Lost = event.Range{}, event.Range{}
	turn.Predicate, turn.Late, turn.retries, turn.Reach = late.predicate, true, true, late.reach
	turn.Limit, turn.Rest, turn.Searched, turn.Owes, turn.Paused = column.Dusk, column.Dusk, column.Dawn, false, false
	switch {
	case len(late.queue) > 0:
		turn.To = late.queue[0].From
	case l.lasting != nil && slices.ContainsFunc(l.lasting.stretches, func(s *stretch) bool { return s.shown == relayed }):
		turn.To = reached
	default:
		turn.Limit = t.To
	}
	again := late.stretches
	again.Run(&turn, c, ready)
	if l.yielded = l.yielded || again.yielded; again.lasting == nil && !again.Waits() {
		late.stretches = nil
	}
}
