// Package measure turns a run into numbers: how long it took to converge and to
// recover from each fault, and how much of it was spent in violation. It also says
// how sure a comparison of runs is.
package measure

import (
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/lab/scenario"
	"github.com/skewmon/skewmon/internal/lab/world"
)

// View is a choice of what counts as a violation.
type View int

// The views. The lab measures by Likely, and Proven and All give its range.
const (
	Proven View = iota
	Likely
	All
	// True is what the true clock showed, which checks the monitor's views.
	True
	views
)

// Value is one measurement.
type Value struct {
	X float64
	// Censored says that the run ended first, so the real value is X or more.
	Censored bool
}

// Reading is one figure in every view.
type Reading [views]Value

// Holds reports whether the monitor's range holds the true value.
func (r Reading) Holds() bool {
	return (r[Proven].X <= r[True].X || r[True].Censored) && (r[True].X <= r[All].X || r[All].Censored)
}

// Result is the outcome of one run.
type Result struct {
	Trial int
	Rate  float64
	Mode  world.Mode
	world.Tally
	Planned scenario.Counts
	// Convergence is the time from the arbitrary start to the first legitimate
	// state, in milliseconds.
	Convergence Reading
	Recovery    [scenario.Kinds]Recovery
	// Violated is the time in violation.
	Violated [views]Exposure
	// Unclear is all the time that was not clear, and Unjudged the part of it in
	// which the monitor could not tell although the towers were up.
	Unclear, Unjudged Exposure
	// Unsettled is the time in which no edge was in conflict, and yet the true states were not
	// legitimate. It counts against convergence and recovery in every view.
	Unsettled time.Duration
	// Reported counts the monitor's violations, each in the narrowest view that has it.
	Reported [True]int
}

// Record is what an engine saw of a run, by the true clock.
type Record struct {
	world.Tally
	Changes   []Change
	Strikes   []world.Strike
	FaultEnds []FaultEnd
	// Replay is nil if the engine cannot repeat a run.
	Replay Replay
}

// Add adds the record of other towers, or of a later part of the run.
func (r *Record) Add(more Record) {
	r.Tally.Add(more.Tally)
	r.Strikes = append(r.Strikes, more.Strikes...)
	r.Changes, r.FaultEnds = append(r.Changes, more.Changes...), append(r.FaultEnds, more.FaultEnds...)
}

// Milliseconds is the unit of all times in results.
func Milliseconds(d time.Duration) float64 { return float64(d) / 1e6 }

// Measure concludes a run whose verdicts are all in. errorOf bounds how far the
// monitor's times for a tower may be from true time. It fails if the program's
// Conflict could not be evaluated.
func Measure(o *Observer, record Record, errorOf func(tower string) time.Duration) (Result, error) {
	s := o.s
	truth, unsettled, err := trueSpans(s, record.Changes)
	if err != nil {
		return Result{}, err
	}
	seen, err := o.conclude()
	if err != nil {
		return Result{}, err
	}
	var margin time.Duration
	for _, i := range decisive(seen, s.Duration) {
		edge := s.Rules.Edges[i]
		margin = max(margin, errorOf(edge[0]), errorOf(edge[1]))
	}
	conflicts := filter(truth, func(x span) bool { return !x.down })
	blind := filter(seen, func(x span) bool { return x.standing == unjudged })
	down := newMask(filter(truth, func(x span) bool { return x.down }))
	r := Result{
		Tally: record.Tally, Reported: o.reported, Unsettled: expose(unsettled, s.Duration).Any,
		Unclear: expose(seen, s.Duration), Unjudged: expose(down.outside(blind), s.Duration),
	}
	// No monitor could see these, so they are the same in every view.
	unseen := slices.Concat(unsettled, filter(truth, func(x span) bool { return x.down && x.standing != legitimate }))
	var disturbed [views][]span
	// The range's ends are moved outwards by as much as the monitor's times may be wrong.
	for view, spans := range [views][]span{inView(seen, Proven, -margin), inView(seen, Likely, 0), inView(seen, All, margin), conflicts} {
		spans = down.outside(spans)
		r.Violated[view] = expose(spans, s.Duration)
		if spans = append(spans, unseen...); View(view) == Likely {
			// Either guess would let a fault that only blinds the monitor move the figures.
			spans = append(spans, newMask(blind).inside(conflicts)...)
		}
		sortSpans(spans)
		disturbed[view] = spans
	}
	h := newHistory(s, disturbed, record.Strikes, record.Replay)
	r.Convergence = (&search{history: h, latest: s.Duration - s.Hold}).wait(0)
	r.Recovery = h.recoveries(record.FaultEnds, r.Convergence[True].Censored)
	return r, h.failure
}

// decisive lists the edges whose clocks matter most, since asking about all is slow on the live engine.
// They may date a lull, or seem to have been in conflict only outside the run.
func decisive(seen []span, duration time.Duration) []int {
	edges := []int{0} // a run that seems clear has clock error too
	for view := range True {
		for _, x := range accumulate(inView(seen, view, 0), duration) {
			edges = append(edges, x.closer)
		}
	}
	for _, x := range inView(seen, All, 0) {
		if x.standing != unjudged && (x.to < 0 || x.from >= duration) {
			edges = append(edges, x.edge)
		}
	}
	return edges
}
