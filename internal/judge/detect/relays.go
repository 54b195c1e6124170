package detect

import (
	"time"

	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
)

// Lack is what a predicate lacks to go on.
type Lack struct {
	// Stamps name unsaved events of relays: the one that it waits for, and others that its walk lacked too.
	Stamps []event.Stamp
	// Questions, if there are any, would do as well to have answered.
	Questions []track.Question
	// Late is how long ago the events that it is judging were saved, if there are questions.
	Late time.Duration
}

// Lacks lists those of the predicates that wait for relays, in no order.
func (d *Detector) Lacks() (lacks []Lack) {
	add := func(w *relayWait) {
		if w != nil {
			lacks = append(lacks, Lack{append([]event.Stamp{w.stamp}, w.others...), w.questions, d.store.Now() + relayPatience - w.deadline})
		}
	}
	for _, p := range d.relayWaits {
		if p.held == nil {
			add(p.relay)
			continue
		}
		for _, c := range p.held.candidates {
			add(c.wait)
		}
	}
	d.overdueRelays(func(s event.Stamp) { lacks = append(lacks, Lack{Stamps: []event.Stamp{s}}) })
	return lacks
}

// Present reports whether the process has saved events lately.
func (d *Detector) Present(process string) bool { return d.store.Lookup(process).Present() }

// Reached returns a number that changes whenever a walk passes through the process.
// It differs between replicas, so no verdict may depend on it.
func (d *Detector) Reached(process string) (mark uint64) {
	if t := d.store.Lookup(process); t != nil {
		for i := range d.workers {
			mark += d.workers[i].walker.LastReached(t)
		}
	}
	return mark
}
