package detect

import "github.com/skewmon/skewmon/internal/model/event"

// Extents returns the times of each process's oldest and newest events, as verdicts give
// them. The processes must have saved some.
func (d *Detector) Extents(processes []string) ([]event.Range, error) {
	defer d.crew.Dismiss()
	extents := make([]event.Range, len(processes))
	// The oldest events must mostly be read back.
	d.crew.Each(len(processes), func(_, i int) {
		t := d.store.Lookup(processes[i])
		_ = d.store.Guard(func() { extents[i] = event.Range{Lo: t.At(t.Oldest()).Label(), Hi: t.At(t.After(0) - 1).Label()} })
	})
	return extents, d.Err()
}
