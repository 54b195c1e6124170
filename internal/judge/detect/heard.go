package detect

import (
	"math"
	"time"

	"github.com/skewmon/skewmon/internal/model/copying"
)

// A member of an `all` rule's pattern is passed over only if it has yet to report. One that another
// shard has saved has reported. So such a rule, even with its full size, judges events only after
// the other shards have been asked for their members, later than those events were saved here.

// hearingLasts is how long an answer serves a rule that waits for more members. It is well within memberPatience.
const hearingLasts = 3 * time.Second

// Roll says what the detector had before the other shards were asked.
type Roll = copying.Roll

// Call is what to ask of the other shards.
type Call = copying.Call

// Call takes the roll, and reports whether any rule depends on that. It changes nothing.
func (d *Detector) Call() (call Call, needed bool) {
	if len(d.searches) == 0 || !d.divided() {
		return call, false
	}
	call.Roll = Roll{Searches: d.searchesMade, Events: map[string]uint64{}}
	for w := range d.searches {
		waits := w.roster.number >= d.searchesHeard
		for m := range w.everyone {
			if events := m.track.After(0); d.watchers[m.track.Index].heard < events {
				call.Events[m.track.Name], waits = events, true
			}
		}
		call.Urgent, call.Older = call.Urgent || waits && w.roster.size > 0, call.Older || w.term != forever
	}
	return call, true
}

// Heard says that all which the other shards had saved when the roll was taken has been copied.
func (d *Detector) Heard(roll Roll) {
	for process, events := range roll.Events {
		if t := d.store.Lookup(process); t != nil && !absent(t) {
			w := d.watchersOf(t)
			w.heard = max(w.heard, min(events, t.After(0)))
		}
	}
	d.searchesHeard, d.heardUntil = max(d.searchesHeard, roll.Searches), d.store.Now()+hearingLasts
	for w := range d.searches {
		if w.dozing {
			d.schedule(&w.predicate)
		}
	}
}

// DoubtCopies says that the last answer may be older than it seems.
func (d *Detector) DoubtCopies() { d.heardUntil = math.MinInt64 }

func (d *Detector) divided() bool { return d.config.Divided != nil && d.config.Divided() }

// audience is how far the other shards, if there are any, have been heard.
type audience struct {
	divided, lately bool
	searches        uint64
}

func (d *Detector) audience() audience {
	return audience{d.divided(), d.store.Now() < d.heardUntil, d.searchesHeard}
}

// heardTo returns the label up to which no other shard can have had a member that the search lacks.
func (w *wide) heardTo(h *worker) int64 {
	if !h.audience.divided {
		return forever
	}
	if w.roster.number >= h.audience.searches || !h.audience.lately && w.awaitsUnknown(h) {
		return math.MinInt64
	}
	to := int64(forever)
	for _, m := range w.members {
		switch heard := h.watchers[m.track.Index].heard; {
		case heard >= min(m.absorbed, m.stop):
		case heard <= m.first:
			return math.MinInt64
		default:
			// Labels go back when a leap of the clock is undone.
			to = min(to, m.labelAt(heard-1), m.labelAt(heard))
		}
	}
	return to
}
