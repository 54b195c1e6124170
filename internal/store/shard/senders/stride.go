package senders

import (
	"time"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/model/standing"
)

const (
	// A process is stuck once it has saved events for stuckAfter, while its labels moved by less than leastMove.
	stuckAfter, leastMove = 2 * time.Second, int64(time.Millisecond)
	// justNow is the longest silence of one that is sending.
	justNow = 250 * time.Millisecond
)

// stride says where a process's labels last moved to, and for how long it has saved events since.
type stride struct {
	label int64
	stood time.Duration
}

// note takes a frame that came after some silence.
func (s *stride) note(label int64, silence time.Duration) {
	if s.stood += silence; label >= s.label+leastMove {
		*s = stride{label: label}
	}
}

func (s *stride) visit(c *serial.Codec) { serial.Ints(c, &s.label, (*int64)(&s.stood)) }

// Standstill says how long ago a sender last told of a later time. That is its silence, unless its clock is frozen or went back.
func (t *Table) Standstill(s *Sender) standing.Wait {
	w := standing.Wait{Process: s.Name, Silence: t.SilenceOf(s)}
	w.Sending, w.Stuck = w.Silence < justNow, !s.info.Sealed && s.stride.stood >= max(stuckAfter, w.Silence)
	if w.Stuck {
		w.Silence += s.stride.stood
	}
	return w
}
