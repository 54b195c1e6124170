package track

import (
	"slices"

	"github.com/skewmon/skewmon/internal/base/serial"
)

// step is a jump that a clock reported, or that an unmeasured one showed, just before an event. A dispute may outlast that event, and be ended by it.
type step struct {
	pos      uint64
	by       int64
	reported bool
}

// mostSteps is how many a process keeps apart. Beyond that, the smallest counts as one with the step before it.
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
		least := 1
		for i := least + 1; i < mostSteps; i++ {
			if abs(t.steps[i].by) < abs(t.steps[least].by) {
				least = i
			}
		}
		t.steps[least-1].by = clampOffset(t.steps[least-1].by + t.steps[least].by)
		t.steps[least-1].reported = t.steps[least-1].reported && t.steps[least].reported
		t.steps = slices.Delete(t.steps, least, least+1)
	}
	t.steps = append(t.steps, step{e.Pos(), by, reported != 0})
}

// steps sums those of e's process up to e.
func (e At) steps() (sum int64) {
	for _, s := range e.Track().steps {
		if s.pos <= e.Pos() {
			sum = clampOffset(sum + s.by)
		}
	}
	return sum
}

// steppedBack takes in a later event of a sender whose lead arrivals had shown. It reports whether that
// clock's steps have undone half of the message's lead, and left no skew. Arrivals must bear them out, since steps may only undo drift.
func (d *Dispute) steppedBack(sender At, left remainder) bool {
	if d.shown == 0 {
		return false
	}
	if arrived := sender.Clock().arrived; arrived != 0 {
		fallen := d.shown - (sender.Point().Time - arrived)
		if fallen < d.lead/4 {
			d.steps = min(d.steps, sender.steps())
		}
		if fallen < d.lead/2 {
			return false
		}
	}
	return left.lead == d.lead && sender.steps()-d.steps <= -max(d.lead/2, 1)
}

// followSteps ends the summary's disputes whose senders have stepped back, for the predicates and copies that are yet to be.
func (t *Track) followSteps() {
	ends := func(d *Dispute) bool {
		sender := t.store.byName[d.Sent.Process]
		if d.shown == 0 || sender == nil || sender.count == 0 {
			return false
		}
		last := t.At(t.count - 1)
		e := sender.At(sender.LastBy(last.Label()))
		return e.OK() && d.Before(e.stamp()) && d.steppedBack(e, d.remainder(last, e, last.Epsilon()))
	}
	for i := range t.feuds {
		// A new predicate takes up the first of a run of early messages, and only the last can end them all.
		if f := &t.feuds[i]; f.answered == unanswered {
			if ends(&f.newest); ends(&f.last) {
				f.answered = t.count - 1
			}
		}
	}
	for i := len(t.chains) - 1; i >= 0; i-- {
		if d := &t.chains[i]; d.ends == 0 && ends(d) {
			t.endChain(d.Sent.Process, t.count-1, t.At(t.count-1).Epsilon())
		}
	}
}

func (s *step) visit(c *serial.Codec) {
	serial.Ints(c, &s.pos)
	serial.Ints(c, &s.by)
	c.Bools(&s.reported)
}
