package detect

import "github.com/skewmon/skewmon/internal/model/event"

// Wanted lists unsaved relay events that predicates wait for, in no order. It has
// the earliest of each process. Beside the one event that a predicate waits for, it
// lists those that its walk lacked too, but only once.
func (d *Detector) Wanted() (wanted []event.Stamp) {
	seen := map[string]int{}
	want := func(s *event.Stamp) {
		if i, ok := seen[s.Process]; !ok {
			seen[s.Process], wanted = len(wanted), append(wanted, *s)
		} else if s.Seq < wanted[i].Seq {
			wanted[i] = *s
		}
	}
	for _, p := range d.relayWaits {
		if p.relay == nil {
			continue
		}
		want(&p.relay.stamp)
		for i := range p.relay.others {
			want(&p.relay.others[i])
		}
		p.relay.others = nil
	}
	d.overdueRelays(func(s event.Stamp) { want(&s) })
	return wanted
}

// Present reports whether the process has saved events lately.
func (d *Detector) Present(process string) bool { return d.store.Lookup(process).Present() }

// Reached returns a number that changes whenever a walk passes through the process.
// It differs between replicas, so no verdict may depend on it.
func (d *Detector) Reached(process string) (mark uint64) {
	if t := d.store.Lookup(process); t != nil {
		for i := range d.hands {
			mark += d.hands[i].walker.LastReached(t)
		}
	}
	return mark
}
