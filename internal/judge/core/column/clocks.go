package column

import (
	"sort"

	"github.com/skewmon/skewmon/internal/judge/core/clock"
)

// Cover is the time for which a clock counts: from the event before its run to the event after it.
type Cover struct {
	From, To int64
	Clock    *clock.Clock
	// Between says that it lies between two incarnations. Their intervals may still match others there, whatever the clock is.
	Between bool
}

// Hull returns that of its clock alone. It serves for clock.Troubled, but not for clock.Reach.
func (c *Cover) Hull() (h clock.Hull) {
	h.Add(c.Clock, 0)
	return h
}

// Covers appends, in order, those of the view that reach into a window.
func (v *View) Covers(covers []Cover, from, to int64) []Cover {
	first := v.pages[0]
	current, last := Cover{From: Dawn, Clock: first.head.Last.Clock}, first.Label
	end := func(label int64) {
		current.To = label
		if current.Clock != nil && current.To > from && current.From < to {
			covers = append(covers, current)
		}
	}
	for _, p := range v.pages {
		if p.head.Cut && !current.Between {
			// An incarnation's last event may set a state, which lasts for that instant.
			end(max(last, p.head.Reached()+1))
			current = Cover{From: last, Clock: current.Clock, Between: true}
		}
		runs := p.Runs
		if skip := p.runsUpTo(from) - 1; skip > 0 {
			runs, current, last = runs[skip:], Cover{}, runs[skip-1].Last
		}
		for i := range runs {
			run := &runs[i]
			end(run.First)
			if last >= to {
				return covers
			}
			if current.Between {
				current.From, current.Clock = last, &run.Clock
				end(run.First)
				last = run.First
			}
			current, last = Cover{From: last, Clock: &run.Clock}, run.Last
		}
		if len(runs) == 0 {
			// Time that was sealed is a gap, whatever the next clock is.
			last = p.End()
		}
	}
	end(last)
	return covers
}

// runsUpTo counts the runs that begin at or before a label.
func (p *Page) runsUpTo(label int64) int {
	return sort.Search(len(p.Runs), func(i int) bool { return p.Runs[i].First > label })
}

// ClockAt returns the clock of a track's last event at or before a label, or nil if there is none.
func (r *Reader) ClockAt(t *Track, label int64) *clock.Clock {
	p := t.slots[t.slotAt(label+1)].find(r, reaching(label+1)).load(r)
	if i := p.runsUpTo(label); i > 0 {
		return &p.Runs[i-1].Clock
	}
	return p.head.Last.Clock
}
