package shard

import (
	"github.com/skewmon/skewmon/internal/judge/detect"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// knockAfter is the least silence that is worth an entry to end. With the second
// after which a sender is told to retry, it stays under minSilence.
const knockAfter = minSilence / 4

// Knocks picks the processes of a refused request that seem silent, given where each goes on after it.
// One that is further has another sender. One that keeps the shard full cannot be waited for.
func (m *Machine) Knocks(ends map[string]Next) (knocks []entry.Knock) {
	m.inspect(func(d *detect.Detector) {
		for process, end := range ends {
			s, awaited := d.Silence(process)
			if awaited && s.For >= knockAfter && s.Incarnation == end.Incarnation && s.NextSeq <= end.Seq && !m.Obstructs(process) {
				knocks = append(knocks, entry.Knock(process))
			}
		}
	})
	return knocks
}

func (m *Machine) knock(process string) {
	if m.detector != nil {
		m.detector.EndSilence(process)
	}
}
