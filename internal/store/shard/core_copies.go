package shard

import (
	"time"

	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/model/admission"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
	"github.com/skewmon/skewmon/internal/store/shard/senders"
)

// lookAtCore is look for what the new judge tells in its own way.
func (m *Machine) lookAtCore(at func(*coreJudge)) {
	m.look(func() {
		if j, is := m.judge.(*coreJudge); is {
			at(j)
		}
	})
}

// lookAtEach looks at all the processes between the same two entries. The sender is nil for one that has no events.
func lookAtEach[T any](m *Machine, processes []string, look func(*coreJudge, *senders.Sender) T) []T {
	seen := make([]T, len(processes))
	if len(processes) > 0 {
		m.lookAtCore(func(j *coreJudge) {
			for i, process := range processes {
				seen[i] = look(j, j.senders.Find(process))
			}
		})
	}
	return seen
}

// inquiries is what a shard remembers in order to ask homes about their processes. No verdict depends on it, and no checkpoint has it.
type inquiries struct {
	// retired has the copies that an operator has asked to give up on, with the number of their events by then.
	retired map[string]uint64
	// awaited has those that predicates waited for, at the log time of a look.
	awaited map[string]bool
	looked  time.Duration
}

// awaits reports whether some predicate could not go on without a process, a moment ago.
func (j *coreJudge) awaits(name string) bool {
	q := &j.inquiries
	if now := j.senders.Now(); q.awaited == nil || now-q.looked >= patrolEvery {
		q.awaited, q.looked = map[string]bool{}, now
		for _, p := range j.engine.Progress().Processes {
			if p.Awaited && p.Needed < column.Dusk {
				q.awaited[p.Name] = true
			}
		}
	}
	return q.awaited[name]
}

// overdue lists the copies whose homes should be asked for more, each with the silence after which it should be sealed.
// That is soon for one that is waited for, since nobody may be copying it.
func (j *coreJudge) overdue() (overdue []admission.Silence) {
	for _, s := range j.senders.All() {
		events, retired := j.inquiries.retired[s.Name]
		if retired = retired && events == s.Info().Events; !retired || s.GivenUp {
			delete(j.inquiries.retired, s.Name)
		}
		if s.GivenUp || !retired && j.senders.SilenceOf(s) < min(lately, j.leastSilence()) || !j.m.copies(s.Name) {
			continue
		}
		silence, _ := j.senders.Silence(s.Name)
		switch {
		case retired:
			silence.For = 0
		case silence.For >= j.leastSilence() || j.awaits(s.Name):
			silence.For = j.leastSilence()
		default:
			continue
		}
		overdue = append(overdue, silence)
	}
	return overdue
}

// retireCopy leaves the decision to the process's home.
func (j *coreJudge) retireCopy(s *senders.Sender) {
	if j.inquiries.retired == nil {
		j.inquiries.retired = map[string]uint64{}
	}
	j.inquiries.retired[s.Name] = s.Info().Events
}

// Gaps lists the copies that were given up on, and that predicates still wait for. Each is to be committed at its home, and then here.
func (m *Machine) Gaps() (gaps []entry.Standing) {
	m.lookAtCore(func(j *coreJudge) {
		for _, s := range j.senders.All() {
			if !s.GivenUp || !m.copies(s.Name) {
				continue
			}
			if j.awaits(s.Name) && j.gapEnd(s) > j.engine.Position(s.Name).Watermark {
				at, _ := j.senders.Silence(s.Name)
				gaps = append(gaps, entry.Standing{Process: s.Name, Incarnation: at.Incarnation, NextSeq: at.NextSeq, Silence: at.For, Until: j.gapEnd(s)})
			}
		}
	})
	return gaps
}
