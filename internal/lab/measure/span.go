package measure

import (
	"cmp"
	"slices"
	"time"
)

// Bins is the number of points in a timeline.
const Bins = 2000

// standing is what is known of an edge.
type standing uint8

const (
	legitimate standing = iota
	// unjudged is uncertain or silent.
	unjudged
	unlikely
	likely
	proven
)

// narrowest is the first view in which a violation counts.
func (s standing) narrowest() View { return View(proven - s) }

// span is a time in which one edge was not simply clear. It may have no length,
// as a violation whose intervals do not overlap has none.
type span struct {
	from, to time.Duration
	edge     int
	standing standing
	// down says that one of the edge's towers had crashed. The standing is then the
	// one from before: a crash neither starts a conflict nor counts as curing one.
	down bool
	// clearFor is how long the edge had been clear by then.
	clearFor time.Duration
}

// disturbs reports whether the span rules out a legitimate state. What the monitor
// could not judge is never taken for legitimate, except at the range's low end.
func (s span) disturbs(view View) bool {
	if s.standing == unjudged {
		return view != Proven
	}
	return s.standing != legitimate && s.standing.narrowest() <= view
}

// violates reports whether a span that disturbs is also time in violation. What the
// monitor could not judge is so only at the range's high end.
func (s span) violates(view View) bool { return !s.down && (s.standing != unjudged || view == All) }

// inView returns the spans that disturb, each widened at both ends by the amount given.
func inView(spans []span, view View, widen time.Duration) (kept []span) {
	for _, s := range spans {
		if s.down && s.standing == legitimate && s.clearFor <= 2*widen {
			s.standing = unlikely // its last conflict may really have lasted until the crash
		}
		s.from, s.to = s.from-widen, s.to+widen
		if s.disturbs(view) && s.from <= s.to {
			kept = append(kept, s)
		}
	}
	return kept
}

// sortSpans orders them totally, so that sums round the same way in every replay.
func sortSpans(spans []span) {
	slices.SortFunc(spans, func(a, b span) int {
		return cmp.Or(cmp.Compare(a.from, b.from), cmp.Compare(a.to, b.to), cmp.Compare(a.edge, b.edge))
	})
}

// stretch is a time in which the run was not legitimate.
type stretch struct {
	from, to time.Duration
	// opener and closer are the edges that began and ended it.
	opener, closer int
}

// disorder merges sorted spans into stretches.
func disorder(spans []span, duration time.Duration) (stretches []stretch) {
	for _, s := range spans {
		s.to = min(s.to, duration)
		switch last := len(stretches) - 1; {
		case s.to < 0 || s.from >= duration:
		case last < 0 || s.from > stretches[last].to:
			stretches = append(stretches, stretch{s.from, s.to, s.edge, s.edge})
		case s.to > stretches[last].to:
			stretches[last].to, stretches[last].closer = s.to, s.edge
		}
	}
	return stretches
}

// Exposure sums up the spans in which edges were in some condition.
type Exposure struct {
	// Any is the time for which at least one edge was, and Total the sum over edges.
	Any, Total time.Duration
	// Edges is the mean number of them in each of Bins equal parts of the run.
	Edges []float32
}

// expose sums up the parts within the run of the sorted spans that count.
func expose(spans []span, duration time.Duration, counts func(span) bool) Exposure {
	e := Exposure{Edges: make([]float32, Bins)}
	width, reached := (duration+Bins-1)/Bins, time.Duration(0)
	for _, s := range spans {
		from, to := max(s.from, 0), min(s.to, duration)
		if from >= to || !counts(s) {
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

// DropTimelines frees the memory that only drawing the run needs.
func (r *Result) DropTimelines() {
	r.Unclear.Edges, r.Unjudged.Edges = nil, nil
	for view := range r.Violated {
		r.Violated[view].Edges = nil
	}
}
