package detect

import (
	"slices"

	"github.com/skewmon/skewmon/internal/judge/track"
)

// A walk that leads to a relay from another shard need not wait for that relay's events.
// The caller may find the answer where they are, and pass it in.

// Answer takes in the reply to a question, and wakes the pairs that may wait for it.
func (d *Detector) Answer(r track.Reply) {
	d.store.Hear(r)
	from := d.store.Lookup(r.From.Process)
	if from == nil {
		return
	}
	for _, p := range d.relayWaits {
		if tracks := p.body.tracks(); len(tracks) == 2 && slices.Contains(tracks, from) && slices.Contains(p.name.Processes, r.To.Process) && p.awaitsRelay() {
			if p.held != nil {
				p.held.hear(r)
			}
			d.schedule(p)
		}
	}
}

// consult settles a walk that is pending, if it has been answered, and otherwise notes the question.
func (h *worker) consult(e, f track.At, pending track.Cause) track.Cause {
	if cause, heard := track.Replied(e, f); heard {
		return cause
	}
	h.questions = append(h.questions, track.Question{From: e.ID(), To: f.ID(), HLC: e.Point().HLC})
	return pending
}

// Trace takes legs of other detectors' searches, or of this one's.
func (d *Detector) Trace(legs []track.Leg) []track.Trail {
	trails := slices.Repeat([]track.Trail{{Abandoned: true}}, len(legs))
	// If History fails, Step reports it.
	_ = d.store.Guard(func() {
		for i, leg := range legs {
			trails[i] = d.store.Trace(leg)
		}
	})
	return trails
}
