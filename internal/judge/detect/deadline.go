package detect

import (
	"time"
)

// A violation is due within 10 s of being saved. So a match has one deadline, which all its waits share: for
// a relay, for a member that has yet to report, and for an open interval to grow until it gives a proof.
// An interval that does not yet reach the others is no match, and is waited for until max_silence.

// deadlineOf returns when a match is published with whatever is known of it.
func deadlineOf(cites []cite) time.Duration {
	moment := cites[0].from.Label()
	for i := range cites {
		moment = max(moment, cites[i].from.Label())
	}
	var saved time.Duration
	for i := range cites {
		c := &cites[i]
		reaching := c.from.Pos()
		if c.from.Label() < moment {
			reaching = min(reaching+1, c.end.Pos())
		}
		saved = max(saved, c.from.Track().SavedAt(reaching))
	}
	return saved + relayPatience
}

// mayGrow reports whether some of a match's intervals are open, with time left to wait for more of them.
func (h *worker) mayGrow(cites []cite) bool {
	for i := range cites {
		if !cites[i].closed {
			return h.now < deadlineOf(cites)
		}
	}
	return false
}

// mayBeAtMatch reports whether p may have stopped at a match. No event marks its deadline, so the patrol must come by.
func (p *predicate) mayBeAtMatch() bool {
	switch body := p.body.(type) {
	case *pair:
		return p.relay == nil && (body.task != none || p.held != nil)
	default:
		return p.relay == nil
	}
}

// measurementPatience is how long a coarse frame waits for its sender's next measurement, and up to
// a second more. That leaves time for a retrial, if a count has gone on without the sender.
const measurementPatience = 2 * time.Second

// awaitMeasurements lets the events be judged that have waited so long. It looks once a second.
func (d *Detector) awaitMeasurements(elapsed time.Duration) {
	now := d.store.Now()
	if now%time.Second >= elapsed {
		return
	}
	for _, t := range d.store.Tracks {
		if t.ReleaseSavedBy(now - measurementPatience) {
			d.wake(t, false)
		}
	}
}
