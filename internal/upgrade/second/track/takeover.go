package track

import "time"

// takeover holds back a new incarnation's events, while the one that it has sealed may yet prove to be alive.
type takeover struct {
	// from is the position of its first event, and left how much longer it waits, or 0.
	from uint64
	left time.Duration
}

// rivalPatience lets a client's next heartbeat be refused, and its answer to that reach the log.
// One that had already been silent for so long is not waited for, so few restarts are.
const rivalPatience = 500 * time.Millisecond

// takeoverBy returns what an incarnation that begins now must wait for.
func (t *Track) takeoverBy(incarnation uint64) takeover {
	if info, begun := t.Info(); !begun || t.sealed || incarnation == info.Incarnation || t.Silence() >= rivalPatience {
		return takeover{}
	}
	return takeover{t.count, rivalPatience}
}

// Takeover returns the position from which events wait for word of an older incarnation, if any do.
func (t *Track) Takeover() (from uint64, waits bool) { return t.takeover.from, t.takeover.left > 0 }

// AwaitRival passes time in which an older incarnation could have been heard, and reports whether that ended the wait.
func (t *Track) AwaitRival(elapsed time.Duration) (ended bool) {
	if ended = t.takeover.left <= elapsed; ended {
		t.EndTakeover()
	} else {
		t.takeover.left -= elapsed
	}
	return ended
}

// EndTakeover lets the events that waited be judged.
func (t *Track) EndTakeover() {
	t.takeover = takeover{}
	t.makeReady()
}
