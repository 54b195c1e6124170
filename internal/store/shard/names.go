package shard

import "github.com/skewmon/skewmon/internal/store/shard/entry"

func (m *Machine) retire(r *entry.Retire) {
	if m.judge == nil {
		return
	}
	if info, known := m.senders.Process(r.Process); known && info.Incarnation <= r.Incarnation {
		m.judge.retire(r.Process)
	}
}

func (m *Machine) contest(c *entry.Contest) {
	if m.judge != nil {
		m.judge.contest(c.Process, c.For)
	}
}

// Retired reports whether the shard no longer waits for an incarnation, or for any before it.
func (m *Machine) Retired(r entry.Retire) (retired bool) {
	m.look(func() {
		now, awaited := m.senders.Silence(r.Process)
		retired = !awaited || now.Incarnation > r.Incarnation
	})
	return retired
}

// Contested lists the names that two live processes hold.
func (m *Machine) Contested() (names []string) {
	m.look(func() { names = m.senders.Contested() })
	return names
}
