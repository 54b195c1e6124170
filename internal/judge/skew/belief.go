package skew

import (
	"cmp"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/bounds"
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
	// fineAt is the label of the last fine measurement, or 0. nearest is the closest to label time that those have put it.
	fineAt, nearest int64
	// finest is where the narrowest fine measurements put the clock, counted from the middle of where.
	finest event.Range
	// inherited says that where is an earlier incarnation's. It can then accuse a clock, but not vouch for one.
	inherited bool
	// usual is the width of the narrowest measurement of the clock while it was not astray. worse counts
	// the measurements in a row that were not as good.
	usual int64
	worse uint64
	// home is its usual place, as of label homeAt. The cluster's time may be wrong, so
	// a clock that is back there is as right as one that agrees with that.
	home      event.Range
	homeAt    int64
	slower    slower
	drift     drift
	excursion excursion
	// wall is the last measurement's Wall, and refRead about what its reference read. That is 0 once an offset has taken its place.
	wall, refRead int64
	// wallAt is the clock's reading at that measurement, and slewed sums what followSlew has followed.
	wallAt, slewed int64
	// stepped sums the steps since the clock was last shown to be right. guessed says
	// that one was not reported, so that its size is rough.
	stepped int64
	guessed bool
	// besides sums those of them that were reported after an unreported leap, which may be the cluster's error.
	besides int64
	unshown unshown
	// shows, if not 0, stands for steps so large that measurements would show them against any partner
	// whose place is known to within that. Whether they set the clock right is left to the partners.
	// set is the measurement of where they put it.
	shows int64
	set   event.Range
	// offset is the last reported one that counted. stale says that the clock has stepped since, by unvouched.
	stale     bool
	offset    event.Range
	unvouched int64
	denial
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

// wander returns as much of a move as the cluster's time can drift in a while.
func wander(move, while int64) int64 {
	most := min(max(while, 0), RewindStep) / wanderParts
	return min(max(move, -most), most)
}

// placed reports whether the clock has a home, which one that restarted without fault must find again.
func (b *belief) placed() bool { return b.knows && (!b.inherited || b.usual != 0) }

// Astray reports whether the clock has stepped by more than epsilon, and nothing has put that right.
func (b *belief) Astray(epsilon int64) bool { return bounds.Abs(b.stepped) > epsilon }

// faulty reports whether there is evidence against the clock, if the cluster's time is right.
func (b *belief) faulty(epsilon int64) bool {
	return b.Astray(epsilon) || b.shows != 0 || bounds.Out(b.where, epsilon)
}

// away reports whether the clock is known to be neither at label time nor at home.
func (b *belief) away(epsilon int64) bool { return b.awayAt(b.where, epsilon) }

func (b *belief) awayAt(place event.Range, epsilon int64) bool {
	return bounds.Out(place, epsilon) && bounds.Out(bounds.Moved(place, -b.home.Mid()), epsilon)
}

// step takes in a step. It reports whether that corrected a clock which had drifted or frozen.
func (b *belief) step(by int64, guessed, revised bool, epsilon int64) (corrected bool) {
	wasAstray, wasAway, wasOut := b.Astray(epsilon), b.away(epsilon), bounds.Out(b.where, epsilon)
	if !guessed && b.guessed && b.stepped > LeastLeap(epsilon) {
		b.besides, b.unshown.first = bounds.Clamp(b.besides+by), tally{}
	}
	b.stepped, b.guessed = bounds.Clamp(b.stepped+by), wasAstray && b.guessed || guessed
	b.measurement, b.drift, b.nearest = bounds.Moved(b.measurement, by), drift{}, bounds.Clamp(b.nearest+by)
	switch to := bounds.Moved(b.where, by); {
	case !b.knows:
	case wasAstray || b.Astray(epsilon):
		b.where = to
	default:
		// A small step may only have undone a drift that no measurement was narrow enough to show.
		bounds.Widen(&b.where, to.Lo, to.Hi)
	}
	// A clock that leaves its home for label time may leave its partners behind, which a wide range would not show.
	setRight := wasOut && !bounds.Out(b.where, epsilon) && (bounds.Narrow(b.where, epsilon) || !revised)
	corrected = !wasAstray && !guessed && (wasAway && !b.away(epsilon) || setRight)
	shown, left := b.shows != 0, bounds.Clamp(b.where.Mid()-b.home.Mid())
	if !corrected {
		if shown && !b.guessed && epsilon < bounds.Abs(left) && bounds.Abs(left) < bounds.Abs(b.stepped)/2 {
			// A partner that would show this step may not show what it leaves of the earlier ones.
			b.stepped = left
		}
		return false
	}
	if b.acquit(); shown && !bounds.Narrow(b.where, epsilon) && bounds.Abs(left) > epsilon {
		// The steps were left to the partners, and this one undoes only some of them.
		b.stepped = left
		return false
	}
	b.unshown = unshown{}
	return true
}

// acquit forgets the steps, once something has shown that the clock is right.
func (b *belief) acquit() { b.stepped, b.guessed, b.besides, b.shows = 0, false, 0, 0 }

// measure takes in a range that certainly holds the clock at a reading.
func (b *belief) measure(r event.Range, reading int64, revised bool, epsilon int64) {
	width, faulty := r.Width(), b.faulty(epsilon)
	b.dipped, b.besides = 0, 0
	fine := width <= epsilon/2
	if fine {
		b.noteFinest(r, epsilon)
		b.noteFine(r.Mid(), reading)
		b.excursion.note(r, b.fineAt, b.slewed, epsilon)
	}
	asUsual := bounds.AsGood(width, b.usual, epsilon)
	b.unshown.narrow(r, epsilon)
	if asUsual && b.Astray(epsilon) && b.unshown.undoneBy(r, b.home, epsilon) {
		// Its home had followed the small steps.
		b.home, b.unshown = bounds.Moved(b.home, r.Mid()-b.home.Mid()), unshown{}
	}
	switch margin := bounds.Abs(b.stepped) - width - epsilon; {
	case fine && bounds.Abs(r.Mid()) <= epsilon, bounds.Narrow(r, epsilon) && bounds.Abs(r.Mid()) <= epsilon/2,
		asUsual && b.knows && bounds.Abs(r.Mid()-b.home.Mid()) <= epsilon/2, asUsual && !bounds.Out(r, epsilon) && margin > 0:
		b.acquit()
	case asUsual && margin > 2*epsilon:
		b.stepped, b.guessed, b.shows = 0, false, min(cmp.Or(b.shows, margin), margin-epsilon)
		b.set, b.unshown.first = r, tally{}
	case b.shows != 0 && !b.guessed && bounds.Abs(b.stepped) > max(width, epsilon) && max(bounds.Abs(r.Lo-b.set.Lo), bounds.Abs(r.Hi-b.set.Hi)) <= epsilon/2:
		// The steps since then are undone.
		b.stepped = 0
	case fine && !b.Astray(epsilon):
		b.stepped, b.guessed = 0, false
	case fine:
		b.guessed = false
	}

	if asUsual {
		b.slower = slower{}
	} else if bounds.Out(b.home, epsilon) && b.shows == 0 {
		b.followPath(r, reading-r.Mid(), epsilon)
	}
	if b.worse++; asUsual || faulty {
		b.worse = 0
	}
	switch {
	case !b.placed():
		b.begin(r, epsilon)
	case !b.Astray(epsilon) && (fine || width < b.usual || b.worse > slowerRounds):
		b.usual = width
	}
	b.settle(r, reading-r.Mid(), asUsual, epsilon)
	if !b.Astray(epsilon) || b.unshown.counts(epsilon) {
		// Otherwise a large step has moved the range, and that must not pass for a change of path.
		b.unshown.measure(r, revised && b.shows == 0, epsilon)
	}

	if !b.knows || fine || width <= b.where.Width() || (faulty || bounds.Out(r, epsilon)) && asUsual && !b.accountsFor(r, epsilon) {
		b.where, b.knows, b.inherited = r, true, false
	} else {
		b.yield(r, epsilon)
	}
}

func (b *belief) noteFine(place, reading int64) {
	if b.fineAt == 0 {
		b.nearest = place
	}
	b.fineAt, b.nearest = reading-place, min(max(b.nearest, min(place, 0)), max(place, 0))
}

// noteFinest takes in a fine measurement, before it replaces where. One that is wider than the finest
// moves that no further than it demands. Otherwise a path that slowed one way would move the clock.
func (b *belief) noteFinest(r event.Range, epsilon int64) {
	place := bounds.Narrowed(bounds.Moved(b.finest, b.where.Mid()), r)
	switch {
	case b.fineAt == 0 || b.inherited || b.stepped != 0 || b.where.Width() > epsilon/2:
		place = r
	case r.Width() <= place.Width()+epsilon/10:
		place = bounds.Moved(place, r.Mid()-place.Mid())
	default:
		place = bounds.Moved(place, max(r.Lo-place.Lo, 0)+min(r.Hi-place.Hi, 0))
	}
	b.finest = bounds.Moved(place, -r.Mid())
}

// accountsFor reports whether a wider measurement says no more of the clock than is known.
// That is so if the path has only slowed since the usual one, and the range has not moved at both ends.
func (b *belief) accountsFor(r event.Range, epsilon int64) bool {
	unmoved := b.stepped == 0 && !b.inherited && b.usual <= b.where.Width() && max(bounds.Fall(r, b.where), bounds.Fall(b.where, r)) <= epsilon/10
	return unmoved || b.drift.followed(epsilon) != 0
}

// relabel allows for a jump of label time against the reference, before a measurement. That may
// be the cluster's time or only one node's guess at it, so what r allows for stays possible.
func (b *belief) relabel(jump int64, r event.Range) {
	to := bounds.Moved(b.where, -jump)
	if !bounds.Overlap(to, r) {
		return
	}
	if bounds.Overlap(b.where, r) {
		bounds.Widen(&to, b.where.Lo, b.where.Hi)
	}
	b.where, b.set, b.nearest = to, bounds.Moved(b.set, -jump), bounds.Clamp(b.nearest-jump)
	if home := bounds.Moved(b.home, -jump); bounds.Abs(home.Mid()-r.Mid()) < bounds.Abs(b.home.Mid()-r.Mid()) {
		b.home, b.slower.usual = home, bounds.Moved(b.slower.usual, -jump)
		b.unshown.move(-jump)
	}
}

// begin takes a first measurement as the usual one. After a step it is not where the clock was.
func (b *belief) begin(r event.Range, epsilon int64) {
	if b.usual, b.home = r.Width(), r; b.Astray(epsilon) || b.shows != 0 {
		b.home = bounds.Moved(r, -r.Mid())
	}
}

// settle narrows the clock's home, and moves it too slowly to follow a faulty clock.
func (b *belief) settle(r event.Range, label int64, asUsual bool, epsilon int64) {
	while := label - b.homeAt
	if b.shows != 0 && b.stepped == 0 && asUsual {
		b.set = settled(b.set, r, while)
	}
	if b.homeAt = label; !asUsual || b.Astray(epsilon) || b.shows != 0 {
		return
	}
	b.home = settled(b.home, r, while)
}

func settled(place, r event.Range, while int64) event.Range {
	place = bounds.Narrowed(place, r)
	return bounds.Moved(place, wander(r.Mid()-place.Mid(), while))
}

// yield moves what is known no further than a poorer measurement demands, unless
// that shows a jump, of which it then says all that is known.
func (b *belief) yield(r event.Range, epsilon int64) {
	by := bounds.Shortfall(b.where, r)
	pushed := bounds.Moved(b.where, by)
	mends := bounds.Abs(pushed.Mid()) < bounds.Abs(b.where.Mid()) && bounds.Abs(by) <= r.Width()
	if b.where = pushed; bounds.Abs(by) > epsilon/2 && !mends {
		b.where = r
	}
}

// suppose takes in a carried range. It may be untrue of the time before, so it can
// accuse a clock but not acquit one.
func (b *belief) suppose(r event.Range, epsilon int64) {
	if bounds.Out(r, epsilon) && !b.away(epsilon) && (!bounds.Out(b.where, epsilon) || bounds.Out(bounds.Moved(r, -b.where.Mid()), epsilon)) {
		if !b.placed() {
			b.begin(r, epsilon)
		}
		b.where, b.knows, b.inherited = r, true, false
	}
}

// describe completes a clock that has its bounds.
func (b *belief) describe(c *Clock, epsilon int64) {
	c.Astray, c.shows, c.slewed = b.Astray(epsilon) || b.unshown.counts(epsilon), b.shows, grains(b.slewed)
	c.sharp = b.knows && !b.inherited && !b.guessed && (b.where.Width() <= epsilon/2 || !c.Measured() && bounds.Narrow(b.where, epsilon))
	if away := b.where.Mid() - b.nearest; c.sharp && b.fineAt != 0 && bounds.Abs(away) > epsilon/4 {
		c.drifted = grains(away)
	}
	if c.sharp && b.excursion.outAt != 0 {
		b.excursion.describe(c, b.where.Mid(), epsilon)
	}
	c.outdated = !c.sharp && c.Measured() && !bounds.Narrow(c.Spread, epsilon) && 0 < b.usual && b.usual <= epsilon && bounds.Out(b.where, epsilon)
	if c.recalls = b.knows && (c.n == 0 || b.where != c.Spread); !c.recalls {
		return
	}
	// A narrow measurement counts by its middle, but a step may have undone a drift since.
	c.known = b.where
	blurred := c.sharp && c.Coarse(epsilon)
	if b.stepped == 0 && (blurred || bounds.Out(b.where, epsilon) && bounds.Narrow(b.where, epsilon) && (c.sharp || b.away(epsilon))) {
		c.known = event.Range{Lo: b.where.Mid(), Hi: b.where.Mid()}
		if blurred {
			c.finest = b.finest.Mid()
		}
	}
	if blurred {
		c.knownAt, c.outdated = b.fineAt, b.fineAt != 0 && bounds.Out(c.known, epsilon)
	}
}

// restart prepares for another incarnation. Its clock is most likely the same one, so
// doubt carries over, as do its place and its steps. It may be another, so credit does not.
// A copy that joins within an incarnation begins so too, but the offset may be in force.
func (b *belief) restart(epsilon int64, reports bool) {
	if !b.stale && !reports {
		b.offset = event.Range{}
	}
	if !b.faulty(epsilon) {
		b.inherited, b.home, b.guessed, b.slower = b.knows, event.Range{}, false, slower{}
		b.usual, b.worse = 0, 0
	}
}

func (b *belief) visitBelief(c *serial.Codec, like event.Range, time int64) {
	dips := b.dipped != 0 || b.trough != event.Range{}
	denies, set, fine, dated := b.refuted || b.unowned != 0, b.shows != 0, b.fineAt != 0, b.wallAt != 0 || b.slewed != 0
	stepped, slowed, read, besides := b.unshown.sum != 0, b.slower != slower{}, b.refRead != 0, b.besides != 0
	wasOut, sized := b.excursion.outAt != 0, stepped && b.unshown.width != 0
	// The fourth release reads these memos in an upgrade. So the first tally has the places of two fields that it is never kept with.
	setAt, besidesBy, first := &b.set, &b.besides, &b.unshown.first
	recalls := stepped && first.sum != 0
	set, besides = set || recalls, besides || recalls
	if c.Bools(&b.knows, &b.guessed, &dips, &b.refuted, &denies, &b.inherited, &stepped, &slowed, &read, &b.kept, &besides, &b.drift.begun, &set, &fine, &wasOut, &dated, &sized, &recalls); dips {
		serial.Ints(c, &b.dipped)
		bounds.Visit(c, &b.trough, event.Range{Lo: time, Hi: time})
	}
	if b.knows {
		bounds.Visit(c, &b.where, like)
		bounds.Visit(c, &b.home, b.where)
		serial.Near(c, &b.homeAt, time)
		serial.Ints(c, &b.usual, &b.shows, &b.wall)
		serial.Ints(c, &b.worse)
	}
	if recalls {
		setAt, besidesBy = &event.Range{Lo: first.edge, Hi: first.width}, &first.sum
	}
	if set {
		bounds.Visit(c, setAt, b.where)
	}
	if recalls {
		first.edge, first.width = setAt.Lo, setAt.Hi
	}
	if fine {
		serial.Near(c, &b.fineAt, time)
		serial.Near(c, &b.nearest, b.where.Lo)
		bounds.Visit(c, &b.finest, event.Range{})
	}
	if wasOut {
		b.excursion.visit(c, b.where, time)
	}
	if read {
		serial.Near(c, &b.refRead, time)
	}
	if dated {
		serial.Near(c, &b.wallAt, time)
		serial.Ints(c, &b.slewed)
	}
	b.arrivals.visit(c, time)
	if stepped {
		b.unshown.visit(c)
	}
	if sized {
		serial.Ints(c, &b.unshown.width)
	}
	if besides {
		serial.Ints(c, besidesBy)
	}
	if slowed {
		b.slower.visit(c, b.where, time)
	}
	if b.drift.begun {
		b.drift.visit(c, b.where, b.wall)
	}
	if denies {
		b.visitDenial(c, b.where)
	} else if b.refuted {
		// Memos of the second release have no measurement but the belief's.
		b.refuted, b.measurement = b.knows, b.where
	}
}
