// Package slab finds, in bulk, the few events of two processes that may begin a violation.
//
// Most events need no step of their own. A pair opens a Slab of both sides' plain events,
// joins them by the hash of their states and by time, and steps only through the openings that
// may match, which are its stops. The filter changes no verdict: it leaves out only
// what the exact tests would find nothing in. Work is returned in the units of package budget.
package slab

import "github.com/skewmon/skewmon/internal/judge/track"

const (
	// slabEvents is how far ahead the slower side is joined at once.
	slabEvents = 128
	// A slab ends early after slabStops. In a storm the first few begin a fold, and the rest are not needed.
	slabStops = 64
)

// Slab is a stretch of each side in which the clocks are good and the states are known.
type Slab struct {
	sides     [2]stretch
	agreement track.Agreement
	// Its new events are those before label horizon.
	horizon int64
	// Once it is joined, stops lists the openings that may match. In a storm,
	// those that can only be unlikely violations are listed apart.
	joined          bool
	stops, unlikely stops
	// opened says that the sides' inboxes are, and measured that both come from the SDK.
	opened, measured bool
	// These belong to the join that is under way.
	filter Filter
	work   int
	index  classIndex
}

// endAt ends the slab before a label, if that leaves each side something to sweep.
func (s *Slab) endAt(label int64) bool {
	a, b := &s.sides[0], &s.sides[1]
	if label <= max(a.label(a.next), b.label(b.next)) {
		return false
	}
	s.cut(label)
	return true
}

func (s *Slab) cut(label int64) {
	s.horizon = label
	s.sides[0].cut(label)
	s.sides[1].cut(label)
}

// Follow moves the slab on to each side's next event, and reports whether any of it is left.
func (s *Slab) Follow(positions *[2]uint64) bool {
	left := 0
	for i := range s.sides {
		side := &s.sides[i]
		next := int(positions[i] - side.base)
		if next < side.next || next > side.end || next == len(side.keys) {
			return false
		}
		side.next, left = next, left+side.end-next
	}
	return left > 0
}

// Holds reports whether the events at those positions lie in the slab.
func (s *Slab) Holds(positions *[2]uint64) bool {
	a, b := &s.sides[0], &s.sides[1]
	i, j := int(positions[0]-a.base), int(positions[1]-b.base)
	return a.next <= i && i <= min(a.end, len(a.keys)-1) && b.next <= j && j <= min(b.end, len(b.keys)-1)
}

// Open makes s the slab that begins at events x and y, and ends by label until. It reports whether there is one.
func (s *Slab) Open(x, y track.At, by *track.Classifier, until, epsilon int64, refute bool) (work int, ok bool) {
	a, b := &s.sides[0], &s.sides[1]
	a.side, b.side = 0, 1
	if !a.open(x, y, by) || !b.open(y, x, by) || !a.outline.Keyed(b.outline) {
		return work, false
	}
	// The side that ends first is swept to its end, if the other has an event after that.
	fromA, fromB, endA, endB := a.label(a.next), b.label(b.next), a.label(a.end-1), b.label(b.end-1)
	horizon := min(min(endA, endB)+1, max(endA, endB), until)
	if a.next+slabEvents < a.end && b.next+slabEvents < b.end {
		horizon = min(horizon, max(a.label(a.next+slabEvents), b.label(b.next+slabEvents)))
	}
	if horizon <= min(fromA, fromB) {
		return work, false
	}
	if s.cut(horizon); horizon > endA {
		// The first side wins ties, and may have more events of that label to come.
		b.cut(endA)
	}
	work = (a.end - a.next + b.end - b.next) / 16
	// Each stretch is widened to the swept events that the other's new ones may overlap.
	for {
		a.lead = a.outline.Lead(b.outline, fromA, epsilon, refute)
		b.lead = b.outline.Lead(a.outline, fromB, epsilon, refute)
		short := a
		if a.widen(fromB - b.lead) {
			if short = b; b.widen(fromA - a.lead) {
				break
			}
		}
		if !short.reachBack(by) || !a.outline.Keyed(b.outline) {
			return work, false
		}
	}
	s.joined, s.agreement = false, agree(a, b, epsilon)
	return work, s.agreement != track.Skewed
}

// agree judges every clock of one stretch against every clock of the other.
func agree(a, b *stretch, epsilon int64) track.Agreement {
	agreement, ok := a.outline.Agree(b.outline, epsilon)
	if ok {
		return agreement
	}
	agreement = track.Confirmed
	for _, x := range a.clocks() {
		for _, y := range b.clocks() {
			agreement = max(agreement, track.AgreeRuns(x, y, epsilon))
		}
	}
	return agreement
}

// Agreement is the worst of any two clocks in the slab, one from each side.
func (s *Slab) Agreement() track.Agreement { return s.agreement }

// Joined reports whether Join was called since Open.
func (s *Slab) Joined() bool { return s.joined }

// Has reports whether a position is that of one of a side's new events.
func (s *Slab) Has(side int, pos uint64) bool { return s.sides[side].has(pos) }

// Progress is the position of a side's next event, and the label of the one before.
type Progress struct {
	Next  uint64
	Label int64
}

// SweepTo returns where the sides stand once the new events before a label are passed, unless there are none.
func (s *Slab) SweepTo(label int64) (_, _ Progress, moved bool) {
	a, b := &s.sides[0], &s.sides[1]
	i, j := a.end, b.end
	if label < s.horizon {
		i, j = a.seek(label), b.seek(label)
		if i == a.next && j == b.next {
			return Progress{}, Progress{}, false
		}
	}
	return Progress{a.base + uint64(i), a.label(i - 1)}, Progress{b.base + uint64(j), b.label(j - 1)}, true
}

// FirstChain returns the label of a side's first new event to which an early chain of messages may lead, or else limit.
func (s *Slab) FirstChain(side int, limit, epsilon int64) (label int64, work int) {
	own, other := &s.sides[side], &s.sides[1-side]
	origin, i := track.OriginNear(other.at(other.next-1)), own.next
	if s.agreement == track.Confirmed && s.sides[0].outline.Measured() {
		// It can then begin only after the slab, where bounds may be wider.
		origin, i = track.OriginNear(other.at(other.end-1)), own.seek(other.label(other.end-1)-epsilon)
	}
	first := i
	for ; i < own.end && own.label(i) < limit; i++ {
		if origin.Advance(own.at(i), epsilon) {
			limit = own.label(i)
		}
	}
	return limit, (i - first) / 16
}
