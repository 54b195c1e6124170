package counts

import (
	"slices"

	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/kernel"
	"github.com/skewmon/skewmon/internal/judge/core/timeline"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// Survey gives the main pass's predicate, unless the group has no members. Late passes go over time that is published.
func (r *rule) Survey(s *kernel.Survey) {
	p, front := r.main, r.main.front.New
	entry := kernel.Entry{Until: r.Until, Begun: p.first != nil}
	for m := range r.Everyone {
		left, gone := r.left(m)
		if gone && left < front || r.Members[m].NamingAt(front).Roles == 0 || !r.begun(m) && !r.Members[m].ListedAfter(front) || r.Members[m].Since > front && p.first != nil {
			continue
		}
		entry.Members = append(entry.Members, m)
		if gone || r.Counts() && r.Env.Watermark(r.Members[m].Process) < front {
			entry.Passed.Add(m)
		}
	}
	slices.SortFunc(entry.Members, r.compare)
	if entry.Begun {
		holds := func(label int64) bool { return r.holdsAt(entry.Members, label) }
		entry.Predicate, entry.Standing = p.line.Name(p.first), p.line.Standing(front, holds)
		// A witness that lasts to the front is taken to grow, though its end may be just there.
		if entry.Status == verdict.Violated && entry.Reached == front && !holds(front) {
			entry.Status = verdict.Clear
		}
	} else {
		since := max(r.Since, r.Env.Expired())
		if first, _ := r.origin(); first < column.Dusk && !slices.ContainsFunc(entry.Members, func(m int32) bool { return !r.begun(m) }) {
			since = first
		}
		entry.Standing = timeline.Quiet(since, since)
	}
	if len(entry.Members) > 0 || entry.Begun && (!p.vacant || p.line.Waits()) {
		s.Visit(&entry)
	}
}

// holdsAt reports whether the states that some members have at a label make a witness.
func (r *rule) holdsAt(members []int32, label int64) bool {
	matcher, lacking := r.Env.Reader().Matcher(r.Index), r.need
	if !r.Counts() {
		lacking = int64(len(members))
	}
	for _, m := range members {
		state, known := r.StateAt(m, label)
		if summer, sums := matcher.Matcher.(*rules.Summer); known && sums {
			weight, _ := summer.Weight(state)
			lacking -= min(weight, lacking)
		} else if known && satisfies(matcher.Class(state)) {
			lacking--
		}
	}
	return lacking <= 0
}

func (r *rule) Needs(visit func(timeline.Need)) {
	for _, p := range r.passes() {
		p.line.Needs(visit)
	}
}
