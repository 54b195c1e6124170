package shard

import (
	"github.com/skewmon/skewmon/internal/judge/detect"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// Standings lists what there is to tell of the copied processes, beside their events.
func (m *Machine) Standings(copies []detect.Copy) (news []entry.Standing) {
	for _, s := range recallEach(m, copies, func(d *detect.Detector, c detect.Copy) *entry.Standing {
		if s, told := d.TidingsFor(c); told {
			return new(entry.Standing(s))
		}
		return nil
	}) {
		if s != nil {
			news = append(news, *s)
		}
	}
	return news
}

// Lapses lists where in its history a process returned after it was given up on.
func (m *Machine) Lapses(process string) (lapses []detect.Lapse) {
	m.inspect(func(d *detect.Detector) { lapses = d.Lapses(process) })
	return lapses
}

// ExpiredStart returns from when a process was a member in time that has expired, if another shard needs that.
func (m *Machine) ExpiredStart(process string, need detect.Need) (label int64, expired bool) {
	m.recall(func(d *detect.Detector) { label, expired = d.ExpiredStart(process, need) })
	return label, expired
}

// Needs says how much of each process's history is worth copying here. pairs selects those that may form pairs here.
func (m *Machine) Needs(processes []string, pairs func(process string) bool) []detect.Need {
	return recallEach(m, processes, func(d *detect.Detector, process string) detect.Need {
		return d.NeedOf(process, pairs(process), m.Rules().Floor)
	})
}

// LeftAt returns the time at which each process left, or math.MaxInt64.
func (m *Machine) LeftAt(processes ...string) []int64 {
	return inspectEach(m, processes, (*detect.Detector).LeftAt)
}

// Call takes the roll of the members of `all` rules, if any depends on that, under a version of the rules.
func (m *Machine) Call() (call detect.Call, version uint64, needed bool) {
	m.inspect(func(d *detect.Detector) {
		call, needed = d.Call()
		version = m.Rules().Version
	})
	return call, version, needed
}

func (m *Machine) adopt(s *entry.Standing) {
	if m.detector != nil {
		m.detector.Adopt(detect.Tidings(*s))
	}
}

func (m *Machine) gathered(roll entry.Gathered) {
	if m.detector != nil {
		m.detector.Heard(detect.Roll(roll))
	}
}
