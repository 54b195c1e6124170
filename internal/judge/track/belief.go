package track

import (
	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/model/event"
)

// belief is what all the evidence so far says of a process's clock. Only further evidence
// changes it, so it outlasts poor bounds, chunks, incarnations and restarts of the monitor.
//
// The evidence is of three kinds. A measurement replaces the belief if it can tell as much.
// A step moves it. For a clock that nothing measures, arrival times show some steps.
type belief struct {
	// where holds the clock less label time, if it knows any bounds.
	where event.Range
	knows bool
	// usual is the narrowest measurement of the clock while it was not astray. worse counts
	// the measurements in a row that were not as good.
	usual event.Range
	worse uint64
	// stepped sums the steps since the clock was last shown to be right. guessed says
	// that one was not reported, so that its size is rough.
	stepped int64
	guessed bool
	// dipped is how far the readings have gone back, by too little to count under the epsilon of the time.
	// trough spans the latest dip, from its lowest reading to the greatest before it.
	dipped   int64
	trough   event.Range
	arrivals arrivals
}

// After slowerRounds poor measurements of a good clock, the network has become slower.
const slowerRounds = 64

// out reports whether a range puts a clock over half of epsilon from label time.
// Of two clocks that are skewed, one is.
func out(r event.Range, epsilon int64) bool { return r.Lo > epsilon/2 || r.Hi < -epsilon/2 }

func moved(r event.Range, by int64) event.Range {
	return event.Range{Lo: clampOffset(r.Lo + by), Hi: clampOffset(r.Hi + by)}
}

// astray reports whether the clock has stepped by more than epsilon, and nothing has put that right.
func (b *belief) astray(epsilon int64) bool { return abs(b.stepped) > epsilon }

// faulty reports whether there is evidence against the clock.
func (b *belief) faulty(epsilon int64) bool { return b.astray(epsilon) || out(b.where, epsilon) }

// step takes in a step. It reports whether that corrected
// a clock which had drifted or frozen.
func (b *belief) step(by int64, guessed bool, epsilon int64) (corrected bool) {
	wasAstray, wasOut := b.astray(epsilon), out(b.where, epsilon)
	b.stepped, b.guessed = clampOffset(b.stepped+by), wasAstray && b.guessed || guessed
	switch to := moved(b.where, by); {
	case !b.knows:
	case wasAstray || b.astray(epsilon):
		b.where = to
	default:
		// A small step may only have undone a drift that no measurement was narrow enough to show.
		widen(&b.where, to.Lo, to.Hi)
	}
	if corrected = wasOut && !wasAstray && !guessed && !out(b.where, epsilon); corrected {
		b.acquit()
	}
	return corrected
}

// acquit forgets the steps, once something has shown that the clock is right.
func (b *belief) acquit() { b.stepped, b.guessed = 0, false }

// measure takes in a range that certainly holds the clock.
func (b *belief) measure(r event.Range, epsilon int64) {
	width, faulty := r.Width(), b.faulty(epsilon)
	b.dipped = 0
	fine := width <= epsilon/2
	asUsual := width <= max(epsilon, b.usual.Width()+max(epsilon/2, b.usual.Width()/4))
	switch {
	case fine && (abs(r.Mid()) <= epsilon || !b.astray(epsilon)), narrow(r, epsilon) && abs(r.Mid()) <= epsilon/2:
		b.acquit()
	case fine:
		b.guessed = false
	case asUsual && b.knows && abs(r.Mid()-b.usual.Mid()) <= epsilon/2, asUsual && !out(r, epsilon) && abs(b.stepped) > width+epsilon:
		// On a slow network, it is back where it was, or a step this large would show.
		// Where it was need not be the cluster's time, which may be wrong.
		b.acquit()
	}

	if b.worse++; asUsual || faulty {
		b.worse = 0
	}
	if !b.knows || !b.astray(epsilon) && (fine || width < b.usual.Width() || b.worse > slowerRounds) {
		b.takeAsUsual(r, epsilon)
	}

	if !b.knows || fine || width <= b.where.Width() || faulty && asUsual {
		b.where, b.knows = r, true
	} else {
		b.yield(r, epsilon)
	}
}

// takeAsUsual keeps only the width of a first measurement that follows a step, which is not where the clock was.
func (b *belief) takeAsUsual(r event.Range, epsilon int64) {
	if b.usual = r; b.astray(epsilon) {
		b.usual = moved(r, -r.Mid())
	}
}

// yield moves what is known no further than a poorer measurement demands, unless
// that shows a jump, of which it then says all that is known.
func (b *belief) yield(r event.Range, epsilon int64) {
	by := max(r.Lo-b.where.Hi, 0) + min(r.Hi-b.where.Lo, 0)
	pushed := moved(b.where, by)
	mends := abs(pushed.Mid()) < abs(b.where.Mid()) && abs(by) <= r.Width()
	if b.where = pushed; abs(by) > epsilon/2 && !mends {
		b.where = r
	}
}

// suppose takes in a carried range. It may be untrue of the time before, so it can
// accuse a clock but not acquit one.
func (b *belief) suppose(r event.Range, epsilon int64) {
	if out(r, epsilon) && !out(b.where, epsilon) {
		if !b.knows {
			b.takeAsUsual(r, epsilon)
		}
		b.where, b.knows = r, true
	}
}

// describe completes a clock that has its bounds.
func (b *belief) describe(c *Clock, epsilon int64) {
	c.Astray = b.astray(epsilon)
	c.sharp = b.knows && !b.guessed && (b.where.Width() <= epsilon/2 || !c.Measured() && narrow(b.where, epsilon))
	if c.recalls = b.knows && (c.n == 0 || b.where != c.Spread); !c.recalls {
		return
	}
	// A narrow measurement counts by its middle, but a step may have undone a drift since.
	c.known = b.where
	if b.stepped == 0 && out(b.where, epsilon) && narrow(b.where, epsilon) {
		c.known = event.Range{Lo: b.where.Mid(), Hi: b.where.Mid()}
	}
}

// restart prepares for another incarnation. Its clock is most likely the same one, so
// doubt carries over, as do steps that a narrower epsilon would count. It may be another, so credit does not.
func (b *belief) restart(epsilon int64) {
	if !b.faulty(epsilon) {
		*b = belief{stepped: b.stepped, dipped: b.dipped, trough: b.trough, arrivals: b.arrivals}
	}
}

func (b *belief) visitBelief(c *serial.Codec, like event.Range, time int64) {
	dips := b.dipped != 0 || b.trough != event.Range{}
	if c.Bools(&b.knows, &b.guessed, &dips); dips {
		serial.Ints(c, &b.dipped)
		visitRange(c, &b.trough, event.Range{Lo: time, Hi: time})
	}
	if b.knows {
		visitRange(c, &b.where, like)
		visitRange(c, &b.usual, b.where)
		serial.Ints(c, &b.worse)
	}
	b.arrivals.visit(c, time)
}

func visitRange(c *serial.Codec, r *event.Range, like event.Range) {
	serial.Near(c, &r.Lo, like.Lo)
	serial.Near(c, &r.Hi, like.Hi)
}
