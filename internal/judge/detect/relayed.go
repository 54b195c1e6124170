package detect

import (
	"math"

	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
)

// awaitUnheard returns a wait, if chains that ended before a position lack a relay that is not yet overdue.
func (h *worker) awaitUnheard(t *track.Track, pos uint64, epsilon int64) *relayWait {
	missing, from, ok := t.Unheard(pos, epsilon)
	if deadline := t.SavedAt(from) + relayPatience; ok && h.now < deadline {
		return &relayWait{stamp: missing, deadline: deadline}
	}
	return nil
}

// overdueRelays yields the missing events on which predicates' doubts hinge.
func (d *Detector) overdueRelays(yield func(event.Stamp)) {
	if !d.store.AwaitsRelays() {
		return
	}
	for p := range d.live {
		want := func(t *track.Track, dispute track.Dispute) {
			if missing, _, ok := t.Unheard(math.MaxUint64, p.rule.epsilon); ok && dispute.Suspected() {
				yield(missing)
			}
		}
		switch body := p.body.(type) {
		case *pair:
			for s := 0; s < 2 && body.disputes != nil; s++ {
				want(body.track[s], body.disputes[s])
			}
		case *wide:
			for _, m := range body.members {
				for _, dispute := range m.ear.disputes {
					want(m.track, dispute)
				}
			}
		}
	}
}
