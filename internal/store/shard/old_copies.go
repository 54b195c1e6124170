package shard

import (
	"math"
	"time"

	"github.com/skewmon/skewmon/internal/judge/detect"
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/copying"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// What the ferry asks of the old judge.

// OnOldJudge reports whether the machine was made for package detect's.
func (m *Machine) OnOldJudge() bool { return !m.config.Judge.Core }

// Lacks lists what the predicates that wait for relays lack.
func (m *Machine) Lacks() (lacks []detect.Lack) {
	m.inspect(func(d *detect.Detector) { lacks = d.Lacks() })
	return lacks
}

// Trace follows chains of messages through the events that are saved here. It is nil while the machine is closed.
func (m *Machine) Trace(legs []track.Leg) (trails []track.Trail) {
	m.recall(func(d *detect.Detector) { trails = d.Trace(legs) })
	return trails
}

func (m *Machine) answer(a *entry.Answer) {
	if m.detector != nil {
		m.detector.Answer(track.Reply{From: track.EventID{Stream: a.From, Seq: a.FromSeq}, To: track.EventID{Stream: a.To, Seq: a.ToSeq}, Via: a.Via})
	}
}

// Reached returns, for each process, a number that changes whenever it is needed as a relay.
func (m *Machine) Reached(processes []string) []uint64 {
	return inspectEach(m, processes, (*detect.Detector).Reached)
}

// ExpiredStart returns from when a process was a member in time that has expired, if another shard needs that.
func (m *Machine) ExpiredStart(process string, need copying.Need) (label int64, expired bool) {
	m.recall(func(d *detect.Detector) { label, expired = d.ExpiredStart(process, need) })
	return label, expired
}

// inspectEach looks at all the processes between the same two entries.
func inspectEach[T any](m *Machine, processes []string, look func(*detect.Detector, string) T) []T {
	seen := make([]T, len(processes))
	if len(processes) > 0 {
		m.inspect(func(d *detect.Detector) {
			for i, process := range processes {
				seen[i] = look(d, process)
			}
		})
	}
	return seen
}

func (m *Machine) oldPresent(processes []string) []bool {
	return inspectEach(m, processes, (*detect.Detector).Present)
}

func (m *Machine) oldLeftAt(processes []string) []int64 {
	return inspectEach(m, processes, (*detect.Detector).LeftAt)
}

func (m *Machine) oldStandings(copies []copying.Copy) []*entry.Standing {
	return recallEach(m, copies, func(d *detect.Detector, c copying.Copy) *entry.Standing {
		if s, told := d.TidingsFor(c); told {
			return new(entry.Standing(s))
		}
		return nil
	})
}

func (m *Machine) oldLapses(process string) (lapses []copying.Lapse) {
	m.inspect(func(d *detect.Detector) { lapses = d.Lapses(process) })
	return lapses
}

func (m *Machine) oldNeeds(processes []string, pairs func(process string) bool) []copying.Need {
	return recallEach(m, processes, func(d *detect.Detector, process string) copying.Need {
		return d.NeedOf(process, pairs(process), m.Rules().Floor)
	})
}

func (m *Machine) oldCall() (call copying.Call, version uint64, needed bool) {
	m.inspect(func(d *detect.Detector) {
		call, needed = d.Call()
		version = m.Rules().Version
	})
	return call, version, needed
}

func (m *Machine) oldOwed() (owed copying.Owed) {
	m.inspect(func(d *detect.Detector) { owed = d.Owed() })
	return owed
}

func (m *Machine) oldBeganBefore(processes []string, times map[string]int64) []bool {
	return recallEach(m, processes, func(d *detect.Detector, process string) bool { return d.BeganBefore(process, times[process]) })
}

func (m *Machine) oldPreceding(process string, time int64) (pos uint64) {
	m.recall(func(d *detect.Detector) { pos = d.Preceding(process, time) })
	return pos
}

func (m *Machine) oldUndecided() (from int64, sure bool) {
	m.inspect(func(d *detect.Detector) { from, sure = d.Undecided() })
	return from, sure
}

func (m *Machine) oldHorizon() int64 {
	horizon := int64(math.MaxInt64)
	m.inspect(func(d *detect.Detector) { horizon = d.Horizon() })
	return horizon
}

func (j *oldJudge) publishLost(time event.Range, why string) {
	j.m.detector.PublishLost(j.m.share.Shard, time, why)
}

func (j *oldJudge) adopt(s *entry.Standing) { j.m.detector.Adopt(detect.Tidings(*s)) }
func (j *oldJudge) heard(roll copying.Roll) { j.m.detector.Heard(roll) }

func (m *Machine) oldSavedFor(from int64) (age time.Duration) {
	m.recall(func(d *detect.Detector) { age = d.SavedFor(from) })
	return age
}
