package measure

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/skewmon/skewmon/internal/lab/scenario"
	"github.com/skewmon/skewmon/internal/model/topology"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// Observer follows the verdicts on one run. It knows nothing else about it.
type Observer struct {
	s *scenario.Scenario
	// origin is the run's start in the monitor's time.
	origin int64
	edges  map[[2]string]*edge
	// waiting counts the edges whose verdicts stop short of the run's end.
	waiting  int
	reported [True]int
	spans    []span
	failure  error
}

// edge is the progress of one predicate.
type edge struct {
	number int
	// reached is where the latest verdict ends, or starts if it is a violation.
	reached time.Duration
	// open is the grade of that verdict if it is a violation, and otherwise legitimate.
	open standing
}

const never = time.Duration(math.MinInt64 / 2)

// NewObserver watches the run that starts at origin, in Unix nanoseconds.
func NewObserver(s *scenario.Scenario, origin int64) *Observer {
	o := &Observer{s: s, origin: origin, edges: map[[2]string]*edge{}, waiting: len(s.Rules.Edges)}
	for number, e := range s.Rules.Edges {
		o.edges[topology.Key(e[0], e[1])] = &edge{number: number, reached: never}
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
	e := o.edges[topology.Key(v.Processes[0], v.Processes[1])]
	if e == nil {
		return
	}
	from, to := time.Duration(v.From-o.origin), time.Duration(v.To-o.origin)
	if v.Status == verdict.Violated && from >= o.s.Duration && from < o.s.Duration+o.s.Rules.Epsilon {
		// By the true clock it may have begun within the run.
		o.spans = append(o.spans, span{from: from, to: from, edge: e.number, standing: grade(v)})
	}
	if e.reached >= o.s.Duration {
		return
	}
	if v.Reason == verdict.Error {
		o.failure = cmp.Or(o.failure, o.s.ConflictError(v.Processes[0], v.Processes[1], v.Message))
	}
	if v.Folded { // a shared cluster may have `fold: true`
		o.failure = cmp.Or(o.failure, errors.New("the cluster folded a storm of violations, which hides their times: use fewer towers, or a cluster with `fold: false`"))
	}
	o.advance(e, from)
	switch {
	case from >= o.s.Duration:
	case v.Status == verdict.Violated:
		e.open = grade(v)
		o.reported[e.open.narrowest()]++
	case v.Status == verdict.Clear:
		e.reached = to
	default:
		// Even a gap says nothing of the edge: it begins before its crash if that lost reports.
		o.spans, e.reached = append(o.spans, span{from: from, to: to, edge: e.number, standing: unjudged}), to
	}
	if e.reached >= o.s.Duration {
		o.waiting--
	}
}

// grade counts a violation as likely unless the monitor says that it is not.
func grade(v *verdict.Verdict) standing {
	switch {
	case v.Proven:
		return proven
	case v.Likelihood() == verdict.Unlikely:
		return unlikely
	default:
		return likely
	}
}

// advance accounts for the time up to an edge's next verdict. Verdicts leave no
// time uncovered, so a violation lasts until then. Silence is never clear.
func (o *Observer) advance(e *edge, to time.Duration) {
	if e.open != legitimate {
		o.spans = append(o.spans, span{from: e.reached, to: to, edge: e.number, standing: e.open})
	} else if to > e.reached {
		o.spans = append(o.spans, span{from: e.reached, to: to, edge: e.number, standing: unjudged})
	}
	e.open, e.reached = legitimate, to
}

// conclude returns the spans of the whole run, sorted.
func (o *Observer) conclude() ([]span, error) {
	for _, e := range o.edges {
		o.advance(e, max(e.reached, o.s.Duration))
	}
	sortSpans(o.spans)
	return o.spans, o.failure
}
