package shard

import (
	"github.com/skewmon/skewmon/internal/judge/detect"
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/admission"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// Reached returns, for each process, a number that changes whenever it is needed as a relay.
func (m *Machine) Reached(processes []string) []uint64 {
	return inspectEach(m, processes, (*detect.Detector).Reached)
}

// Lacks lists what the predicates that wait for relays lack.
func (m *Machine) Lacks() (lacks []detect.Lack) {
	m.inspect(func(d *detect.Detector) { lacks = d.Lacks() })
	m.lookAtCore(func(j *coreJudge) { lacks = j.lacks() })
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

// Present reports, for each process, whether it has saved events here lately.
func (m *Machine) Present(processes []string) []bool {
	return inspectEach(m, processes, (*detect.Detector).Present)
}

// Describe is Process for many. One that has saved nothing has no Events.
func (m *Machine) Describe(processes []string) []admission.Info {
	infos := make([]admission.Info, len(processes))
	if len(processes) > 0 {
		m.look(func() {
			for i, process := range processes {
				infos[i], _ = m.senders.Process(process)
			}
		})
	}
	return infos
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
