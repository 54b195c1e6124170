package second

import (
	"github.com/skewmon/skewmon/internal/upgrade/format/entry"
	"github.com/skewmon/skewmon/internal/upgrade/second/detect"
)

// Overdue lists the copied processes that the shard would give up on, or fears that
// nobody copies. Each comes with the silence after which its home should seal it.
func (m *Machine) Overdue() (overdue []entry.Silence) {
	m.inspect(func(d *detect.Detector) {
		for _, s := range d.Overdue() {
			overdue = append(overdue, entry.Silence(s))
		}
	})
	return overdue
}

// Silence is a process's silence so far.
type Silence struct {
	detect.Silence
	// Kept says that it has saved events and is not forgotten, and Awaited that it
	// has not been given up on either.
	Kept, Awaited bool
}

// Silences describes the same processes as they are in this shard.
func (m *Machine) Silences(of []entry.Silence) (here []Silence) {
	m.inspect(func(d *detect.Detector) {
		for _, asked := range of {
			s, awaited := d.Silence(asked.Process)
			_, kept := d.Process(asked.Process)
			here = append(here, Silence{s, kept, awaited})
		}
	})
	return here
}
