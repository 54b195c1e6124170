package track

import (
	"slices"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/model/event"
)

// step is a jump of an unmeasured clock, just before an event. A dispute may outlast that event, and be ended by it.
type step struct {
	incarnation, seq, pos uint64
	by                    int64
}

// mostSteps is how many a process keeps apart. Older ones count as one with the oldest.
const mostSteps = 16

// noteStep keeps the step that a new event reports, or else the jump that it shows.
// It must come before the event moves the belief's arrivals. Arrivals size a jump, since time passed during it.
func (w *writer) noteStep(e At, reported, arrived, epsilon int64) {
	by, gap := clampOffset(reported), clampOffset(e.Point().Time-w.high)
	if by == 0 && (gap < -epsilon || e.Point().Time-w.shift > w.arrivals.ceiling(arrived, epsilon)) {
		if by = gap; arrived != 0 && w.arrivals.last != 0 {
			by = clampOffset(w.frameLead - w.arrivals.path.recent)
		}
	}
	t := e.Track()
	if by == 0 {
		return
	}
	if len(t.steps) == mostSteps {
		t.steps[0].by = clampOffset(t.steps[0].by + t.steps[1].by)
		t.steps = slices.Delete(t.steps, 1, 2)
	}
	t.steps = append(t.steps, step{e.Chunk.incarnation, e.Seq(), e.Pos(), by})
}

// steppedBack reports whether arrivals showed the sender's lead, and its steps since the message have undone half of that
// message's by an event. Arrivals must bear them out, since steps may only undo later drift.
func (d *Dispute) steppedBack(sender At) bool {
	if arrived := sender.Clock().arrived; d.shown == 0 || arrived != 0 && sender.Point().Time-arrived > d.shown-d.lead/2 {
		return false
	}
	var sum int64
	for _, s := range sender.Track().steps {
		if s.pos <= sender.Pos() && d.Before(event.Stamp{Stream: event.Stream{Incarnation: s.incarnation}, Seq: s.seq}) {
			sum = clampOffset(sum + s.by)
		}
	}
	return sum < 0 && sum <= -d.lead/2
}

func (s *step) visit(c *serial.Codec) {
	serial.Ints(c, &s.incarnation, &s.seq, &s.pos)
	serial.Ints(c, &s.by)
}
