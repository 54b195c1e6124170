package sdk

import "time"

const (
	// A hub sends megabytes a second. It must gain on the others while a busy cluster takes half a second to answer.
	windowFrames = 256
	windowBytes  = 4 << 20
	leastReach   = int64(250 * time.Millisecond)
	// A process that is less than nearlyCurrent behind sends all that it has. A cluster that lags by so
	// little keeps that in its log, where all senders' frames are in order and cost the least to judge.
	nearlyCurrent = int64(time.Second)
	// quickAck is the delay under which the cluster plainly has room for more.
	quickAck = int64(50 * time.Millisecond)
	// catchUpSpeed is how many times faster than real time a slow cluster that has room is sent a backlog.
	catchUpSpeed = 8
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
	return w.frames < 2 || w.hasRoom() && ahead < leastReach+w.extra
}

func (w *window) hasRoom() bool { return w.frames < windowFrames && w.bytes < windowBytes }

// trip is what an acknowledgement shows of the way that its frame took.
type trip struct {
	delay int64
	// queued is wire.Outcome.Queued, and jammed says that the network's own queues are long.
	queued, jammed bool
}

// adapt takes an acknowledgement, and whether frames were held back. The stretch
// grows by steps, so that one stall does not release a flood.
func (w *window) adapt(t trip, heldBack bool) {
	reach := leastReach + w.extra
	switch {
	case heldBack && t.delay < quickAck:
		reach = min(2*reach, int64(time.Hour))
	case t.queued:
		// The process is level with the others, and more would only wait too.
		reach = reach * 4 / 5
	case heldBack && !t.jammed:
		// Nothing but the window keeps it behind.
		reach = min(reach*5/4, catchUpSpeed*t.delay)
	default:
		// A stretch shorter than the delay could never keep up with a slow disk or network.
		reach = min(t.delay, reach) * 5 / 4
	}
	w.extra = max(reach-leastReach, 0)
}
