package measure

import (
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/skewmon/skewmon/internal/lab/scenario"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// Observer follows the verdicts on one run. It knows nothing else about it.
type Observer struct {
	s *scenario.Scenario
	// origin is the run's start in the monitor's time.
	origin int64
	edges  map[[2]string]*edge
	// waiting counts the edges whose verdicts stop short of the run's end.
	waiting           int
	proven, possible  int
	violated, unclear []span
}

// edge is the progress of one predicate.
type edge struct {
	// reached is where the latest verdict ends, or starts if it is a violation.
	reached time.Duration
	// clear and proven say what that verdict was.
	clear, proven bool
	// clearFrom is the start of the latest clear run, and provenTo the end of the
	// latest proven violation.
	clearFrom, provenTo time.Duration
}

const never = time.Duration(math.MinInt64 / 2)

func key(a, b string) [2]string { return [2]string{min(a, b), max(a, b)} }

// NewObserver watches the run that starts at origin, in Unix nanoseconds.
func NewObserver(s *scenario.Scenario, origin int64) *Observer {
	o := &Observer{s: s, origin: origin, edges: map[[2]string]*edge{}, waiting: len(s.Rules.Edges)}
	for _, e := range s.Rules.Edges {
		o.edges[key(e[0], e[1])] = &edge{reached: never, provenTo: never}
	}
	return o
}

// Done reports whether the verdicts have covered the whole run.
func (o *Observer) Done() bool { return o.waiting == 0 }

// Laggard describes an edge whose verdicts have not yet covered the run.
func (o *Observer) Laggard() string {
	for towers, e := range o.edges {
		if e.reached < o.s.Duration {
			return fmt.Sprintf("%d edges, among them %q, which reached %v", o.waiting, towers, max(e.reached, 0))
		}
	}
	return "nothing"
}

// Take adds the next verdict, of any status.
func (o *Observer) Take(v *verdict.Verdict) {
	// A violation that waited for a relay lies in a span that was already uncertain.
	if len(v.Processes) != 2 || strings.Contains(v.Rule, "/via/") {
		return
	}
	e := o.edges[key(v.Processes[0], v.Processes[1])]
	if e == nil || e.reached >= o.s.Duration {
		return
	}
	from, to := time.Duration(v.From-o.origin), time.Duration(v.To-o.origin)
	if e.proven {
		// Verdicts leave no time uncovered, so a violation lasts until the next one.
		e.provenTo = from
		o.violated = append(o.violated, span{e.reached, from})
	}
	if !e.clear || from > e.reached {
		o.unclear = append(o.unclear, span{e.reached, from})
	}
	if from >= o.s.Duration {
		e.clear = e.clear && from == e.reached
		e.proven, e.reached, o.waiting = false, from, o.waiting-1
		return
	}
	switch {
	case v.Status == verdict.Violated:
		to = from
		o.count(v)
	case v.Status == verdict.Uncertain:
		o.unclear = append(o.unclear, span{from, to})
	case !e.clear || from > e.reached:
		e.clearFrom = from
	}
	e.clear, e.proven, e.reached = v.Status == verdict.Clear, v.Status == verdict.Violated && v.Proven, to
	if to >= o.s.Duration {
		o.waiting--
	}
}

func (o *Observer) count(v *verdict.Verdict) {
	if v.Proven {
		o.proven++
	} else {
		o.possible++
	}
}

// Seen concludes. errorOf bounds how far the monitor's times for a tower may be
// from true time. It is asked only about towers that were unclear near the end
// of the disorder, as no others can move the range by more than epsilon.
func (o *Observer) Seen(errorOf func(tower string) time.Duration) Seen {
	duration := o.s.Duration
	var provenTo, clearFrom time.Duration
	for _, e := range o.edges {
		if e.reached < o.s.Duration {
			// Silence is not clear, and a violation that nothing ended is still open.
			o.unclear = append(o.unclear, span{e.reached, duration})
			if e.clear = false; e.proven {
				o.violated, e.provenTo = append(o.violated, span{e.reached, duration}), e.reached
			}
		}
		if !e.clear {
			e.clearFrom = duration
		}
		provenTo, clearFrom = max(provenTo, e.provenTo), max(clearFrom, e.clearFrom)
	}
	seen := Seen{Proven: o.proven, Possible: o.possible, Violated: expose(o.violated, duration), Unclear: expose(o.unclear, duration)}
	for towers, e := range o.edges {
		if near := o.s.Clocks.Epsilon; e.provenTo == provenTo || e.clearFrom >= clearFrom-near && e.clearFrom > -near && clearFrom < duration {
			margin := max(errorOf(towers[0]), errorOf(towers[1]))
			seen.Earliest, seen.Latest = max(seen.Earliest, min(e.provenTo, duration)-margin), max(seen.Latest, e.clearFrom+margin)
		}
	}
	seen.Latest = min(max(seen.Latest, clearFrom), duration)
	seen.Converged = seen.Latest+o.s.Hold <= duration
	return seen
}
