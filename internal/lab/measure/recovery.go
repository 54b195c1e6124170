package measure

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/skewmon/skewmon/internal/lab/scenario"
	"github.com/skewmon/skewmon/internal/lab/world"
)

// A crash ends when its towers are back, and a stale read when the tower acts on it. A stale read that leads
// to no step on an older view counts as a recovery of 0. So does a clock step, since only the monitor reads
// that clock. Uncertain time is never legitimate, but is not time in violation.

// FaultEnd is the end of a fault that was delivered, by the true clock.
type FaultEnd struct {
	world.FaultEnd
	// Over is when all that it did to the towers was done. On the live engine that
	// is later than At: restarting a process's towers takes time.
	Over time.Duration
}

// Recovery sums up a run's recoveries from one kind of fault, in milliseconds.
type Recovery struct {
	// Timed counts the faults that ended at least a hold before the run did. Harmful
	// counts those with anything to recover from, and Censored those that it never did.
	Timed, Harmful, Censored int
	// Overlapped counts the recoveries that another fault struck, and so may have prolonged.
	Overlapped int
	Mean       Reading
	Longest    Value
}

// history finds the legitimate states of one run.
type history struct {
	s        *scenario.Scenario
	disorder [views][]stretch
	// margin is how far the monitor's times may be from true time.
	margin time.Duration
	// ends holds all faults, and strikes those that touched the towers, in order of time.
	ends, strikes []FaultEnd
	// longest is the most time that the end of any strike took.
	longest time.Duration
}

func newHistory(s *scenario.Scenario, ends []FaultEnd) *history {
	slices.SortStableFunc(ends, func(a, b FaultEnd) int { return cmp.Compare(a.Over, b.Over) })
	h := &history{s: s, ends: ends}
	for _, f := range ends {
		if !f.Harmless {
			h.strikes, h.longest = append(h.strikes, f), max(h.longest, f.Over-f.At)
		}
	}
	return h
}

// settling is the time from start to the next legitimate state.
func (h *history) settling(start time.Duration) (r Reading) {
	for view := range views {
		at, found := h.nextLegitimate(view, start)
		r[view] = Value{Milliseconds(at - start), !found}
	}
	return r
}

// nextLegitimate returns the first time, from start on, at which no edge is in
// conflict and it stays so: for a hold, or until another fault. A lull that ends by
// itself is no recovery, as towers were still about to act on old views. If there
// is no such time, it returns the earliest that a longer run could have found.
func (h *history) nextLegitimate(view View, start time.Duration) (at time.Duration, found bool) {
	stretches := h.disorder[view]
	at = start
	for _, next := range stretches[sort.Search(len(stretches), func(i int) bool { return stretches[i].to >= start }):] {
		if h.lasted(view, at, next) {
			return at, true
		}
		at = next.to
	}
	// The run's end cuts the last lull short. It will do if it outlasted the wait for it.
	return at, h.s.Duration-at >= min(h.s.Hold, at-start) || at < h.s.Duration && h.struck(at, h.s.Duration, anyFault)
}

// lasted reports whether the lull from at to the next stretch was a legitimate state.
func (h *history) lasted(view View, at time.Duration, next stretch) bool {
	lull := next.from - at
	switch {
	case lull >= h.s.Hold:
		return true
	case lull <= 0:
		return false
	case view == Likely:
		// Clock error can make a short lull, and can put a conflict before its cause.
		return lull > h.margin && h.struck(at, next.from+h.margin, anyFault)
	case view == All:
		// Widening has moved conflicts earlier still, but only their own cause may come late.
		return h.struck(at, next.from+2*h.margin, func(f FaultEnd) bool {
			return f.At <= next.from || slices.ContainsFunc(h.s.Graph.Names[f.Changed[0]:f.Changed[1]], func(tower string) bool {
				return slices.Contains(h.s.Rules.Edges[next.opener][:], tower)
			})
		})
	default:
		return h.struck(at, next.from, anyFault)
	}
}

// struck reports whether a fault that counts touched the towers after from, and by to.
func (h *history) struck(from, to time.Duration, counts func(FaultEnd) bool) bool {
	for _, f := range h.strikes[sort.Search(len(h.strikes), func(i int) bool { return h.strikes[i].Over > from }):] {
		if f.Over > to+h.longest {
			break
		}
		if f.At <= to && counts(f) {
			return true
		}
	}
	return false
}

func anyFault(FaultEnd) bool { return true }

// recoveries times each fault that left the towers at least a hold to recover in.
// Leaving out the later ones by the clock alone favours neither quick nor slow ones.
func (h *history) recoveries() (kinds [scenario.Kinds]Recovery) {
	for _, f := range h.ends {
		if f.Over > h.s.Duration-h.s.Hold {
			break
		}
		kinds[f.Kind].Timed++
		if !f.Harmless {
			took := h.settling(f.Over)
			kinds[f.Kind].add(took, h.struck(f.Over, f.Over+time.Duration(took[Likely].X*1e6), anyFault))
		}
	}
	for kind := range kinds {
		for view := range views {
			kinds[kind].Mean[view].X /= float64(max(kinds[kind].Timed, 1))
		}
	}
	return kinds
}

// add counts one recovery. Mean holds the sum until all are in.
func (r *Recovery) add(took Reading, overlapped bool) {
	for view, v := range took {
		r.Mean[view] = r.Mean[view].plus(v)
	}
	if took[Likely].X > 0 {
		r.Harmful++
	}
	if overlapped && took[Likely].X > 0 {
		r.Overlapped++
	}
	if took[Likely].Censored {
		r.Censored++
	}
	r.Longest = r.Longest.max(took[Likely])
}

// Total sums up the counts of some runs' recoveries from a kind of fault. It has no Mean.
func Total(runs []Result, kind scenario.Kind) (total Recovery) {
	for i := range runs {
		r := &runs[i].Recovery[kind]
		total.Timed, total.Harmful = total.Timed+r.Timed, total.Harmful+r.Harmful
		total.Censored, total.Overlapped = total.Censored+r.Censored, total.Overlapped+r.Overlapped
		total.Longest = total.Longest.max(r.Longest)
	}
	return total
}

func (v Value) plus(o Value) Value { return Value{v.X + o.X, v.Censored || o.Censored} }

func (v Value) max(o Value) Value { return Value{max(v.X, o.X), v.Censored || o.Censored} }
