package second

import (
	"github.com/skewmon/skewmon/internal/upgrade/format/entry"
	"github.com/skewmon/skewmon/internal/upgrade/second/detect"
)

func (m *Machine) retire(r *entry.Retire) {
	if m.detector == nil {
		return
	}
	if info, known := m.detector.Process(r.Process); known && info.Incarnation <= r.Incarnation {
		m.detector.Retire(r.Process)
	}
}

func (m *Machine) contest(c *entry.Contest) {
	if m.detector != nil {
		m.detector.Contest(c.Process, c.For)
	}
}

// Retired reports whether the shard no longer waits for an incarnation, or for any before it.
func (m *Machine) Retired(r entry.Retire) (retired bool) {
	m.inspect(func(d *detect.Detector) {
		now, awaited := d.Silence(r.Process)
		retired = !awaited || now.Incarnation > r.Incarnation
	})
	return retired
}

// Contested lists the names that two live processes hold.
func (m *Machine) Contested() (names []string) {
	m.inspect(func(d *detect.Detector) { names = d.Contested() })
	return names
}
