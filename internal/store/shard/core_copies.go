package shard

import (
	"math"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/detect"
	"github.com/skewmon/skewmon/internal/model/admission"
	"github.com/skewmon/skewmon/internal/model/event"
)

// On the new judge a copy of another shard's process has every event from its first on. It cannot yet skip ahead,
// so a relay whose first events have expired at home is not copied, and what waits for it stays `uncertain`.

// lookAtCore is look for what the new judge tells in its own way.
func (m *Machine) lookAtCore(at func(*coreJudge)) {
	m.look(func() {
		if j, is := m.judge.(*coreJudge); is {
			at(j)
		}
	})
}

// lacks has one for each incarnation whose events some candidate waits for.
func (j *coreJudge) lacks() (lacks []detect.Lack) {
	for _, w := range j.engine.Wants() {
		lacks = append(lacks, detect.Lack{Stamps: []event.Stamp{{Stream: w.Stream, Seq: w.Seq}}})
	}
	return lacks
}

// horizon is the earliest label at which an event of any process may still matter, or math.MaxInt64.
func (j *coreJudge) horizon() int64 {
	decided := j.engine.Progress().Decided
	if decided == column.Dusk {
		return math.MaxInt64
	}
	return decided - column.Lookback
}

// savedFor takes the clocks to run at the true rate, so it errs on the long side for a backlog.
func (j *coreJudge) savedFor(from int64) (age time.Duration) {
	for _, s := range j.senders.All() {
		if s.Newest >= from && !j.m.copies(s.Name) {
			age = max(age, j.senders.SilenceOf(s)+time.Duration(s.Newest-max(from, s.First)))
		}
	}
	return age
}

// overdue lists the copied processes that would be given up on if they were the shard's own.
func (j *coreJudge) overdue() (overdue []admission.Silence) {
	for _, s := range j.senders.All() {
		if !s.GivenUp && j.senders.SilenceOf(s) >= j.leastSilence() && j.m.copies(s.Name) {
			silence, _ := j.senders.Silence(s.Name)
			silence.For = j.leastSilence()
			overdue = append(overdue, silence)
		}
	}
	return overdue
}
