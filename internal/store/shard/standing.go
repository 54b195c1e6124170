package shard

import (
	"github.com/skewmon/skewmon/internal/judge/detect"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// Standings lists what there is to tell of the copied processes, beside their events.
func (m *Machine) Standings(copies []detect.Copy) (news []entry.Standing) {
	m.inspect(func(d *detect.Detector) {
		for _, c := range copies {
			if s, told := d.TidingsFor(c); told {
				news = append(news, entry.Standing(s))
			}
		}
	})
	return news
}

func (m *Machine) adopt(s *entry.Standing) {
	if m.detector != nil {
		m.detector.Adopt(detect.Tidings(*s))
	}
}

func (m *Machine) gathered(version entry.Gathered) {
	if m.detector != nil && uint64(version) == m.Rules().Version {
		m.detector.Gathered()
	}
}
