package skew

import (
	"math"
	"time"

	"github.com/skewmon/skewmon/internal/judge/bounds"
	"github.com/skewmon/skewmon/internal/model/event"
)

// Estimator follows one process's clock from frame to frame. The zero value is ready for the first frame.
type Estimator struct {
	// measured says that the frame that is being labelled has bounds from the traffic.
	measured bool
	// beginsFrame says that it has yet to get its first clock.
	beginsFrame bool
	// These describe it if it has only a time of arrival: the sum of its dips, its last reading less that
	// time, and whether it has an unreported leap.
	frameDips, frameLead int64
	frameLeaps           bool
	// topLead is the greatest lead in its present stretch, and leadBeforeLeap the same before any leap.
	topLead, leadBeforeLeap int64
	// reached is the greatest reading from the start of that stretch, or its latest step forward, to the end of its arrival, less later steps.
	reached int64
	// leftPlace says that the event being labelled is the first that its clock's last place no longer corrects.
	leftPlace bool
	// ownStep is the step that it reports.
	ownStep int64
	// Revised is false in a chunk that the fourth release or an earlier one began. Checkpoints rest on
	// the labels that it was given, so whatever would move one must stay there as it was.
	Revised bool
	State
}

// State is what an Estimator keeps between frames.
type State struct {
	Progress
	// reports says that the belief's offset is in force.
	reports bool
	// shift is the newest correction of a reading.
	shift int64
	// anchor shows jumps. It is the last clock that was known well, or else the best since the last jump.
	anchor Clock
	// coarseRounds counts the fresh measurements that were coarse, up to slowRounds. The last
	// of them came with seq coarseFrom. fineFrames counts the fine ones since any coarse one.
	coarseRounds, coarseFrom, fineFrames uint64
	// latest is the latest that any event so far can have happened, on ref.
	latest   int64
	ref      uint64
	lateness lateness
	// The belief ends with what a measured clock never reads.
	belief
}

// Progress says how far a process's events have been labelled. The labeller sets it, and the Estimator only reads it.
type Progress struct {
	// Begun says that there was an earlier event, and Restart that the next one does not follow it directly.
	Begun, Restart bool
	// Behind says that the clock went back and has not yet made up the time.
	Behind bool
	// LatestLabel is the newest label, and High the greatest reading since the clock last jumped.
	LatestLabel, High int64
}

// Reading is an event's own time.
type Reading struct {
	Time int64
	// Stepped says that the clock jumped just before it, and EndsFrame that it is its frame's last.
	Stepped, EndsFrame bool
}

// BeginFrame takes in how a frame arrived, before its events.
func (e *Estimator) BeginFrame(m *event.Measurement) {
	e.measured, e.beginsFrame = m.N > 0, true
	e.followArrival(m)
}

// NoteFrameEnd takes in a frame's last reading, before any of its events is weighed.
func (e *Estimator) NoteFrameEnd(reading, arrived int64) {
	e.frameLead = bounds.Clamp(reading - arrived)
}

// NoteReach takes in the greatest reading from the next event to the end of its arrival, less later steps.
func (e *Estimator) NoteReach(reading int64) { e.reached = reading }

// NoteLabelled takes in the newest reading that was labelled on a clock.
func (e *Estimator) NoteLabelled(reading int64, clock *Clock) {
	e.latest = max(e.latest, reading-clock.bounds[0].Lo)
}

// Renumber allows for a stream whose seqs begin again.
func (e *Estimator) Renumber(seq uint64) { e.coarseFrom = min(e.coarseFrom, seq) }

// Steady reports whether the frame is measured, its first reading is no evidence, and no earlier doubt is left to weigh.
func (e *Estimator) Steady(reading int64) bool {
	return e.measured && e.Begun && !e.Restart && !e.Behind && e.dipped|e.trough.Width() == 0 && reading >= e.High
}

// FrameMeasured reports whether the frame has bounds from the traffic.
func (e *Estimator) FrameMeasured() bool { return e.measured }

// Reports reports whether an offset that the process gave is in force.
func (e *Estimator) Reports() bool { return e.reports }

// Shift returns the newest correction of a reading.
func (e *Estimator) Shift() int64 { return e.shift }

// LeftPlace reports whether the event just weighed is the first that its clock's last place no longer corrects.
func (e *Estimator) LeftPlace() bool { return e.leftPlace }

// Ceiling returns the latest label that an event with a time of arrival can have without a leap.
func (e *Estimator) Ceiling(arrived, epsilon int64) int64 {
	return e.arrivals.ceiling(arrived, epsilon)
}

// MeasuredAt returns about when the last measured frame arrived.
func (e *Estimator) MeasuredAt() int64 { return e.refRead + e.wall }

// CopyBelief takes over the evidence about the clock, which outlasts a run of the process.
func (s *State) CopyBelief(from *State) { s.belief = from.belief }

// RewindStep is the least step back that is taken to undo an earlier leap.
// After a shorter one it costs little to wait until the clock has caught up.
const RewindStep = int64(time.Second)

// LatestEnd returns the latest label at which a clock that may have fallen behind can have ended its stream. Its other labels
// may be too early, since later ones make up the time. None follows this one, and the doubt must last until then.
// It also reports whether the clock only looks frozen.
func (e *Estimator) LatestEnd(reading int64, clock *Clock, arrived, epsilon int64) (label int64, looksFrozen bool) {
	switch {
	case arrived == 0:
	case e.measured && clock.Coarse(epsilon) && (e.away(epsilon) || e.Frozen(clock, epsilon) > 0 && !e.drift.delays(clock.Spread, epsilon)):
		return min(reading-clock.Spread.Lo, arrived), !e.away(epsilon)
	case clock.Hedged(epsilon):
		return min(reading-clock.Spread.Lo, arrived+min(max(e.arrivals.lead, 0), LeastLeap(epsilon))), false
	case !e.measured && e.arrivals.last != 0 && (e.stepped < -epsilon || e.dipped > epsilon || e.guessed && e.Astray(epsilon)):
		return arrived + min(e.arrivals.lead, LeastLeap(epsilon)), false
	}
	return math.MinInt64, false
}
