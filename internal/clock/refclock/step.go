package refclock

import "time"

const (
	// leastStep is the most that a wall clock may move at once and still be followed.
	leastStep = int64(100 * time.Millisecond)
	// stepSettles is how long a step must last. One that is followed forwards takes twelve times its size to undo.
	stepSettles = int64(time.Minute)
	// LongestStep is the most that a running node follows forwards. A greater mistake would take over a year to undo.
	LongestStep = 30 * 24 * time.Hour
)

// stepFilter keeps the steps of a node's wall clock out of its vote until they have lasted.
type stepFilter struct {
	// ignored is the wall clock minus the vote, and has been about the same from the time since.
	ignored, since int64
	// sleepMark is socktime.SleepMark at the last reading.
	sleepMark int64
}

// next returns the vote for a reading of the wall clock. Both are less the reference clock, which reads now.
func (f *stepFilter) next(vote, wall, now, sleepMark int64) int64 {
	// The steady clock stands still in a suspended machine, so that step is no mistake.
	slept := max(sleepMark-f.sleepMark, 0)
	f.sleepMark = sleepMark
	moved := wall - vote - f.ignored
	switch {
	case -leastStep <= moved && moved <= leastStep+slept:
		vote += moved
	default:
		f.ignored, f.since = wall-vote, now
	}
	if abs(f.ignored) <= leastStep || now-f.since >= stepSettles && f.ignored <= int64(LongestStep) {
		vote, f.ignored = wall, 0
	}
	return vote
}
