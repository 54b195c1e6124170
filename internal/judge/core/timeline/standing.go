package timeline

import (
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// claim is what the verdict of a violation said.
type claim struct {
	proven     bool
	likelihood verdict.Likelihood
	// uncited says that a fold stands for it, and cites another.
	// A group's witness cannot be tried again, so own has its verdict, if it may last long.
	uncited bool
	own     *verdict.Verdict
}

func claimOf(v *verdict.Verdict) claim { return claim{proven: v.Proven, likelihood: v.Likelihood()} }

func (c claim) outranks(o claim) bool {
	if c.proven != o.proven {
		return c.proven
	}
	return c.likelihood == verdict.Likely || o.likelihood != verdict.Likely
}

// Standing is how far a predicate has come, and what holds there.
type Standing struct {
	// It is judged up to Reached. All but clear time is published up to Decided, and everything up to Published.
	Reached, Decided, Published int64
	// Troubled is how far it is known to be violated or uncertain, or Dawn.
	Troubled int64
	// Ongoing says that its newest verdict is a violation, which may last beyond Published. Held is what its next verdict's would be.
	Ongoing bool
	Held    event.Range
	// Relay names the process whose events it waits for, if any.
	Relay string

	Status     verdict.Status
	Reason     verdict.Reason
	Message    string
	Proven     bool
	Likelihood verdict.Likelihood
	// Since is when the violation began.
	Since int64
}

// StopAt notes a label that may have more violations, though it may have had one already.
func (s *Standing) StopAt(label int64) {
	s.Decided, s.Published = min(s.Decided, label), min(s.Published, label)
}

// Quiet returns the standing of a predicate that has no line.
func Quiet(published, reached int64) Standing {
	return Standing{Reached: reached, Decided: reached, Published: published, Troubled: column.Dawn}
}

// Name returns the predicate as which the line now publishes, given the one with which it began.
func (l *Line[W]) Name(first *verdict.Predicate) *verdict.Predicate { return l.predicate(first) }

// Standing returns that of a line whose windows have reached a label. One with nothing to do need not have run since.
// Holds evaluates the states in force at a label. It is asked if a violation ends just there, since the next may begin at once.
func (l *Line[W]) Standing(reached int64, holds func(label int64) bool) Standing {
	s := Standing{Reached: reached, Held: l.held, Troubled: max(l.until[violated], l.doubted())}
	for i := range l.standing {
		s.Reached = min(s.Reached, l.until[l.standing[i].layer])
	}
	if len(l.queue) > 0 {
		head := &l.queue[0]
		if s.Reached = min(s.Reached, head.From); !head.wait.Need.Met() {
			s.Relay = head.relay()
		}
	}
	if l.lasting != nil {
		s.Reached = min(s.Reached, l.lasting.reached)
	}
	s.Reached = max(s.Reached, l.cursor)
	now, since, violates := l.violation(s.Reached)
	s.Decided, s.Published = l.published(s.Reached)
	if len(l.queue) > 0 {
		s.StopAt(l.queue[0].From)
	}
	s.Ongoing = violates && l.fold == nil && l.until[skewed] <= l.cursor
	if l.lasting != nil {
		l.lasting.describe(&s)
	}
	if !violates {
		now, since, violates = l.violation(s.Reached - 1)
		violates = violates && holds(s.Reached)
	}
	by := l.top(s.Reached - 1)
	if by == violated && !violates {
		for by++; by < layers && l.until[by] < s.Reached; {
			by++
		}
	}
	switch {
	case by > skewed && violates:
		s.Status, s.Since, s.Proven, s.Likelihood = verdict.Violated, since, now.proven, now.likelihood
	case by == doubted && l.messages[by] == verdict.Crossed, by == layers && s.Reached <= l.bridges && holds(s.Reached):
		// The condition holds, and no clock is at fault.
		s.Status, s.Since = verdict.Violated, l.since
	case by != away && by < layers:
		s.Status, s.Reason, s.Message = verdict.Uncertain, reasonOf[by], l.messages[by]
	}
	return s
}

// published returns Decided and Published.
func (l *Line[W]) published(reached int64) (decided, published int64) {
	if l.fold != nil {
		return l.fold.kept.From, l.fold.kept.From
	}
	if g := l.lasting; g != nil && len(g.pending) > 0 {
		reached = max(min(reached, g.pending[0].from), l.cursor)
	}
	if reached <= l.bridges {
		reached = max(min(reached, l.until[violated]), l.cursor)
	}
	published = max(l.cursor, min(l.until[away], reached))
	if l.until[skewed] <= published {
		published = max(published, min(l.until[violated], reached))
	}
	if l.doubted() > published {
		return published, published
	}
	return reached, published
}

// violation returns the surest that is published, and that may last beyond a label.
func (l *Line[W]) violation(at int64) (best claim, since int64, found bool) {
	consider := func(c claim, from int64) {
		if !found || c.outranks(best) {
			best, since, found = c, from, true
		}
	}
	if l.lasting != nil {
		for i := range l.lasting.tips {
			if k := &l.lasting.tips[i]; k.stretch.shown == violated && (k.grows || k.end > at) {
				consider(claim{proven: k.stretch.proven, likelihood: k.stretch.likelihood()}, k.stretch.since)
			}
		}
		return best, since, found
	}
	if l.until[violated] > at && l.longest.end > at {
		consider(l.longest.claim, l.since)
	}
	for i := range l.standing {
		if s := &l.standing[i]; s.layer == violated {
			consider(s.claim, l.since)
		}
	}
	return best, since, found
}

// ended is a violation whose end is known.
type ended struct {
	claim
	end int64
}

// noteEnd remembers a violation whose witness has stopped growing, since its end may lie beyond the windows so far.
func (l *Line[W]) noteEnd(by layer, said claim, end int64) {
	if by == violated && end >= l.longest.end {
		l.longest.proven, l.longest.likelihood, l.longest.end = said.proven, said.likelihood, end
	}
}

func (s *stretch) likelihood() verdict.Likelihood {
	if s.proven || s.unproven == nil {
		return verdict.LikelihoodOf(s.proven, false, 0)
	}
	return s.unproven.Likelihood()
}

// describe adds what the stretches show.
func (g *lasting[W]) describe(standing *Standing) {
	for _, s := range g.stretches {
		if s.shown != violated {
			continue
		}
		// A witness that is yet to come may join it.
		standing.Ongoing = standing.Ongoing || s.open && s.end >= standing.Published
		if held := s.heldUpTo(s.end); held != (event.Range{}) {
			standing.Held = held
		}
		if s.open {
			standing.Decided = max(min(standing.Decided, s.end), standing.Published)
		}
	}
}
