package refclock

import (
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
)

// floorLife is how long an old reading may outrank newer ones. A clock that ran
// too fast makes old readings look better than they are, and they must age out.
const floorLife = int64(250 * time.Millisecond)

// Reading is what a reply says of one reference clock.
type Reading struct {
	Ref uint64
	// At is the least that it read when the reply left.
	At int64
	// Ceiling is the most that it read when the client's newest batch arrived.
	Ceiling int64
}

// Floors is what a client knows the reference clocks to have reached.
// The zero value knows nothing.
type Floors struct {
	n     int
	refs  [event.MaxBounds]heard
	drift Drift
	// echo is when the batch left that the ceilings are for.
	echo int64
}

type heard struct {
	ref uint64
	// best is the reading that came with the least delay, at the instant bestAt.
	best, bestAt    int64
	newest, ceiling int64
}

// Heard returns the floors after a reply that arrived no later than at.
// Its ceilings are for the batch that left at the instant echo, or 0 if for none.
func (f *Floors) Heard(readings []Reading, echo, at int64, drift Drift) Floors {
	next := Floors{n: min(len(readings), event.MaxBounds), drift: drift, echo: echo}
	for i, r := range readings[:next.n] {
		h := heard{ref: r.Ref, best: r.At, bestAt: at, newest: r.At, ceiling: r.Ceiling}
		for _, old := range f.refs[:f.n] {
			if age := at - old.bestAt; old.ref == r.Ref && age < floorLife && old.best+drift.atLeast(age) > r.At {
				h.best, h.bestAt = old.best, old.bestAt
			}
		}
		next.refs[i] = h
	}
	return next
}

// Lead is the least by which a node's instants are ahead of this client's, given a reply that
// left the node at one and arrived at the other.
func Lead(left, arrived int64) int64 { return left - arrived - tick }

// Floor is the least that a reference read at a frame's first event.
type Floor struct {
	Ref uint64
	// Tight rests on the drift limit, and Loose does not.
	Tight, Loose int64
	// Ceiling, unless it is 0, is the most that the reference read when the first
	// event was Evidence.CappedAge old.
	Ceiling int64
}

// Evidence is a process's half of one frame's clock bounds.
type Evidence struct {
	// Declined says that the process wants no bounds.
	Declined bool
	N        int
	Floors   [event.MaxBounds]Floor
	// First is an instant no later than the first event, and the last was within Span of it.
	First, Span int64
	// Epoch covers wall minus steady time at every event.
	Epoch event.Range
	// Acked becomes event.Measurement.Acked.
	Acked uint64
	// CappedAge is 0 until Cap has given ceilings.
	CappedAge int64
}

// Glance is a reading of a process's clock, taken between two instants.
type Glance struct{ Before, Reading, After int64 }

// epoch bounds the clock minus steady time.
func (g Glance) epoch() event.Range {
	return event.Range{Lo: g.Reading - g.After, Hi: g.Reading - g.Before}
}

// Begin starts the evidence for a frame, by a glance at or before its first event.
// The floors must have been heard before that glance.
func (f *Floors) Begin(first Glance, acked uint64) Evidence {
	now := first.Before
	e := Evidence{N: f.n, Acked: acked, First: now, Span: first.After - now, Epoch: first.epoch()}
	for i, h := range f.refs[:f.n] {
		e.Floors[i] = Floor{Ref: h.ref, Tight: max(h.best+f.drift.atLeast(now-h.bestAt), h.newest) - tick, Loose: h.newest - tick}
	}
	return e
}

// Cap gives a finished frame the ceilings of a batch that left after it was cut,
// unless it has better ones. They keep its bounds tight however long it then waits
// to be sent or resent.
//
// Any one batch may have been held up, so Cap should see each reply until it reports done.
func (f *Floors) Cap(e *Evidence) (done bool) {
	cut := e.Last()
	if f.echo <= cut {
		return false
	}
	age := max(f.echo-e.First-tick, 1)
	if f.improves(e, age) {
		e.CappedAge = age
		for i := range e.Floors[:e.N] {
			e.Floors[i].Ceiling = f.ceiling(e.Floors[i].Ref)
		}
	}
	return f.echo-cut > floorLife
}

// improves reports whether the newest ceilings, for when the first event was age old,
// are better than those that e has. They are not if they would lose it a reference.
func (f *Floors) improves(e *Evidence, age int64) bool {
	for _, floor := range e.Floors[:e.N] {
		ceiling := f.ceiling(floor.Ref)
		if floor.Ceiling != 0 && (ceiling == 0 || ceiling-f.drift.atLeast(age) >= floor.Ceiling-f.drift.atLeast(e.CappedAge)) {
			return false
		}
	}
	return true
}

// ceiling returns the newest ceiling of a reference, or 0.
func (f *Floors) ceiling(ref uint64) int64 {
	for i := range f.refs[:f.n] {
		if f.refs[i].ref == ref {
			return f.refs[i].ceiling
		}
	}
	return 0
}

// Add extends the frame to a later glance.
func (e *Evidence) Add(g Glance) {
	epoch := g.epoch()
	e.Span = max(e.Span, g.After-e.First)
	e.Epoch = event.Range{Lo: min(e.Epoch.Lo, epoch.Lo), Hi: max(e.Epoch.Hi, epoch.Hi)}
}

// Last is an instant no earlier than the last event.
func (e *Evidence) Last() int64 { return e.First + e.Span }
