package pairs

import (
	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/timeline"
	"github.com/skewmon/skewmon/internal/judge/core/trial"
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
	slots     [2]int
	flipped   bool
	intervals [2]column.Interval
	cited     [2]*column.Interval
	// near is for the spells beside those.
	near [2]column.Interval
}

func (r *rule) courtOf(w *worker, e *edge) *court {
	a, b := &r.Members[e.owner], &r.Members[e.partner]
	w.court.a, w.court.b, w.court.slots, w.court.flipped = a.Track, b.Track, [2]int{a.Slot, b.Slot}, e.flipped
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
	if c.rule.Stretches {
		// A stretch keeps its witnesses' last results for other ends.
		return c.Trial.Try(x, y), c.cited[:]
	}
	return c.Trial.Resume(f.Last(), x, y), c.cited[:]
}

func (c *court) Fetch(w *witness) {
	c.a.FetchSpell(w.a)
	c.b.FetchSpell(w.b)
}

func (c *court) End(w *witness) (label int64, grows bool) {
	a, aClosed := c.Reader.End(c.a, w.a)
	b, bClosed := c.Reader.End(c.b, w.b)
	return min(a, b), (!aClosed || a > b) && (!bClosed || b > a)
}

func (*court) Pack(c *serial.Codec, w, before *witness) {
	serial.Near(c, &w.a, before.a)
	serial.Near(c, &w.b, before.b)
	c.Bools(&w.partnerFirst)
}

func (c *court) Parts(w *witness, parts []timeline.Part) []timeline.Part {
	a, b := timeline.Part{Track: c.a, First: w.a, Last: w.a}, timeline.Part{Track: c.b, First: w.b, Last: w.b}
	if c.flipped {
		a, b = b, a
	}
	return append(parts, a, b)
}
