package third

import (
	"slices"

	"github.com/skewmon/skewmon/internal/upgrade/third/detect"
)

// These readers weigh a refused request, given where each of its processes goes on after it.

// AwaitsAfter reports whether the budget is used up, and the oldest step waits for an event that comes after a request.
func (m *Machine) AwaitsAfter(ends map[string]Next) bool {
	laggards := m.laggards()
	return slices.ContainsFunc(m.StandingAt(ends), func(process string) bool { return laggards[process] == ends[process] })
}

// StandingAt lists the processes that have not ended, and have saved just as far as given. One that is further has another sender.
func (m *Machine) StandingAt(ends map[string]Next) (found []string) {
	m.inspect(func(d *detect.Detector) {
		for process, end := range ends {
			if info, kept := d.Process(process); kept && !info.Sealed && end == (Next{info.Incarnation, info.NextSeq}) {
				found = append(found, process)
			}
		}
	})
	return found
}

// Bars reports whether a request has a name that is new to this, its home, and refused since that is crowded.
func (m *Machine) Bars(ends map[string]Next) bool {
	var copied func(string) bool
	m.inspect(func(*detect.Detector) { copied = m.share.Copied })
	for process := range ends {
		if (copied == nil || !copied(process)) && m.bars(process) {
			return true
		}
	}
	return false
}
