package detect

import (
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
)

// Extents returns the times of each process's oldest and newest events, as verdicts give
// them. The processes must have saved some.
func (d *Detector) Extents(processes []string) ([]event.Range, error) {
	defer d.pool.Dismiss()
	extents := make([]event.Range, len(processes))
	// The oldest events must mostly be read back.
	d.pool.Each(len(processes), func(_, i int) {
		t := d.store.Lookup(processes[i])
		_ = d.store.Guard(func() { extents[i] = event.Range{Lo: t.At(t.Oldest()).Label(), Hi: t.At(t.After(0) - 1).Label()} })
	})
	return extents, d.Err()
}

// Change is a state that a process took. If Known is false, its state was unknown from then on.
type Change struct {
	Label int64
	State event.State
	Known bool
}

// Changes returns the state that a process had at a label, or else its first, and then each that it took later.
func (d *Detector) Changes(process string, label int64) (changes []Change, err error) {
	t := d.store.Lookup(process)
	err = d.store.Guard(func() {
		for pos := t.LastBy(label); pos < t.After(0); pos++ {
			if e := t.At(pos); changes == nil || e.Has(track.Opens|track.Break) {
				change := Change{Label: e.Label(), Known: !e.Has(track.Unknown)}
				if change.Known {
					change.State = e.State().Clone()
				}
				changes = append(changes, change)
			}
		}
	})
	return changes, err
}

// Label returns the time of a saved event, as verdicts give it.
func (d *Detector) Label(stream event.Stream, seq uint64) (label int64, err error) {
	if pos, ok := d.Position(stream, seq); ok {
		err = d.store.Guard(func() { label = d.store.Lookup(stream.Process).At(pos).Label() })
	}
	return label, err
}
