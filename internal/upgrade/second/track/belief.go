package track

import (
	"cmp"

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
	// usual is the width of the narrowest measurement of the clock while it was not astray. worse counts
	// the measurements in a row that were not as good.
	usual int64
	worse uint64
	// home is its usual place, as of label homeAt. The cluster's time may be wrong, so
	// a clock that is back there is as right as one that agrees with that.
	home   event.Range
	homeAt int64
	// wall is the last measurement's Wall.
	wall int64
	// stepped sums the steps since the clock was last shown to be right. guessed says
	// that one was not reported, so that its size is rough.
	stepped int64
	guessed bool
	// shows, if not 0, stands for steps so large that measurements would show them against any partner
	// whose place is known to within that. Whether they set the clock right is left to the partners.
	shows int64
	// offset is the last reported one that counted. stale says that the clock has stepped since, by unvouched.
	stale     bool
	offset    event.Range
	unvouched int64
	// refuted says that the last measurement contradicted it, and that no offset has agreed with that since.
	refuted bool
	// dipped is how far the readings have gone back, by too little to count under the epsilon of the time.
	// trough spans the latest dip, from its lowest reading to the greatest before it.
	dipped   int64
	trough   event.Range
	arrivals arrivals
}

const (
	// After slowerRounds poor measurements of a good clock, the network has become slower.
	slowerRounds = 64
	// The cluster's time drifts against good clocks by up to one part in wanderParts.
	wanderParts = 10_000
)

// out reports whether a range puts a clock over half of epsilon from label time.
// Of two clocks that are skewed, one is.
func out(r event.Range, epsilon int64) bool { return r.Lo > epsilon/2 || r.Hi < -epsilon/2 }

func moved(r event.Range, by int64) event.Range {
	return event.Range{Lo: clampOffset(r.Lo + by), Hi: clampOffset(r.Hi + by)}
}

// astray reports whether the clock has stepped by more than epsilon, and nothing has put that right.
func (b *belief) astray(epsilon int64) bool { return abs(b.stepped) > epsilon }

// faulty reports whether there is evidence against the clock, if the cluster's time is right.
func (b *belief) faulty(epsilon int64) bool {
	return b.astray(epsilon) || b.shows != 0 || out(b.where, epsilon)
}

// away reports whether the clock is known to be neither at label time nor at home.
func (b *belief) away(epsilon int64) bool {
	return out(b.where, epsilon) && out(moved(b.where, -b.home.Mid()), epsilon)
}

// step takes in a step. It reports whether that corrected a clock which had drifted or frozen.
func (b *belief) step(by int64, guessed bool, epsilon int64) (corrected bool) {
	wasAstray, wasAway, wasOut := b.astray(epsilon), b.away(epsilon), out(b.where, epsilon)
	b.stepped, b.guessed = clampOffset(b.stepped+by), wasAstray && b.guessed || guessed
	switch to := moved(b.where, by); {
	case !b.knows:
	case wasAstray || b.astray(epsilon):
		b.where = to
	default:
		// A small step may only have undone a drift that no measurement was narrow enough to show.
		widen(&b.where, to.Lo, to.Hi)
	}
	corrected = !wasAstray && !guessed && (wasAway && !b.away(epsilon) || wasOut && !out(b.where, epsilon))
	if corrected {
		b.acquit()
	}
	return corrected
}

// acquit forgets the steps, once something has shown that the clock is right.
func (b *belief) acquit() { b.stepped, b.guessed, b.shows = 0, false, 0 }

// measure takes in a range that certainly holds the clock at a reading.
func (b *belief) measure(r event.Range, reading, epsilon int64) {
	width, faulty := r.Width(), b.faulty(epsilon)
	b.dipped = 0
	fine := width <= epsilon/2
	asUsual := width <= max(epsilon, b.usual+max(epsilon/2, b.usual/4))
	switch margin := abs(b.stepped) - width - epsilon; {
	case fine && abs(r.Mid()) <= epsilon, narrow(r, epsilon) && abs(r.Mid()) <= epsilon/2,
		asUsual && b.knows && abs(r.Mid()-b.home.Mid()) <= epsilon/2, asUsual && !out(r, epsilon) && margin > 0:
		b.acquit()
	case asUsual && margin > 2*epsilon:
		b.stepped, b.guessed, b.shows = 0, false, min(cmp.Or(b.shows, margin), margin-epsilon)
	case fine && !b.astray(epsilon):
		b.stepped, b.guessed = 0, false
	case fine:
		b.guessed = false
	}

	if b.worse++; asUsual || faulty {
		b.worse = 0
	}
	switch {
	case !b.knows:
		b.begin(r, epsilon)
	case !b.astray(epsilon) && (fine || width < b.usual || b.worse > slowerRounds):
		b.usual = width
	}
	b.settle(r, reading-r.Mid(), asUsual, epsilon)

	if !b.knows || fine || width <= b.where.Width() || faulty && asUsual {
		b.where, b.knows = r, true
	} else {
		b.yield(r, epsilon)
	}
}

// refutes reports whether an offset still denies what was measured, and so cannot take its place.
func (b *belief) refutes(offset event.Range, epsilon int64) bool {
	b.refuted = b.refuted && b.knows && beyond(difference(b.where, offset), epsilon/2)
	return b.refuted
}

// relabel allows for a jump of label time against the reference, before a measurement. That may
// be the cluster's time or only one node's guess at it, so what r allows for stays possible.
func (b *belief) relabel(jump int64, r event.Range) {
	to := moved(b.where, -jump)
	if !overlap(to, r) {
		return
	}
	if overlap(b.where, r) {
		widen(&to, b.where.Lo, b.where.Hi)
	}
	b.where = to
	if home := moved(b.home, -jump); abs(home.Mid()-r.Mid()) < abs(b.home.Mid()-r.Mid()) {
		b.home = home
	}
}

func overlap(a, b event.Range) bool { return a.Lo <= b.Hi && b.Lo <= a.Hi }

// begin takes a first measurement as the usual one. After a step it is not where the clock was.
func (b *belief) begin(r event.Range, epsilon int64) {
	if b.usual, b.home = r.Width(), r; b.astray(epsilon) || b.shows != 0 {
		b.home = moved(r, -r.Mid())
	}
}

// settle narrows the clock's home, and moves it too slowly to follow a faulty clock.
func (b *belief) settle(r event.Range, label int64, asUsual bool, epsilon int64) {
	most := min(max(label-b.homeAt, 0), rewindStep) / wanderParts
	if b.homeAt = label; !asUsual || b.astray(epsilon) || b.shows != 0 {
		return
	}
	if r.Width() < b.home.Width() {
		b.home = moved(r, max(b.home.Lo-r.Lo, 0)+min(b.home.Hi-r.Hi, 0))
	}
	b.home = moved(b.home, min(max(r.Mid()-b.home.Mid(), -most), most))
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
	if out(r, epsilon) && !b.away(epsilon) && (!out(b.where, epsilon) || out(moved(r, -b.where.Mid()), epsilon)) {
		if !b.knows {
			b.begin(r, epsilon)
		}
		b.where, b.knows = r, true
	}
}

// describe completes a clock that has its bounds.
func (b *belief) describe(c *Clock, epsilon int64) {
	c.Astray, c.shows = b.astray(epsilon), b.shows
	c.sharp = b.knows && !b.guessed && (b.where.Width() <= epsilon/2 || !c.Measured() && narrow(b.where, epsilon))
	if c.recalls = b.knows && (c.n == 0 || b.where != c.Spread); !c.recalls {
		return
	}
	// A narrow measurement counts by its middle, but a step may have undone a drift since.
	c.known = b.where
	if b.stepped == 0 && out(b.where, epsilon) && narrow(b.where, epsilon) && (c.sharp || b.away(epsilon)) {
		c.known = event.Range{Lo: b.where.Mid(), Hi: b.where.Mid()}
	}
}

// restart prepares for another incarnation. Its clock is most likely the same one, so
// doubt carries over, as do steps that a narrower epsilon would count. It may be another, so credit does not.
func (b *belief) restart(epsilon int64) {
	if !b.stale {
		b.offset = event.Range{}
	}
	if !b.faulty(epsilon) {
		b.where, b.knows, b.home, b.guessed = event.Range{}, false, event.Range{}, false
		b.usual, b.worse, b.homeAt, b.wall = 0, 0, 0, 0
	}
}

func (b *belief) visitBelief(c *serial.Codec, like event.Range, time int64) {
	dips := b.dipped != 0 || b.trough != event.Range{}
	if c.Bools(&b.knows, &b.guessed, &dips, &b.refuted); dips {
		serial.Ints(c, &b.dipped)
		visitRange(c, &b.trough, event.Range{Lo: time, Hi: time})
	}
	if b.knows {
		visitRange(c, &b.where, like)
		visitRange(c, &b.home, b.where)
		serial.Near(c, &b.homeAt, time)
		serial.Ints(c, &b.usual, &b.shows, &b.wall)
		serial.Ints(c, &b.worse)
	}
	b.arrivals.visit(c, time)
}

func visitRange(c *serial.Codec, r *event.Range, like event.Range) {
	serial.Near(c, &r.Lo, like.Lo)
	serial.Near(c, &r.Hi, like.Hi)
}
