package shard

import "github.com/skewmon/skewmon/internal/model/event"

// WasSaved is Position, also for an event whose whole incarnation has expired.
func (m *Machine) WasSaved(s event.Stream, seq uint64) (pos uint64, ok bool) {
	m.look(func() { pos, ok = m.senders.WasSaved(s, seq) })
	return pos, ok
}

// Opens reports whether an event is the first that its incarnation saved, if that is known.
func (m *Machine) Opens(ev *event.Event) (same, known bool) {
	m.look(func() { same, known = m.senders.Opens(ev) })
	return same, known
}
