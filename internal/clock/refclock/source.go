package refclock

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/skewmon/skewmon/internal/clock/socktime"
)

// Source derives a node's clocks from the system's, with faults for tests to
// inject. The zero value has none. Times of faults count from the program's start.
type Source struct {
	// Offset is added to the wall clock.
	Offset time.Duration
	// Drift is the share by which both clocks run fast.
	Drift float64
	// Step is added to the wall clock from StepAt on.
	Step, StepAt time.Duration
	// Freeze is how long both clocks stand still from FreezeAt on.
	Freeze, FreezeAt time.Duration
	// Nearest is the least distance at which any other node counts.
	Nearest Distance

	// base makes the reference clock read like wall time, so that offsets from it are small.
	base int64
}

// ParseSource reads a list such as "offset=8h,drift=0.01,step=1s@5s,freeze=2s@10s,apart".
func ParseSource(list string) (*Source, error) {
	s := &Source{}
	for item := range strings.FieldsFuncSeq(list, func(r rune) bool { return r == ',' }) {
		var err error
		switch name, value, _ := strings.Cut(item, "="); name {
		case "offset":
			s.Offset, err = time.ParseDuration(value)
		case "drift":
			if s.Drift, err = strconv.ParseFloat(value, 64); err == nil && !(-1 <= s.Drift && s.Drift <= 1) {
				err = strconv.ErrRange
			}
		case "step":
			s.Step, s.StepAt, err = parseTimed(value)
		case "freeze":
			s.Freeze, s.FreezeAt, err = parseTimed(value)
		case "apart":
			s.Nearest = Elsewhere
		default:
			return nil, fmt.Errorf("clock fault %q is not offset, drift, step, freeze or apart", item)
		}
		if err != nil {
			return nil, fmt.Errorf("clock fault %q: %w", item, err)
		}
	}
	return s, nil
}

func parseTimed(text string) (size, at time.Duration, err error) {
	sizeText, atText, _ := strings.Cut(text, "@")
	if size, err = time.ParseDuration(sizeText); err == nil {
		at, err = time.ParseDuration(atText)
	}
	return size, at, err
}

// monotonic returns the node's reference clock at an instant.
func (s *Source) monotonic(instant int64) int64 {
	running := instant - max(min(instant-int64(s.FreezeAt), int64(s.Freeze)), 0)
	return s.base + running + int64(float64(running)*s.Drift)
}

// epoch returns the node's wall clock minus its reference clock.
func (s *Source) epoch() int64 {
	// Being preempted within a reading only lowers the difference.
	wall, first := socktime.Read()
	again, now := socktime.Read()
	epoch := max(wall-first, again-now) + int64(s.Offset) - s.base
	if now >= int64(s.StepAt) {
		epoch += int64(s.Step)
	}
	return epoch
}
