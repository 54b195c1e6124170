// Package measure turns a run into numbers: when the monitor's verdicts say that
// it converged, when it truly did, and how sure a comparison of runs is.
package measure

import (
	"cmp"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/lab/scenario"
	"github.com/skewmon/skewmon/internal/lab/world"
)

// Bins is the number of points in a timeline.
const Bins = 2000

// Result is the outcome of one run.
type Result struct {
	Trial int
	Rate  float64
	Mode  world.Mode
	world.Tally
	Planned scenario.Counts
	Seen    Seen
	// True is what the true clock showed.
	True True
}

// Seen is what the monitor's verdicts show.
type Seen struct {
	// Earliest is the end of the last proven violation, and Latest the start of the
	// final span in which every predicate is clear. Each is moved outwards by as
	// much as the monitor's times may be wrong.
	Earliest, Latest time.Duration
	// Converged says that the final span lasted as long as the scenario asks.
	Converged        bool
	Proven, Possible int
	// Violated is the time in proven violation, and Unclear all that was not clear.
	Violated, Unclear Exposure
}

// True is what really happened.
type True struct {
	// Settled is when the last edge stopped being in conflict or having a tower down.
	Settled  time.Duration
	Violated Exposure
}

// Exposure sums up the spans in which edges were in some condition.
type Exposure struct {
	// Any is the time for which at least one edge was, and Total the sum over edges.
	Any, Total time.Duration
	// Edges is the mean number of them in each of Bins equal parts of the run.
	Edges []float32
}

type span struct{ from, to time.Duration }

// expose sorts the spans, and sums up their parts that lie within the run.
func expose(spans []span, duration time.Duration) Exposure {
	// The order is total, so that the rounding of the sums is the same in every replay.
	slices.SortFunc(spans, func(a, b span) int { return cmp.Or(cmp.Compare(a.from, b.from), cmp.Compare(a.to, b.to)) })
	e := Exposure{Edges: make([]float32, Bins)}
	width, reached := (duration+Bins-1)/Bins, time.Duration(0)
	for _, s := range spans {
		from, to := max(s.from, 0), min(s.to, duration)
		if from >= to {
			continue
		}
		e.Total += to - from
		e.Any += max(to-max(from, reached), 0)
		reached = max(reached, to)
		for start := from.Truncate(width); start < to; start += width {
			e.Edges[start/width] += float32(min(to, start+width)-max(from, start)) / float32(width)
		}
	}
	return e
}
