package detect

import "github.com/skewmon/skewmon/internal/model/event"

// WasSaved is Position, also for an event whose whole incarnation has expired.
func (d *Detector) WasSaved(stream event.Stream, seq uint64) (uint64, bool) {
	if t := d.store.Lookup(stream.Process); t != nil {
		return t.WasSaved(stream.Incarnation, seq)
	}
	return 0, false
}

// Opens reports whether an event is the first that its incarnation saved, if that is known.
func (d *Detector) Opens(ev *event.Event) (same, known bool) {
	if t := d.store.Lookup(ev.Process); t != nil {
		return t.Opens(ev)
	}
	return false, false
}
