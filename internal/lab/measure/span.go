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
	// down says that one of the edge's towers had truly crashed. The standing is then the
	// one from before: a crash neither starts a conflict nor counts as curing one.
	down bool
}

func (s span) between(from, to time.Duration) span {
	s.from, s.to = from, to
	return s
}

// disturbs reports whether the span is a violation in a view. What the monitor
// could not judge is one only at the range's high end.
func (s span) disturbs(view View) bool {
	if s.standing == unjudged {
		return view == All
	}
	return s.standing.narrowest() <= view
}

func filter(spans []span, keep func(span) bool) []span {
	return slices.DeleteFunc(slices.Clone(spans), func(s span) bool { return !keep(s) })
}

// inView returns the spans that disturb, each widened at both ends by the amount given.
func inView(spans []span, view View, widen time.Duration) (kept []span) {
	for _, s := range spans {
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
	// closer is the edge that ended it.
	closer int
}

// disorder merges sorted spans into stretches.
func disorder(spans []span, duration time.Duration) (stretches []stretch) {
	for _, s := range spans {
		s.to = min(s.to, duration)
		switch last := len(stretches) - 1; {
		case s.to < 0 || s.from >= duration:
		case last < 0 || s.from > stretches[last].to:
			stretches = append(stretches, stretch{s.from, s.to, s.edge})
		case s.to > stretches[last].to:
			stretches[last].to, stretches[last].closer = s.to, s.edge
		}
	}
	return stretches
}

// accumulate gives each of some sorted spans the latest end so far. Unlike in disorder, none is lengthened by one that begins later.
func accumulate(spans []span, duration time.Duration) (stretches []stretch) {
	var to time.Duration
	for _, s := range spans {
		if s.from < duration && min(s.to, duration) > to {
			to = min(s.to, duration)
			stretches = append(stretches, stretch{s.from, to, s.edge})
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

// expose sums up the parts within the run of sorted spans.
func expose(spans []span, duration time.Duration) Exposure {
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

// DropTimelines frees the memory that only drawing the run needs.
func (r *Result) DropTimelines() {
	r.Unclear.Edges, r.Unjudged.Edges = nil, nil
	for view := range r.Violated {
		r.Violated[view].Edges = nil
	}
}
