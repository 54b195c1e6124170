package track

import (
	"slices"

	"github.com/skewmon/skewmon/internal/base/serial"
)

// lift is the least label of the event at a position, and so of those that follow.
type lift struct {
	pos   uint64
	label int64
	// blameless says that the process may well be behind by a backlog, and not by its clock.
	blameless bool
}

func (l *lift) visit(c *serial.Codec) {
	serial.Ints(c, &l.pos)
	serial.Ints(c, &l.label)
	c.Bools(&l.blameless)
}

// Arrived returns the cluster's time at which the newest frame reached a node, or 0 if its bounds say more.
func (t *Track) Arrived() int64 { return t.At(t.count - 1).Arrived() }

// Lift puts the events to come no earlier than a label. Until the clock has got that far
// they count as read on a clock that went back, so nothing is decided by them.
func (t *Track) Lift(label int64, blameless bool) {
	t.dropLift()
	t.lifts = append(t.lifts, lift{t.count, label, blameless})
}

// dropLift withdraws the lift of the next event.
func (t *Track) dropLift() {
	t.lifts = slices.DeleteFunc(t.lifts, func(l lift) bool { return l.pos == t.count })
}

// takeLift applies the lift of the event at pos, if it has one and needs it.
func (w *writer) takeLift(t *Track, pos uint64, raw int64) {
	for _, l := range t.lifts {
		if w.FrameMeasured() {
			// A label after the frame's arrival would seem to show that the cluster's time went back.
			l.label = min(l.label, w.MeasuredAt())
		}
		if l.pos == pos && raw < l.label {
			if !w.Behind {
				w.blameless = l.blameless
			}
			w.LatestLabel, w.Behind = max(w.LatestLabel, l.label), true
		}
	}
}
