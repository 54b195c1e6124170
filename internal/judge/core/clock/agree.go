package clock

import "github.com/skewmon/skewmon/internal/model/event"

// Agreement says how two clocks stand against epsilon. The worse is the greater.
type Agreement uint8

const (
	// Confirm says that bounds show them to be within epsilon.
	Confirm Agreement = iota
	// Declare says that nothing speaks against epsilon, so `clear` may rest on it.
	Declare
	// Doubt says that there is one sign of skew. Violations are reported, and `clear` rests on bounds alone.
	Doubt
	// Unbounded is Doubt with no bounds, or with ones that allow more than MostReach. Nothing is `clear`.
	Unbounded
	// Skew says that the time is `uncertain`, and has no violations.
	Skew
)

// Skewed reports whether two clocks must be taken to differ by more than epsilon.
func Skewed(a, b *Clock, epsilon int64) bool {
	// Measured clocks that seem to agree are the most common, and their bounds need not be read.
	measured := (a.Traits & b.Traits).Is(Measured) && !(a.Traits | b.Traits).Is(Adrift)
	if measured && max(abs(a.Estimate-b.Estimate), abs(a.Shift-b.Shift), apart(a.Offset, b.Offset), a.Span.Lo-b.Span.Hi, b.Span.Lo-a.Span.Hi) <= epsilon {
		return false
	}
	return Agree(a, b, epsilon) == Skew
}

// Agree judges two clocks. Troubled and Calm must allow for every way in which it gives more than Declare.
func Agree(a, b *Clock, epsilon int64) Agreement {
	either, both := a.Traits|b.Traits, a.Traits&b.Traits
	offsetsAllowSkew := apart(a.Offset, b.Offset) > epsilon
	if either.Is(Adrift) || both.Is(Claims) && offsetsAllowSkew {
		return Skew
	}
	skew, related := Between(a, b)
	shifts := limit(a.Shift - b.Shift)
	if related && within(skew, epsilon) {
		switch {
		case abs(shifts) > 2*MostReach(epsilon):
			// The cluster's time has jumped between them, and nothing lasted for the time that it skipped.
			return Skew
		case abs(shifts) > epsilon+mostLift(epsilon):
			// It has slewed, so their labels may be out of each other's reach.
			return Unbounded
		}
		return Confirm
	}
	spans := minus(a.Span, b.Span)
	differ := abs(a.Estimate-b.Estimate) > epsilon
	switch {
	case offsetsAllowSkew, related && differ && beyond(skew, epsilon), !related && beyond(spans, 2*epsilon):
		return Skew
	case related && either.Is(Slewing):
		differ = false
	}

	// A guess that sets them apart is a reason for doubt. But it is no evidence, unless any other guess would do so too.
	seemApart := differ && (!either.Is(Guessed) || beyond(spans, epsilon))
	dragA, dragB := a.drag(b, epsilon), b.drag(a, epsilon)
	latelyA, latelyB := dragA > epsilon && a.Is(Dragged), dragB > epsilon && b.Is(Dragged)
	if min(a.Traits&(Measured|Credible), b.Traits&(Measured|Credible)) == 0 && (latelyA && a.heardEarly(b, epsilon) || latelyB && b.heardEarly(a, epsilon)) {
		// With no bounds to say otherwise, a message between the two shows where they stand.
		seemApart = true
	}
	witnessed := both.Is(Measured) && tells(spans, epsilon) || related && tells(skew, epsilon) || latelyA || latelyB
	switch {
	case seemApart && (witnessed || recordsDiffer(a, b, epsilon)):
		return Skew
	case either.Is(Slewing) && both&(Measured|Credible) == 0:
		// The cluster's time is all that relates them, and it may be passing a wrong clock.
	case !differ && !witnessed && max(abs(a.Place-b.Place), dragA, dragB, a.Late, b.Late) <= epsilon && abs(shifts) <= 2*epsilon:
		return Declare
	case related && !beyond(skew, epsilon) && within(minus(skew, point(shifts)), MostReach(epsilon)-mostLift(epsilon)):
		return Doubt
	}
	return Unbounded
}

// tells reports whether a range of skew is a sign of it. One that is narrow, or lies wholly past epsilon, does not leave the excess to the network.
func tells(r event.Range, epsilon int64) bool {
	return beyond(r, epsilon) || r.Width() <= epsilon && !within(r, epsilon)
}

// recordsDiffer reports whether they do so by evidence. Otherwise that is only a reason for doubt.
func recordsDiffer(a, b *Clock, epsilon int64) bool {
	return abs(a.Place-b.Place) > epsilon && !a.misplaced(b, epsilon) && !b.misplaced(a, epsilon)
}

// misplaced reports whether its record is only what its bounds have left of a wrong guess, while they allow it to agree with another's.
func (c *Clock) misplaced(other *Clock, epsilon int64) bool {
	record := point(other.Place)
	if other.Is(Supposed) {
		record = other.Span
	}
	return c.Is(Supposed) && c.Place != 0 && !beyond(minus(c.Span, record), epsilon)
}

// drag returns the Drag that counts against another clock. Between two credible offsets it only suggests that
// one is false, unless it came from the other. That is taken back once it has stopped, and each sender that was early has been heard in time.
func (c *Clock) drag(other *Clock, epsilon int64) int64 {
	if (c.Traits & other.Traits).Is(Credible) && c.Traits&(Dragged|Unanswered) == 0 && !c.heardEarly(other, epsilon) {
		return 0
	}
	return c.Drag
}

// Order is what is known of the true order of two events.
type Order int8

// The orders.
const (
	Before Order = iota - 1
	Unsure
	After
)

// Basis is what an Order rests on. The stronger is the greater.
type Basis uint8

// The bases. With None, the order is Unsure whatever the readings are.
const (
	None Basis = iota
	ByEpsilon
	ByOffsets
	ByBounds
)

// Compare orders an event on clock a against one on clock b, whose reading is less by lead. Epsilon only
// ever gives After, since test 2 is what refutes by it. For Unsure the basis is the strongest that was tried.
func Compare(a, b *Clock, lead, epsilon int64) (Order, Basis) {
	basis := None
	skew, related := Between(a, b)
	if related {
		basis = ByBounds
		if o := order(skew.Lo, skew.Hi, lead); o != Unsure {
			return o, basis
		}
	}
	both := a.Traits & b.Traits
	trace := both.Is(History) && !both.Is(Measured)
	if !both.Is(Credible) && !trace || Agree(a, b, epsilon) > Declare {
		return Unsure, basis
	}
	if claimed, stands := claim(a, b, skew, epsilon); stands {
		if o := order(claimed.Lo, claimed.Hi, lead); o != Unsure {
			return o, ByOffsets
		}
		return Unsure, max(basis, ByOffsets)
	}
	if trace && !both.Is(Credible) && lead > epsilon {
		return After, ByEpsilon
	}
	return Unsure, basis
}

// Difference is the narrowest range that is known of a's reading less b's, and the basis of its high end.
// With None it is only declared.
func Difference(a, b *Clock, epsilon int64) (event.Range, Basis) {
	skew, related := Between(a, b)
	skew.Lo, skew.Hi = min(skew.Lo, skew.Hi), max(skew.Lo, skew.Hi)
	both, declared := a.Traits&b.Traits, event.Range{Lo: -epsilon, Hi: epsilon}
	trusted := Agree(a, b, epsilon) <= Declare
	switch claimed, stands := claim(a, b, skew, epsilon); {
	case trusted && stands && claimed.Width() < skew.Width():
		return claimed, ByOffsets
	case related && trusted:
		// The low end proves nothing, so an open one gives way to the declaration.
		return event.Range{Lo: min(max(skew.Lo, -epsilon), skew.Hi), Hi: skew.Hi}, ByBounds
	case related:
		return skew, ByBounds
	case trusted && both.Is(History) && !both.Is(Measured):
		return declared, ByEpsilon
	}
	return declared, None
}

// claim returns what offsets say of a's reading less b's, and whether that stands against their bounds and their messages to each other.
// Proofs rest on its high end. If b has a drag that this does not allow, some chain may have brought that from a, and only epsilon is left.
func claim(a, b *Clock, bounds event.Range, epsilon int64) (claimed event.Range, stands bool) {
	claimed = minus(a.Offset, b.Offset)
	stands = (a.Traits & b.Traits).Is(Credible) && !disjoint(claimed, bounds)
	if !stands || a.Drag|b.Drag == 0 || a.Name == b.Name {
		return claimed, stands
	}
	stands = !a.Belies(b) && !b.Belies(a)
	if b.Drag > max(claimed.Hi, 0) {
		claimed.Hi = max(claimed.Hi, epsilon)
	}
	return claimed, stands
}

func order(lo, hi, lead int64) Order {
	switch before, after := lead < lo, lead > hi; {
	case before == after:
		return Unsure
	case before:
		return Before
	}
	return After
}

// Orders reports whether Compare can order an event on this clock against any other.
func (c *Clock) Orders() bool { return c.N > 0 || c.Traits&(Credible|History) != 0 }
