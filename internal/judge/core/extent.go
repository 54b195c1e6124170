package core

import (
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/model/event"
)

// These read what is saved of a process that has events, and change no verdict. Finish ends every stream, so they must precede it.

// Extent returns the labels of a process's first event and of its end so far. It reports whether it has left there.
func (j *Judge) Extent(name string) (_ event.Range, left bool) {
	p := &j.processes[j.ids[name]]
	return event.Range{Lo: p.track.Begin, Hi: min(p.track.Watermark(), p.left)}, p.left < column.Dusk
}

// Changes returns the state that a process had at a label, and then each that it took later.
func (j *Judge) Changes(name string, from int64) (changes []column.Change, err error) {
	err = j.read(name, func(r *column.Reader, t *column.Track) { changes = r.Changes(t, from) })
	return changes, err
}

// Began returns the label of an incarnation's first event.
func (j *Judge) Began(s event.Stream) (label int64, err error) {
	err = j.read(s.Process, func(r *column.Reader, t *column.Track) { label = r.Began(t, s.Incarnation) })
	return label, err
}

func (j *Judge) read(name string, look func(*column.Reader, *column.Track)) (err error) {
	defer column.Catch(&err)
	look(j.workers[0].Reader, j.processes[j.ids[name]].track)
	j.evict()
	return nil
}
