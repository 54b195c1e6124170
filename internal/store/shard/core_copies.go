package shard

import (
	"maps"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/model/admission"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
	"github.com/skewmon/skewmon/internal/store/shard/senders"
)

// lookAtCore is look for a function that takes the judge.
func (m *Machine) lookAtCore(at func(*coreJudge)) { m.look(func() { at(m.judge) }) }

func (j *coreJudge) terms() []core.Term { return j.engine.Survey(core.Query{Terms: true}).Terms }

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
	// abandoned has the copies that it would have given up on sooner than usual, until they go on.
	abandoned map[string]admission.Silence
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
	maps.DeleteFunc(j.inquiries.abandoned, func(name string, asked admission.Silence) bool {
		now, awaited := j.senders.Silence(name)
		return !awaited || now.Incarnation != asked.Incarnation || now.NextSeq != asked.NextSeq
	})
	for _, s := range j.senders.All() {
		asked, abandoned := j.inquiries.abandoned[s.Name]
		silence := j.senders.SilenceOf(s)
		switch {
		case abandoned:
			overdue = append(overdue, asked)
		case s.GivenUp || silence < min(lately, j.patienceWith(s)) || !j.m.copies(s.Name):
		case silence >= j.patienceWith(s) || j.awaits(s.Name):
			asked, _ = j.senders.Silence(s.Name)
			asked.For = j.patienceWith(s)
			overdue = append(overdue, asked)
		}
	}
	return overdue
}

// abandon gives up on a process. For a copy, it asks the home to, once that has seen a silence of the given length.
func (j *coreJudge) abandon(s *senders.Sender, silence time.Duration) {
	if !j.m.copies(s.Name) {
		j.giveUp(s)
		return
	}
	if j.inquiries.abandoned == nil {
		j.inquiries.abandoned = map[string]admission.Silence{}
	}
	asked, _ := j.senders.Silence(s.Name)
	asked.For = min(silence, j.patienceWith(s))
	j.inquiries.abandoned[s.Name] = asked
}

// Gaps lists the copies that were given up on, and that predicates still wait for. Each is to be committed at its home, and then here.
func (m *Machine) Gaps() (gaps []entry.Standing) {
	m.lookAtCore(func(j *coreJudge) {
		for _, s := range j.senders.All() {
			if !s.GivenUp || !m.copies(s.Name) {
				continue
			}
			if j.awaits(s.Name) && j.gapEnd(s) > j.engine.Position(s.Name).Holds {
				at, _ := j.senders.Silence(s.Name)
				gaps = append(gaps, entry.Standing{Process: s.Name, Incarnation: at.Incarnation, NextSeq: at.NextSeq, Silence: at.For, Until: j.gapEnd(s)})
			}
		}
	})
	return gaps
}
