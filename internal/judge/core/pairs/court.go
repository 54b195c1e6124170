package pairs

import (
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/timeline"
	"github.com/skewmon/skewmon/internal/judge/core/trial"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// witness names a spell of an edge's owner, and one of the partner.
type witness struct {
	a, b int64
	// partnerFirst says that the partner's began first.
	partnerFirst bool
}

// court tries the candidates of one edge.
type court struct {
	*worker
	rule      *rule
	terms     *terms
	a, b      *column.Track
	flipped   bool
	intervals [2]column.Interval
	cited     [2]*column.Interval
}

func (r *rule) courtOf(w *worker, e *edge) *court {
	w.court.a, w.court.b, w.court.flipped = r.Members[e.owner].Track, r.Members[e.partner].Track, e.flipped
	w.court.rule, w.court.terms = r, e.terms
	return &w.court
}

func (c *court) Try(f *finding, _ bool) (trial.Result, []*column.Interval) {
	c.Work.Trials++
	x, y := &c.intervals[0], &c.intervals[1]
	c.Reader.Interval(c.a, f.Witness.a, x)
	c.Reader.Interval(c.b, f.Witness.b, y)
	if !c.ClipPair(c.a, c.b, x, y, f.From) {
		return trial.Result{Kind: trial.NearMiss}, nil
	}
	c.cited = [2]*column.Interval{x, y}
	if c.flipped {
		c.cited = [2]*column.Interval{y, x}
	}
	if f.Witness.partnerFirst {
		x, y = y, x
	}
	result := c.Trial.Try(x, y)
	if result.Kind == trial.Refuted && c.crossed(f) {
		f.Message = verdict.Crossed
	}
	return result, c.cited[:]
}

// crossed reports whether refuted spells overlap by their labels, and only two changes came in another order than that:
// the condition holds both before the one and after the other. No violation covers the time between, yet it is not clear.
func (c *court) crossed(f *finding) bool {
	w := &f.Witness
	end, grows := c.End(w)
	if grows || end <= f.From {
		return false
	}
	var link *rules.Link
	for _, p := range c.terms.periods {
		if p.Lo <= f.From {
			link = p.link
		}
	}
	holds := func(a, b int64) bool {
		if !c.Reader.Keeps(c.a, a) || !c.Reader.Keeps(c.b, b) {
			return false
		}
		x, known := c.Reader.State(c.a, a)
		y, alsoKnown := c.Reader.State(c.b, b)
		if !known || !alsoKnown {
			return false
		}
		holds, _ := c.rule.holds(c.Reader, link, x, y)
		return holds
	}
	x, y := &c.intervals[0], &c.intervals[1]
	if c.Trial.Lasted(x, y, false).Kind == trial.Refuted {
		return holds(w.a, w.b-1) && holds(w.a+1, w.b)
	}
	return holds(w.a-1, w.b) && holds(w.a, w.b+1)
}

func (c *court) End(w *witness) (label int64, grows bool) {
	a, aClosed := c.Reader.End(c.a, w.a)
	b, bClosed := c.Reader.End(c.b, w.b)
	return min(a, b), (!aClosed || a > b) && (!bClosed || b > a)
}

func (c *court) Parts(w *witness, parts []timeline.Part) []timeline.Part {
	a, b := timeline.Part{Track: c.a, First: w.a, Last: w.a}, timeline.Part{Track: c.b, First: w.b, Last: w.b}
	if c.flipped {
		a, b = b, a
	}
	return append(parts, a, b)
}
