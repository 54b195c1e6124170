package shard

import (
	"maps"
	"math"

	"github.com/skewmon/skewmon/internal/model/admission"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// Overdue lists the copied processes that the shard would give up on, or fears that
// nobody copies. Each comes with the silence after which its home should seal it.
func (m *Machine) Overdue() (overdue []entry.Silence) {
	m.look(func() {
		obstructing := maps.Clone(m.laggards())
		for _, s := range m.judge.overdue() {
			overdue = append(overdue, entry.Silence(s))
			delete(obstructing, s.Process)
		}
		// A full shard is brought no other copies, so it does not wait for these to fall silent.
		for process := range obstructing {
			if s, awaited := m.senders.Silence(process); awaited && m.copies(process) {
				s.For = math.MaxInt64
				overdue = append(overdue, entry.Silence(s))
			}
		}
	})
	return overdue
}

// Silence is a process's silence so far.
type Silence struct {
	admission.Silence
	// Kept says that it has saved events and is not forgotten, and Awaited that it
	// has not been given up on either.
	Kept, Awaited bool
}

// Silences describes the same processes as they are in this shard.
func (m *Machine) Silences(of []entry.Silence) (here []Silence) {
	m.look(func() {
		for _, asked := range of {
			s, awaited := m.senders.Silence(asked.Process)
			_, kept := m.senders.Process(asked.Process)
			here = append(here, Silence{s, kept, awaited})
		}
	})
	return here
}
