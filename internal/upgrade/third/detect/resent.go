package detect

import "github.com/skewmon/skewmon/internal/model/event"

// WasSaved is Position, also for an event whose whole incarnation has expired.
func (d *Detector) WasSaved(stream event.Stream, seq uint64) (uint64, bool) {
	if t := d.store.Lookup(stream.Process); t != nil {
		return t.WasSaved(stream.Incarnation, seq)
	}
	return 0, false
}

// Disowns reports whether an event cannot be the expired one of its number. It changes no later verdict.
func (d *Detector) Disowns(ev *event.Event) (other bool, err error) {
	if t := d.store.Lookup(ev.Process); t != nil {
		err = d.store.Guard(func() { other = t.Disowns(ev) })
	}
	return other, err
}

// Opens reports whether an event is known to be the first that its incarnation saved.
func (d *Detector) Opens(ev *event.Event) bool {
	t := d.store.Lookup(ev.Process)
	return t != nil && t.Opens(ev)
}
