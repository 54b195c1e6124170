package third

import (
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/upgrade/third/detect"
)

// WasSaved is Position, also for an event whose whole incarnation has expired.
func (m *Machine) WasSaved(s event.Stream, seq uint64) (pos uint64, ok bool) {
	m.inspect(func(d *detect.Detector) { pos, ok = d.WasSaved(s, seq) })
	return pos, ok
}

// Disowns reports whether an event cannot be the expired one of its number.
func (m *Machine) Disowns(ev *event.Event) (other bool, err error) {
	m.inspect(func(d *detect.Detector) { other, err = d.Disowns(ev) })
	return other, err
}

// Opens reports whether an event is known to be the first that its incarnation saved.
func (m *Machine) Opens(ev *event.Event) (same bool) {
	m.inspect(func(d *detect.Detector) { same = d.Opens(ev) })
	return same
}
