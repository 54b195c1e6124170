// Package slab finds, in bulk, the few events of two processes that may begin a violation.
//
// Most events need no step of their own. A pair opens a Slab of both sides' plain events,
// joins them by the hash of their states and by time, and steps only through the openings that
// may match, which are its stops. The filter changes no verdict: it leaves out only
// what the exact tests would find nothing in. For busy processes a Screen finds the stops instead,
// once for all of a process's pairs, which sleep meanwhile. Work is returned in the units of package budget.
package slab

import (
	"github.com/skewmon/skewmon/internal/base/prefetch"
	"github.com/skewmon/skewmon/internal/base/simd"
	"github.com/skewmon/skewmon/internal/judge/budget"
	"github.com/skewmon/skewmon/internal/judge/skew"
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/rules"
)

const (
	// slabEvents is how far ahead the slower side is joined at once.
	slabEvents = 128
	// The other side mostly has under likelyEvents in that time.
	likelyEvents = 3 * slabEvents / 2
	// A slab ends early after slabStops. In a storm the first few begin a fold, and the rest are not needed.
	slabStops = 64
)

// Rule is what a slab or the screen needs to know of one.
type Rule struct {
	By      *track.Classifier
	Epsilon int64
	// Near and Refute are as in Filter.
	Near   rules.Class
	Refute bool
	// Distance is set if the classes are bands of numbers. LinkOf then gives the screen a pair's link.
	Distance *rules.Distance
	LinkOf   func(two []*track.Track) *rules.Link
	// Account pays for the screen's work.
	Account *budget.Account
}

// Slab is a stretch of each side in which the clocks are good and the states are known.
type Slab struct {
	rule      *Rule
	agreement skew.Agreement
	// Its new events are those before label horizon.
	horizon int64
	// Once it is joined, stops lists the openings that may match. In a storm,
	// those that can only be unlikely violations are listed apart.
	joined          bool
	stops, unlikely stops
	// screened says that they came from the screen, and hold for every slab of this turn.
	screened bool
	// These belong to the join that is under way. measured says that both sides come from the SDK.
	filter   Filter
	sifted   int
	measured bool
	sides    [2]stretch

	// These only make later joins quicker. They must change neither what one finds nor what it is charged.
	hubs  []*classIndex
	index classIndex
	hits  hitList
	// These serve the screen. The index has a lane's events from label filedFrom on.
	filedFrom int64
	meeting   meeting
	// listScratch is nil until a rule needs a shared item.
	listScratch *listScratch
	// near has the candidates of the pairs in unsifted, in order.
	unsifted []candidates
	near     []uint32
	searches [mostNear]simd.Search
	// kept holds the stops of the pairs that it woke in the screen's run of this number.
	run  uint64
	kept stops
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
	s.sides[0].end, s.sides[1].end = s.sides[0].seek(label), s.sides[1].seek(label)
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

// Unswept reports whether the slab has joined any event from those positions on, without the screen.
func (s *Slab) Unswept(positions *[2]uint64) bool {
	return s.joined && !s.screened && (s.sides[0].has(positions[0]) || s.sides[1].has(positions[1]))
}

// Open makes s the slab that begins at two processes' next events, and ends by label until. It reports whether there is one.
func (s *Slab) Open(tracks *[2]*track.Track, next *[2]uint64, r *Rule, until int64) bool {
	a, b := &s.sides[0], &s.sides[1]
	s.rule, s.joined, a.side, b.side = r, s.screened, 0, 1
	if !a.open(tracks[0], next[0], r.By) || !b.open(tracks[1], next[1], r.By) {
		return false
	}
	if (a.plain|b.plain != 0 || a.next == 0 || b.next == 0) && (!a.findPlain(b, r.By) || !b.findPlain(a, r.By)) {
		return false
	}
	if !a.outline.Keyed(b.outline) || !s.findHorizon(until) {
		return false
	}
	for !s.screened {
		short := s.widen()
		if short == nil {
			break
		}
		if !short.reachBack(&s.sides[1-short.side], s.rule.By) || !a.outline.Keyed(b.outline) {
			return false
		}
	}
	agreement, ok := a.outline.Agree(b.outline, s.rule.Epsilon)
	if !ok {
		agreement = agreeSingly(a, b, s.rule.Epsilon)
	}
	s.agreement = agreement
	return agreement != skew.Skewed
}

// findHorizon ends the slab, and reports whether it has any new event.
func (s *Slab) findHorizon(until int64) bool {
	a, b := &s.sides[0], &s.sides[1]
	endA, endB := a.label(len(a.keys)-1), b.label(len(b.keys)-1)
	if a.next+slabEvents < a.end && b.next+slabEvents < b.end {
		prefetch.Slice(a.keys[a.next:min(a.next+likelyEvents+1, a.end)])
		prefetch.Slice(b.keys[b.next:min(b.next+likelyEvents+1, b.end)])
		until = min(until, max(a.label(a.next+slabEvents), b.label(b.next+slabEvents)))
	}
	// The side that ends first is swept to its end, if the other has an event after that.
	switch end := min(endA, endB); {
	case until <= end || endA == endB:
		s.cut(min(until, end))
	case endA < endB:
		// The first side wins ties, and may have more events of that label to come.
		s.horizon, b.end = end+1, firstFrom(b.keys, b.next, track.KeyAt(end))
	default:
		s.horizon, a.end = end+1, firstFrom(a.keys, a.next, track.KeyAt(end+1))
	}
	return s.Events() > 0
}

// widen takes into each stretch the swept events that the other's new ones may overlap. It returns one that is too short for that, or nil.
func (s *Slab) widen() *stretch {
	a, b := &s.sides[0], &s.sides[1]
	fromA, fromB := a.label(a.next), b.label(b.next)
	leadA, leadB := a.outline.Leads(b.outline, fromA, fromB, s.rule.Epsilon, s.rule.Refute)
	a.lead, b.lead = track.KeyAt(leadA+1), track.KeyAt(leadB+1)
	switch {
	case !a.widen(track.KeyAt(fromB - leadB)):
		return a
	case !b.widen(track.KeyAt(fromA - leadA)):
		return b
	}
	return nil
}

// agreeSingly judges every clock of one stretch against every clock of the other.
func agreeSingly(a, b *stretch, epsilon int64) skew.Agreement {
	agreement := skew.Confirmed
	for _, x := range a.clocks() {
		for _, y := range b.clocks() {
			agreement = max(agreement, skew.AgreeRuns(x, y, epsilon))
		}
	}
	return agreement
}

// Events counts the new ones.
func (s *Slab) Events() int {
	return s.sides[0].end - s.sides[0].next + s.sides[1].end - s.sides[1].next
}

func (s *stretch) progress(next int) Progress {
	return Progress{s.base + uint64(next), s.label(next - 1)}
}

// Agreement is the worst of any two clocks in the slab, one from each side.
func (s *Slab) Agreement() skew.Agreement { return s.agreement }

// Distrust drops what the screen has said of the last pair.
func (s *Slab) Distrust() { s.screened = false }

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
	return a.progress(i), b.progress(j), true
}

// FirstChain returns the label of a side's first new event to which an early chain of messages may lead, or else limit.
func (s *Slab) FirstChain(side int, limit, epsilon int64) (label int64, work int) {
	own, other := &s.sides[side], &s.sides[1-side]
	origin, i := track.OriginNear(other.at(other.next-1)), own.next
	if s.agreement == skew.Confirmed && s.sides[0].outline.Measured() {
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
