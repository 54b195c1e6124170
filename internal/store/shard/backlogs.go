package shard

import "github.com/skewmon/skewmon/internal/judge/detect"

// Backlogs is the detector's.
func (m *Machine) Backlogs(rules []string) (all []detect.Backlog) {
	m.inspect(func(d *detect.Detector) { all = d.Backlogs(rules) })
	return all
}
