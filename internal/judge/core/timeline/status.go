package timeline

import (
	"math"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core/cause"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/trial"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// Waits reports whether it must run when other processes' events are saved, or time passes.
func (l *Line[W]) Waits() bool {
	return len(l.queue) > 0 || len(l.late) > 0 || l.fold != nil || l.lasting.due() < math.MaxInt64
}

// Wait is what a line waits for.
type Wait struct {
	// sooner is what some candidate lacks besides a relay that is cut off.
	need, sooner cause.Need
	due          time.Duration
	// held is the least label of a candidate whose time is published, or Dusk.
	held int64
	// window says that its stretches or its fold may end with any window, though nothing is found there.
	window bool
}

// ForWindow reports whether any window may end it.
func (w Wait) ForWindow() bool { return w.window }

// Wait returns what must happen before a line that Waits has anything to do, unless it gets a window.
func (l *Line[W]) Wait() Wait {
	w := Wait{due: l.lasting.due(), held: column.Dusk, window: len(l.queue) == 0 && (l.lasting != nil || l.fold != nil)}
	if l.fold != nil {
		w.due = l.fold.due
	}
	for _, late := range l.late {
		if len(late.queue) > 0 {
			w.held = min(w.held, late.queue[0].From)
		}
		if len(late.queue) != 1 || len(late.blocks) > 0 || late.stretches != nil || late.queue[0].wait.Sooner.Stream != nil {
			w.due = min(w.due, late.looksAt)
		}
	}
	l.heads(func(f *Finding[W]) {
		if w.need.Stream != nil {
			// It has room for one event, so a line that needs more is asked at each step.
			w.due = 0
		}
		w.need, w.due = f.wait.Need, min(w.due, f.due)
	})
	for i := 0; i < min(len(l.queue), mostForeseen) && w.sooner.Stream == nil && l.awaitsAbsent(); i++ {
		if r := &l.queue[i].wait; r.Sooner.Stream != nil {
			w.sooner = r.Sooner
		} else if !r.Firm {
			w.sooner = r.Need
		}
	}
	return w
}

// Over reports whether that may have happened.
func (w Wait) Over(now time.Duration, t *Terms) bool {
	return now >= w.due || w.held < t.Abandoned || w.need.Stream != nil && w.need.Met() || w.sooner.Stream != nil && w.sooner.Met()
}

// heads visits the first candidate of each queue.
func (l *Line[W]) heads(visit func(*Finding[W])) {
	if len(l.queue) > 0 {
		visit(&l.queue[0])
	}
	for _, late := range l.late {
		if len(late.queue) > 0 {
			visit(&late.queue[0])
		}
		if late.stretches != nil {
			late.stretches.heads(visit)
		}
	}
}

// Oldest returns the least label of a candidate that it has yet to try, or Dusk.
func (l *Line[W]) Oldest() int64 {
	oldest := int64(column.Dusk)
	if len(l.queue) > 0 {
		oldest = l.queue[0].From
	}
	for _, late := range l.late {
		if len(late.queue) > 0 {
			oldest = min(oldest, late.queue[0].From)
		}
		if again := late.stretches; again != nil {
			if oldest = min(oldest, again.Oldest()); again.lasting != nil {
				oldest = min(oldest, again.lasting.reached)
			}
		}
	}
	if l.lasting != nil {
		for _, e := range l.lasting.pending {
			if len(e.undecided) > 0 {
				oldest = min(oldest, e.from)
			}
		}
	}
	return oldest
}

// Status is how far a line has come, and what it needs.
type Status struct {
	Predicate *verdict.Predicate
	// Published is the label up to which its verdicts are out, and Oldest is as for the line.
	Published, Oldest int64
	// Holds says that it has found something which it has yet to publish under the predicate's own name.
	Holds bool
	// Line gives the events that its candidates lack. That takes time for those that are held, so it is left to those who ask.
	Line interface{ Needs(visit func(Need)) }
}

// Need is an event that a candidate of some time lacks.
type Need struct {
	cause.Need
	From int64
	// Late says that the time is published as uncertain.
	Late bool
	// Due is when its patience ends.
	Due time.Duration
}

// Status returns that of the line of a predicate.
func (l *Line[W]) Status(p *verdict.Predicate) Status {
	s := Status{Predicate: l.predicate(p), Published: l.cursor, Oldest: l.Oldest(), Holds: len(l.queue) > 0 || l.fold != nil}
	s.Holds = s.Holds || l.lasting != nil && len(l.lasting.pending) > 0
	s.Line = l
	return s
}

// Needs gives the events that its candidates lack. It has those of all that are held, so that they can be fetched at once, but only the earliest of a block.
func (l *Line[W]) Needs(visit func(Need)) {
	add := func(r *trial.Result, n Need) {
		if n.Need = r.Need; !n.Met() {
			visit(n)
		}
		if n.Need = r.Sooner; n.Late && !n.Met() {
			visit(n)
		}
	}
	addAll := func(findings []Finding[W]) {
		for i := range findings {
			f := &findings[i]
			add(&f.wait, Need{From: f.From, Late: f.Late, Due: f.due})
		}
	}
	addAll(l.queue[:min(len(l.queue), mostForeseen)])
	for _, late := range l.late {
		addAll(late.queue)
		for _, b := range late.blocks {
			add(&b.wait, Need{From: b.from, Late: true, Due: time.Duration(b.last.due) * time.Second})
		}
		if late.stretches != nil {
			late.stretches.Needs(visit)
		}
	}
}
