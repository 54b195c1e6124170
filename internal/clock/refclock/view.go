package refclock

import (
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
)

// peerLife is how long a reference is used after its last answer.
const peerLife = int64(250 * time.Millisecond)

// View is a node's knowledge of the reference clocks at one moment. It never changes.
type View struct {
	source  *Source
	drift   Drift
	epsilon int64
	// refs are the usable references in their configured order. The node's own
	// clock is always among them.
	refs []reference
	wallTime
	// heardMost says that most references have answered, or that it is no use waiting.
	heardMost, informed bool
	// furthest is the greatest distance of any reference.
	furthest Distance
	// elsewhereAt is when the newest answered probe over that distance left, among
	// the references that are usable or about to be. confirmedAt counts only the former, and waits for each that is near.
	// After a pause, and while the node's clock keeps losing, it waits for all that are live.
	elsewhereAt, confirmedAt int64
	// shakenUntil is a while after two nodes' clocks last disagreed.
	shakenUntil int64
	// stoppedAt is the reading at which the node's clock is known to stand, or 0.
	stoppedAt int64
	// stopRef is the name that it had in a stop which has just ended, or 0.
	stopRef uint64
	// neverPauses is the Config's.
	neverPauses bool
	// replaced is closed when there is a newer view.
	replaced chan struct{}
}

// reference relates one reference clock to the node's own.
type reference struct {
	ref uint64
	own bool
	// apart says that it may have run on while this node was paused.
	apart bool
	offset
	// estimate is the likeliest value within those bounds. Until it has settled, it may be out by doubt.
	estimate, doubt int64
}

// at returns the least and most that the reference can read when the node's
// clock reads now, and false if it has been silent for too long to say.
func (r *reference) at(now int64, drift Drift) (floor, ceiling int64, ok bool) {
	if r.own {
		return now, now, true
	}
	bounds := r.bounds(now, drift)
	return now + bounds.Lo, now + bounds.Hi, now-r.heardAt < peerLife
}

// first returns the first reference that still answers.
func (v *View) first(now int64) *reference {
	return &v.refs[slices.IndexFunc(v.refs, func(r reference) bool { return r.own || now-r.heardAt < peerLife })]
}

// lone reports whether the node has no other reference, whose probes would show its pauses.
func (v *View) lone() bool { return len(v.refs) == 1 && !v.neverPauses }

// Informed reports whether the node is fit to measure clocks. Until it has heard a
// second reference it may share none with other nodes, and cannot check its wall clock.
// Until it has resumed, its time may be earlier than the cluster's has been.
func (v *View) Informed() bool { return v.informed }

// Wall returns the cluster's time at an instant.
func (v *View) Wall(instant int64) int64 {
	now := v.source.monotonic(instant)
	return now + v.wallAt(now)
}

// Reached returns a time that the cluster has surely reached at an instant, or 0 if one clock alone says so.
func (v *View) Reached(instant int64) int64 {
	least, ok := v.earliest()
	if !ok || !v.informed {
		return 0
	}
	if v.floor.known {
		least = max(least, v.floor.wall)
	}
	return v.Wall(instant) - v.wall + least
}

// Arrival returns the event.Measurement.Arrived of what came at the given instant.
func (v *View) Arrival(instant int64) int64 {
	return (v.Wall(instant) - v.wall + v.latest() + event.ArrivalGrain - 1) &^ (event.ArrivalGrain - 1)
}

// Slewing reports whether the cluster's time has moved quickly on the node's clock within the last second.
func (v *View) Slewing() bool {
	return abs(v.slews.gained(v.at-int64(time.Second), v.at)) > 5*leastSlew
}

// SlewingBack returns event.Measurement.Slewing. It leaves out the brief slews that the noise of probes brings.
func (v *View) SlewingBack() bool { return v.floored && v.Slewing() }

// Drift returns the limit that the view's bounds rest on.
func (v *View) Drift() Drift { return v.drift }

// MayHideFreeze reports whether a frame's range is wide enough for its clock to have stood still for over epsilon.
func (v *View) MayHideFreeze(m *event.Measurement) bool { return m.Bounds[0].Width() > v.epsilon }

// AppendReadings appends what the reference clocks have reached at the instant
// now, and the most that they read at the earlier instant arrived.
func (v *View) AppendReadings(readings []Reading, arrived, now int64) []Reading {
	arrived, now = v.source.monotonic(arrived), v.source.monotonic(now)
	paused := v.unseenPause(arrived)
	for i := range v.refs {
		r := &v.refs[i]
		if floor, _, ok := r.at(now, v.drift); ok {
			_, ceiling, _ := r.at(arrived, v.drift)
			readings = append(readings, Reading{r.ref, floor, ceiling + paused + tick})
		}
	}
	return readings
}

// ofStop returns the view with no reference but the node's clock as it was named in its last stop.
func (v *View) ofStop() *View {
	past := *v
	past.refs = []reference{{ref: v.stopRef, own: true}}
	return &past
}

// brackets appends the references that both the node and the evidence know.
// The frame's first event was at least age old when it left, and it arrived at now.
func (v *View) brackets(brackets []bracket, e *Evidence, age, now int64) []bracket {
	paused := v.unseenPause(now)
	for i := range v.refs {
		r := &v.refs[i]
		_, ceiling, ok := r.at(now, v.drift)
		for _, floor := range e.Floors[:e.N] {
			if !ok || floor.Ref != r.ref {
				continue
			}
			b := bracket{Floor: floor, ceiling: ceiling + paused + tick, age: v.drift.atLeast(age), on: r}
			b.excess = floor.Tight + b.age - ceiling - tick
			if capped := v.drift.atLeast(e.CappedAge); floor.Ceiling != 0 && floor.Ceiling-capped < b.ceiling-b.age {
				b.ceiling, b.age = floor.Ceiling, capped
			}
			if r.apart {
				b.ceiling += r.past.above(r.bounds(now, v.drift).Hi, floor.Tight, v.drift)
			}
			brackets = append(brackets, b)
			break
		}
	}
	return brackets
}
