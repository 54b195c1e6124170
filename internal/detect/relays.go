package detect

import "github.com/skewmon/skewmon/internal/event"

// Wanted lists unsaved relay events that predicates wait for, in no order. It has
// the earliest of each process.
func (d *Detector) Wanted() (wanted []event.Stamp) {
	seen := map[string]int{}
	want := func(s *event.Stamp) {
		if i, ok := seen[s.Process]; !ok {
			seen[s.Process], wanted = len(wanted), append(wanted, *s)
		} else if s.Seq < wanted[i].Seq {
			wanted[i] = *s
		}
	}
	hints := 0
	for _, p := range d.relayWaits {
		if p.relay == nil {
			continue
		}
		want(&p.relay.stamp)
		for i := 0; i < len(p.relay.others) && hints < mostHints; i, hints = i+1, hints+1 {
			want(&p.relay.others[i])
		}
	}
	return wanted
}

// mostHints bounds the time for which Wanted holds up the shard.
const mostHints = 8192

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
