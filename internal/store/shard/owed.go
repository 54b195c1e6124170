package shard

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/judge/detect"
	"github.com/skewmon/skewmon/internal/model/event"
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

// Streams lists those that have events here, oldest first.
func (m *Machine) Streams() []event.Stream { return m.streams.List() }

// Horizon returns the earliest time at which an event of any process may still matter as a relay, or math.MaxInt64.
func (m *Machine) Horizon() int64 {
	horizon := int64(math.MaxInt64)
	m.inspect(func(d *detect.Detector) { horizon = d.Horizon() })
	m.lookAtCore(func(j *coreJudge) { horizon = j.horizon() })
	return horizon
}

// SavedFor returns for how long the shard's own processes have been saving events from a time or later.
func (m *Machine) SavedFor(from int64) (age time.Duration) {
	m.recall(func(d *detect.Detector) { age = d.SavedFor(from) })
	m.lookAtCore(func(j *coreJudge) { age = j.savedFor(from) })
	return age
}
