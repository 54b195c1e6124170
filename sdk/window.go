package sdk

import "time"

const (
	windowFrames = 64
	windowBytes  = 1 << 20
	leastReach   = int64(250 * time.Millisecond)
	// quickAck is the delay under which the cluster plainly has room for more.
	quickAck = int64(50 * time.Millisecond)
)

// window bounds what one process has under way.
//
// Its main limit is a stretch of the process's history. After an outage all
// processes then catch up side by side, and the detector compares events that
// are still in its memory.
type window struct {
	frames, bytes int
	// extra is how far the stretch exceeds leastReach.
	extra int64
}

// admits reports whether to send a frame that was cut ahead of the oldest unsaved one.
func (w *window) admits(ahead int64) bool {
	return w.frames < 2 || w.frames < windowFrames && w.bytes < windowBytes && ahead < leastReach+w.extra
}

// adapt takes how long an acknowledgement took, and whether frames were held back.
func (w *window) adapt(delay int64, heldBack bool) {
	reach := leastReach + w.extra
	if heldBack && delay < quickAck {
		reach = min(2*reach, int64(time.Hour))
	} else {
		// A stretch shorter than the delay could never keep up with a slow disk or
		// network. It grows by steps, so that one stall does not release a flood.
		reach = min(delay, reach) * 5 / 4
	}
	w.extra = max(reach-leastReach, 0)
}
