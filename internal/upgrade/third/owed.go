package third

import "github.com/skewmon/skewmon/internal/upgrade/third/detect"

// Owed lists the processes of other shards that older rules would still judge.
func (m *Machine) Owed() (owed detect.Owed) {
	m.inspect(func(d *detect.Detector) { owed = d.Owed() })
	return owed
}

// BeganBefore lists those of the processes that have saved an event from before their given time.
func (m *Machine) BeganBefore(times map[string]int64) (began []string) {
	m.inspect(func(d *detect.Detector) {
		for process, time := range times {
			if d.BeganBefore(process, time) {
				began = append(began, process)
			}
		}
	})
	return began
}
