package third

import (
	"github.com/skewmon/skewmon/internal/upgrade/format/entry"
	"github.com/skewmon/skewmon/internal/upgrade/third/detect"
)

// A sender that retries can miss every moment in which the shard has room, and those count as its silence.
// It would then be sealed as soon as it is in the way. So the node that refuses it says that it has knocked.

// knockAfter is the least silence that is worth an entry to end. With the second
// after which a sender is told to retry, it stays under minSilence.
const knockAfter = minSilence / 4

// Knocks picks the refused processes that seem silent, though what they offered could have been saved.
func (m *Machine) Knocks(refused map[string]Next) (knocks []entry.Knock) {
	m.inspect(func(d *detect.Detector) {
		for process, offered := range refused {
			if s, awaited := d.Silence(process); awaited && s.For >= knockAfter && offered.reaches(Next{s.Incarnation, s.NextSeq}) {
				knocks = append(knocks, entry.Knock(process))
			}
		}
	})
	return knocks
}

func (m *Machine) knock(process string) {
	if m.detector != nil {
		m.detector.EndSilence(process)
		m.pleas.knock(process, m.retention.now)
	}
}
