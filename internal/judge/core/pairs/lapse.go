package pairs

import (
	"github.com/skewmon/skewmon/internal/judge/core/cause"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/trial"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// Lapse takes the labels' word for a hole, unless the evidence is against it. A group's does not, but most violations of a pair would then end in a doubt.
func (c *court) Lapse(f *finding) trial.Result {
	w := f.Witness
	if f.Ends || f.Reason != verdict.None || f.Passed() && !c.holds(witness{a: w.a - 1, b: w.b}, f.From) && !c.holds(witness{a: w.a, b: w.b - 1}, f.From) {
		// Whichever of the witness's spells came last, the condition failed until then.
		return trial.Result{}
	}
	crossed := c.crossed(f)
	if crossed.Kind != trial.Refuted {
		return crossed
	}
	result := c.lapseNear(f)
	if !crossed.Need.Met() {
		result.Need = crossed.Need
	}
	return result
}

// lapseNear finds one if two spells near a witness fail the condition, and may have met. Where that hangs on a relay, it finds none.
func (c *court) lapseNear(f *finding) trial.Result {
	margin := c.Turn.Reach + c.Trial.Epsilon
	firstA, lastA, need := c.around(c.a, f.Witness.a, f.From-2*margin, f.From+margin)
	firstB, lastB, other := c.around(c.b, f.Witness.b, f.From-2*margin, f.From+margin)
	if need.Met() {
		need = other
	}
	outcome := trial.Result{Kind: trial.Possible, Need: need}
	for a := lastA; a >= firstA; a-- {
		for b := lastB; b >= firstB; b-- {
			w := witness{a: a, b: b}
			if c.Work.Hits++; !c.known(w) || c.holds(w, f.From) {
				continue
			}
			met := c.met(w)
			if met.Kind != trial.Refuted && met.Kind != trial.Relayed {
				if outcome.Kind = trial.Refuted; met.Kind > trial.Possible || met.Need.Met() {
					return trial.Result{}
				}
			}
			if outcome.Need.Met() {
				outcome.Need = met.Need
			}
		}
	}
	return outcome
}

// around returns a few of a track's spells on each side of one, as far as they lie between two labels. It names the next event if that may add one.
func (c *court) around(t *column.Track, spell, from, to int64) (first, last int64, need cause.Need) {
	const few = 8
	for first = spell; first > spell-few && c.Reader.Keeps(t, first-1); first-- {
		if end, _ := c.Reader.End(t, first-1); end < from {
			break
		}
	}
	for last = spell; last < spell+few; last++ {
		end, closed := c.Reader.End(t, last)
		if _, known := c.Reader.State(t, last); end > to || !known {
			break
		}
		if !closed {
			var newest column.Interval
			c.Reader.Interval(t, last, &newest)
			return first, last, cause.Need{Stream: newest.Close.Stream, Seq: newest.Close.Seq + 1}
		}
	}
	return first, last, need
}

// met tests whether two spells may have coexisted, and seeks no proof.
func (c *court) met(w witness) trial.Result {
	x, y := &c.near[0], &c.near[1]
	c.Reader.Interval(c.a, w.a, x)
	c.Reader.Interval(c.b, w.b, y)
	c.Work.Trials++
	result := c.Trial.Lasted(x, y, false)
	if result.Kind == trial.Refuted {
		return result
	}
	if other := c.Trial.Lasted(y, x, false); other.Kind < result.Kind || other.Kind == result.Kind && result.Need.Met() {
		return other
	}
	return result
}

// crossed finds no lapse if the change that begins a witness came before one of the partner's that is dated earlier,
// as messages or bounds show, and the condition holds before, between and after the two.
// The witness is the first of its label, so it has the oldest of the partner's spells that may have lasted.
func (c *court) crossed(f *finding) (result trial.Result) {
	w, opener, partner := f.Witness, c.a, c.b
	own, other := &w.a, &w.b
	if end, _ := c.Reader.End(c.a, w.a); end < f.From {
		opener, partner, own, other = c.b, c.a, other, own
	}
	ended := func() bool { end, closed := c.Reader.End(partner, *other); return closed && end < f.From }
	if *own--; !ended() || !c.holds(w, f.From) {
		return result
	}
	x, y := &c.near[0], &c.near[1]
	c.Reader.Interval(opener, *own, x)
	for first := *other; ; *other++ {
		if _, known := c.Reader.State(partner, *other); !known {
			return result
		}
		c.Reader.Interval(partner, *other, y)
		switch tested := c.Trial.Lasted(x, y, false); {
		case tested.Kind == trial.Relayed:
			return trial.Result{Need: tested.Need}
		case tested.Kind == trial.Refuted:
			if *other == first {
				return result
			}
			return c.overtakes(&w, own, other, first, opener, y, f.From)
		case !ended() || !c.holds(w, f.From):
			return result
		}
	}
}

// overtakes goes on with crossed, once a spell of the opener has ended before the partner's spell y began. More of its
// spells may have, and those never met y. Each must match the partner's from the first, and the one that did meet y must match that.
func (c *court) overtakes(w *witness, own, other *int64, first int64, opener *column.Track, y *column.Interval, label int64) (result trial.Result) {
	x := &c.near[0]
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
		c.Reader.Interval(opener, *own, x)
		if tested := c.Trial.Lasted(x, y, false); tested.Kind == trial.TooShort || tested.Kind == trial.Relayed {
			return trial.Result{Need: tested.Need}
		} else if tested.Kind != trial.Refuted {
			return result
		}
	}
}

// holds reports whether two spells match at a label.
func (c *court) holds(w witness, label int64) bool {
	if c.differ(w) || !c.known(w) {
		return false
	}
	var link *rules.Link
	for _, p := range c.terms.periods {
		if p.Lo <= label {
			link = p.link
		}
	}
	x, _ := c.Reader.State(c.a, w.a)
	y, _ := c.Reader.State(c.b, w.b)
	holds, _ := c.rule.holds(c.Reader, link, x, y)
	return holds
}

// differ reports whether two spells' classes rule out a match. Those are at hand since the join, and their states are not.
func (c *court) differ(w witness) bool {
	if !c.rule.equates || !c.Reader.Keeps(c.a, w.a) || !c.Reader.Keeps(c.b, w.b) {
		return false
	}
	a, b := c.Reader.Class(c.a, c.slots[0], w.a), c.Reader.Class(c.b, c.slots[1], w.b)
	return a != b && a != rules.Wild && b != rules.Wild
}

// known reports whether two spells are kept, and neither is a gap.
func (c *court) known(w witness) bool {
	if !c.Reader.Keeps(c.a, w.a) || !c.Reader.Keeps(c.b, w.b) {
		return false
	}
	_, known := c.Reader.State(c.a, w.a)
	_, alsoKnown := c.Reader.State(c.b, w.b)
	return known && alsoKnown
}
