package shard

import "github.com/skewmon/skewmon/internal/judge/detect"

// These readers weigh a refused request, given where each of its processes goes on after it.

// AwaitsAfter reports whether the budget is used up, and the oldest step waits for an event that comes after a request.
func (m *Machine) AwaitsAfter(ends map[string]Next) bool {
	for process, turn := range m.laggards() {
		if end, named := ends[process]; named && end.reaches(turn) {
			return true
		}
	}
	return false
}

// GoesOnAfter reports whether the next event of some process that has not ended comes after a request.
func (m *Machine) GoesOnAfter(ends map[string]Next) (found bool) {
	m.inspect(func(d *detect.Detector) {
		for process, end := range ends {
			info, kept := d.Process(process)
			found = found || kept && !info.Sealed && end.reaches(Next{info.Incarnation, info.NextSeq})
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
