package shard

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/judge/core/cause"
	"github.com/skewmon/skewmon/internal/judge/core/clock"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/model/admission"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// A relay is a process through which a chain of messages may order two others. Any may be one, so none is copied for that.
// A walk that leads to another shard's process goes on at its home, and only the answer is committed here.

// lately is how long a process may have saved nothing before its home is asked.
const lately = time.Second

// Wants lists the questions that candidates wait on.
func (m *Machine) Wants() (wants core.Wants) {
	m.lookAtCore(func(j *coreJudge) { wants = j.engine.Survey(core.Query{Wants: true}).Wants })
	return wants
}

var errNoJudge = errors.New("the shard has no rules yet")

// Trace takes the shard's legs of some walks.
func (m *Machine) Trace(legs []cause.Leg) (trails []cause.Trail, err error) {
	err = errNoJudge
	m.lookAtCore(func(j *coreJudge) {
		trails, err = j.engine.Trace(legs)
		for i := range trails {
			t := &trails[i]
			// What a copy lacks for good, its home may have.
			t.Lost = slices.DeleteFunc(t.Lost, func(s event.Stamp) bool {
				if m.copies(s.Process) {
					t.Unsaved = append(t.Unsaved, s)
				}
				return m.copies(s.Process)
			})
			// A judge that began anew knows nothing of the incarnations that had ended by then, and none of those can save more.
			t.Unsaved = slices.DeleteFunc(t.Unsaved, func(s event.Stamp) bool {
				info, _ := m.senders.Process(s.Process)
				ended := s.Incarnation < info.Incarnation && !m.copies(s.Process)
				if ended {
					t.Lost = append(t.Lost, s)
				}
				return ended
			})
		}
	})
	return trails, err
}

func (m *Machine) answer(item entry.Answers) error {
	answers, err := cause.DecodeAnswers(item)
	if err == nil && m.judge != nil {
		m.judge.engine.Answer(answers)
	}
	return err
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

// Undecided gives the earliest time from which a walk may yet need a relay's events to refute a candidate, and the horizon from which
// other shards must keep theirs for its proofs. Both may be math.MaxInt64. It is not sure while a predicate waits for a process to begin.
func (m *Machine) Undecided() (from, horizon int64, sure bool) {
	horizon = math.MaxInt64
	m.lookAtCore(func(j *coreJudge) {
		p := j.engine.Progress()
		from, horizon, sure = math.MaxInt64, walkedFrom(p.Searching), !slices.ContainsFunc(p.Processes, isUnbegun)
		if p.Searching < column.Dusk {
			from = p.Searching - clock.MostReach(int64(j.newest.Epsilon))
		}
	})
	return from, horizon, sure
}

// isUnbegun reports whether some predicate waits for a process's first event.
func isUnbegun(p core.ProcessProgress) bool {
	return p.Watermark == column.Dawn && p.Needed < column.Dusk
}

// walkedFrom returns the earliest time that a walk for a candidate from a label on can reach, or math.MaxInt64.
func walkedFrom(label int64) int64 {
	if label == column.Dusk {
		return math.MaxInt64
	}
	return label - column.Lookback
}

// SavedFor returns for how long the shard's own processes have been saving events from a time or later.
// It takes the clocks to run at the true rate, so it errs on the long side for a backlog.
func (m *Machine) SavedFor(from int64) (age time.Duration) {
	m.lookAtCore(func(j *coreJudge) {
		for _, s := range j.senders.All() {
			if s.Newest >= from && !m.copies(s.Name) {
				age = max(age, j.senders.SilenceOf(s)+time.Duration(s.Newest-max(from, s.First)))
			}
		}
	})
	return age
}
