package shard

import (
	"maps"
	"slices"

	"github.com/skewmon/skewmon/internal/judge/detect"
)

// Owed lists the processes of other shards that older rules would still judge.
func (m *Machine) Owed() (owed detect.Owed) {
	m.inspect(func(d *detect.Detector) { owed = d.Owed() })
	return owed
}

// BeganBefore lists those of the processes that have saved an event from before their given time.
func (m *Machine) BeganBefore(times map[string]int64) (began []string) {
	processes := slices.Collect(maps.Keys(times))
	for i, before := range recallEach(m, processes, func(d *detect.Detector, process string) bool { return d.BeganBefore(process, times[process]) }) {
		if before {
			began = append(began, processes[i])
		}
	}
	return began
}
