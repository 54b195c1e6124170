package counts

import (
	"slices"

	"github.com/skewmon/skewmon/internal/judge/core/clock"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/kernel"
	"github.com/skewmon/skewmon/internal/judge/core/trial"
	"github.com/skewmon/skewmon/internal/model/event"
)

// scout goes on with the other members' cut while a plain `all` rule waits for a silent one. It publishes nothing.
// Where they rule out a violation by themselves, their pages need not be decoded again when that member returns.
type scout struct {
	front kernel.Mark
	// party has the members of the window at the front.
	party []int32
	// clearings is in order, and ahead of the main pass.
	clearings []clearing
}

// clearing is time in which no witness can begin, unless a member whose clock has a greater reach dates it.
type clearing struct {
	event.Range
	members kernel.Set
	hull    clock.Hull
	reach   int64
}

// mostClearings bounds the scout's memory. Most are a moment long.
const mostClearings = 1 << 12

// planScout gives it a window, if the main pass stands at a member's watermark. It reports whether it could go further.
func (r *rule) planScout() (more bool) {
	s, front := &r.scout, r.main.front
	if r.Counts() || r.Finished || front.Old == column.Dawn || front.New > front.Old || len(s.clearings) == mostClearings {
		return false
	}
	from, goal, waits := max(s.front.Old, front.Old), int64(column.Dusk), false
	s.party = s.party[:0]
	for m := range r.Everyone {
		switch watermark := r.Watermark(m); {
		case r.Members[m].Absent() != nil || !r.begun(m):
		case watermark <= front.Old:
			waits = true
		case watermark >= r.echo.newest()-moment && r.Marks[m].Begin <= from:
			// A member that leaves within the reach rules nothing out.
			s.party, goal = append(s.party, m), min(goal, watermark-r.mostReach())
		}
	}
	if !waits || len(s.party) == 0 || goal < from+kernel.Slice {
		return false
	}
	s.front.Old, s.front.New = from, r.Stride(from, goal, slices.Values(s.party))
	return s.front.New+kernel.Slice <= goal
}

// runScout notes its window as a clearing, if it is one.
func (r *rule) runScout(w *worker) {
	s, slack := &r.scout, 2*w.Trial.Epsilon
	from, to := s.front.Old, s.front.New
	s.front.Old = to
	w.near, w.views = append(w.near[:0], s.party...), grown(w.views, len(r.members))
	w.hull, w.reach = r.ViewAll(w.Worker, w.near, w.views, from-slack, to)
	// The silent member's bounds may be somewhat wider.
	w.reach += min(w.reach, slack)
	w.cut.place(w, from, to, func(m int32) bool {
		return w.views[m].GapUntil < from-w.reach && r.belongsThroughout(m, from-r.mostReach()-1, to+r.mostReach())
	})
	for _, m := range w.near {
		w.Reader.Matcher(r.Index).Charge(&w.views[m], from, to)
	}
	if clock.Troubled(&w.hull, &w.hull, w.Trial.Epsilon) {
		return
	}
	if rests, _ := w.cut.settleExactly(r.Members, trial.NearMiss); rests {
		return
	}
	next := clearing{Range: event.Range{Lo: from, Hi: to}, hull: w.hull, reach: w.reach}
	for _, m := range w.near {
		next.members.Add(m)
	}
	if len(s.clearings) > 0 {
		last := &s.clearings[len(s.clearings)-1]
		if last.Hi == from && last.Width() < moment && slices.Equal(last.members, next.members) {
			last.hull.Include(&next.hull)
			last.Hi, last.reach = to, min(last.reach, next.reach)
			return
		}
	}
	s.clearings = append(s.clearings, next)
}

// limit drops the clearings behind a label. It returns where a window of the main pass must end, so that it lies wholly within a clearing or outside all.
func (s *scout) limit(from int64) int64 {
	s.clearings = slices.DeleteFunc(s.clearings, func(c clearing) bool { return c.Hi <= from })
	switch {
	case len(s.clearings) == 0:
		return column.Dusk
	case from < s.clearings[0].Lo:
		return s.clearings[0].Lo
	}
	return s.clearings[0].Hi
}

// unscouted stands for time outside the clearings.
var unscouted clearing

// clearingAt returns that of the main pass's front.
func (s *scout) clearingAt(front int64) *clearing {
	if len(s.clearings) == 0 || front < s.clearings[0].Lo {
		return &unscouted
	}
	return &s.clearings[0]
}

// crossesClearing reports whether the main pass has nothing to find in a window. It then sets the worker's hull and reach.
func (r *rule) crossesClearing(w *worker, from, to int64) bool {
	c := r.scout.clearingAt(from)
	if c == &unscouted {
		return false
	}
	r.listNear(w, from, to)
	if slices.ContainsFunc(w.near, func(m int32) bool { return r.Members[m].Track.AmendedSince(from - r.mostReach()) }) {
		return false
	}
	w.near = slices.DeleteFunc(w.near, c.members.Has)
	w.hull, _ = r.ViewAll(w.Worker, w.near, w.views, from-c.reach, to)
	w.hull.Include(&c.hull)
	w.reach = clock.Reach(&w.hull, &w.hull, w.Trial.Epsilon, w.Trial.Refute)
	troubled := clock.Troubled(&w.hull, &w.hull, w.Trial.Epsilon)
	if w.reach <= c.reach && !troubled {
		return true
	}
	// A pause leaves bounds as wide as it was long. They do not matter where that member does nothing that could date a witness.
	acts := func(m int32) bool {
		v := &w.views[m]
		return v.At(from-1) != v.At(to) || !r.belongsThroughout(m, from-w.reach-1, to)
	}
	return (!troubled || clock.Unsuspected(&w.hull, w.Trial.Epsilon)) && !slices.ContainsFunc(w.near, acts)
}
