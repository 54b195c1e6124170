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
	return c.Trial.Try(x, y), c.cited[:]
}

// Lapse finds none if the change that begins a witness came before one of the partner's that is dated earlier,
// as messages or bounds show, and the condition holds before, between and after the two.
// The witness is the first of its label, so it has the oldest of the partner's spells that may have lasted.
func (c *court) Lapse(f *finding) (result trial.Result) {
	if f.Ends || f.Reason != verdict.None {
		return result
	}
	w, opener, partner := f.Witness, c.a, c.b
	own, other := &w.a, &w.b
	if end, _ := c.Reader.End(c.a, w.a); end < f.From {
		opener, partner, own, other = c.b, c.a, other, own
	}
	ended := func() bool { end, closed := c.Reader.End(partner, *other); return closed && end < f.From }
	if *own--; !ended() || !c.Reader.Keeps(opener, *own) || !c.holds(w, f.From) {
		return result
	}
	var x, y column.Interval
	c.Reader.Interval(opener, *own, &x)
	for first := *other; ; *other++ {
		if _, known := c.Reader.State(partner, *other); !known {
			return result
		}
		c.Reader.Interval(partner, *other, &y)
		switch tested := c.Trial.Lasted(&x, &y, false); {
		case tested.Kind == trial.Relayed:
			return trial.Result{Need: tested.Need}
		case tested.Kind == trial.Refuted:
			if *other == first {
				return result
			}
			return c.overtakes(&w, own, other, first, opener, &y, f.From)
		case !ended() || !c.holds(w, f.From):
			return result
		}
	}
}

// overtakes goes on with Lapse, once a spell of the opener has ended before the partner's spell y began. More of its
// spells may have, and those never met y. Each must match the partner's from the first, and the one that did meet y must match that.
func (c *court) overtakes(w *witness, own, other *int64, first int64, opener *column.Track, y *column.Interval, label int64) (result trial.Result) {
	var x column.Interval
	for last := *other; ; {
		*own++
		if *other = last; c.holds(*w, label) {
			return trial.Result{Kind: trial.Possible}
		}
		for *other = first; *other < last; *other++ {
			if !c.holds(*w, label) {
				return result
			}
		}
		c.Reader.Interval(opener, *own, &x)
		if tested := c.Trial.Lasted(&x, y, false); tested.Kind == trial.TooShort || tested.Kind == trial.Relayed {
			return trial.Result{Need: tested.Need}
		} else if tested.Kind != trial.Refuted {
			return result
		}
	}
}

// holds reports whether two spells match at a label.
func (c *court) holds(w witness, label int64) bool {
	var link *rules.Link
	for _, p := range c.terms.periods {
		if p.Lo <= label {
			link = p.link
		}
	}
	x, known := c.Reader.State(c.a, w.a)
	y, alsoKnown := c.Reader.State(c.b, w.b)
	if !known || !alsoKnown {
		return false
	}
	holds, _ := c.rule.holds(c.Reader, link, x, y)
	return holds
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
