package track

import (
	"time"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/bounds"
)

// A process stands still once it has saved events for standsAfter, while its labels moved by less than leastMove.
const standsAfter, leastMove = 2 * time.Second, int64(time.Millisecond)

// stride says when a process's labels last moved, and to where.
type stride struct {
	at    time.Duration
	label int64
}

func (s *stride) note(now time.Duration, label int64) {
	if bounds.Abs(label-s.label) >= leastMove {
		*s = stride{now, label}
	}
}

func (s *stride) visit(c *serial.Codec) {
	serial.Ints(c, &s.at)
	serial.Ints(c, &s.label)
}

// Stuck reports whether the process goes on saving events that get no further in time, as its clock is frozen or went back.
func (t *Track) Stuck() bool {
	return t.count > 0 && !t.sealed && t.heard-t.stride.at >= max(standsAfter, t.Silence())
}

// Standstill is how long ago the process last told of a later time. That is its Silence, unless it is Stuck.
func (t *Track) Standstill() time.Duration {
	if t.Stuck() {
		return t.store.now - t.stride.at
	}
	return t.Silence()
}

// Reckoned is about the label that the process would have reached, had it gone on. It reads no event.
func (t *Track) Reckoned() int64 { return t.stride.label + int64(t.store.now-t.stride.at) }
