package wire

import "time"

// Phase is how far into each interval a node's clients flush, in parts of wholePhase. Nodes take
// turns, so that one's frames are saved and judged while the next one's arrive. See journal/decisions/taking-turns.md.
type Phase uint8

const wholePhase = 256

// PhaseOf gives the phase of one of several nodes, counted from 0.
func PhaseOf(node, nodes int) Phase { return Phase(wholePhase * node / nodes) }

// NextFlush returns the wait from a reading of the cluster's time to the next flush, and its Batch.Flush.
func (s *Settings) NextFlush(now int64) (wait time.Duration, flush uint32) {
	every := int64(s.FlushEvery)
	now -= every * int64(s.Phase) / wholePhase
	// The caller's view of that time may have moved back since this flush was timed, and must not repeat it.
	next := (now+every/16)/every + 1
	return time.Duration(next*every - now), uint32(next)
}
