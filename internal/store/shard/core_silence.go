package shard

import (
	"time"

	"github.com/skewmon/skewmon/internal/judge/core/timeline"
	"github.com/skewmon/skewmon/internal/model/admission"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/store/shard/senders"
)

const (
	// patrolEvery is how often silences are looked at, since that goes over every process.
	patrolEvery = time.Second
	// The gap of a process that was given up on stays so far behind the present, so that its return is not refused as too old.
	returnGrace = timeline.Patience
)

// patrol gives up on the shard's own processes that have been silent for too long. A copy's silence may be only the ferry's.
func (j *coreJudge) patrol() {
	for _, s := range j.senders.All() {
		silent := j.senders.SilenceOf(s) >= j.patienceWith(s)
		if !silent && !s.GivenUp || j.m.copies(s.Name) {
			continue
		}
		j.giveUp(s)
		j.lengthenGap(s)
	}
}

// rehearseReturn precedes the first frame of an incarnation. The judge in charge may have given up on
// the one before, which can save no more now. So the rules decide, and history keeps the mark. What is published is up to that judge.
func (j *coreJudge) rehearseReturn(process string, first int64) {
	s := j.senders.Find(process)
	if s == nil || s.Info().Sealed || j.m.copies(process) || j.senders.SilenceOf(s) < j.patienceWith(s) {
		return
	}
	s.NoteLeft(min(j.waitedUntil(s), max(first, s.Newest+1)))
}

// giveUp seals a process. Its silence is a gap, after which it is no member of any pattern's group.
func (j *coreJudge) giveUp(s *senders.Sender) { j.giveUpAt(s, j.waitedUntil(s)) }

func (j *coreJudge) waitedUntil(s *senders.Sender) int64 {
	return s.Newest + 1 + int64(min(j.senders.SilenceOf(s), j.patienceWith(s)))
}

func (j *coreJudge) giveUpAt(s *senders.Sender, until int64) {
	if s.GivenUp {
		return
	}
	if r := j.m.rehearsal; r != nil && !s.Info().Sealed && !j.m.copies(s.Name) {
		r.gaveUp[event.Stream{Process: s.Name, Incarnation: s.Info().Incarnation}] = true
	}
	if s.GiveUp(); !j.engine.Position(s.Name).Left {
		j.engine.Leave(s.Name, until)
		s.NoteLeft(until)
	}
}

// lengthenGap keeps a process that was given up on, and that a rule lists, from holding up its predicates.
// It closes no time before that would help, since a late return could still be judged there.
// A copy's gap must grow at its home first: see Gaps.
func (j *coreJudge) lengthenGap(s *senders.Sender) {
	if at := j.engine.Position(s.Name); j.gapEnd(s) > at.Holds {
		j.engine.Seal(s.Name, j.gapEnd(s))
	}
}

// gapEnd goes by the process's own clock, so that one which is far behind can return.
func (j *coreJudge) gapEnd(s *senders.Sender) int64 {
	return min(s.Newest+int64(j.senders.SilenceOf(s)-returnGrace), j.reached)
}

func (j *coreJudge) seal(asked admission.Silence) {
	now, awaited := j.senders.Silence(asked.Process)
	if awaited && now.Incarnation == asked.Incarnation && now.NextSeq == asked.NextSeq && now.For >= asked.For {
		j.giveUp(j.senders.Find(asked.Process))
	}
}

func (j *coreJudge) retire(process string) {
	if s := j.senders.Find(process); s != nil {
		j.abandon(s, 0)
	}
}

// contest makes a gap of the time from a takeover until some time after the process's newest event.
func (j *coreJudge) contest(process string, lasting time.Duration) {
	if s := j.senders.Find(process); s != nil {
		if !s.TookOver() {
			// Nothing shows that the other process is older than the newest event.
			s.ContestedTo = max(s.ContestedTo, s.Newest)
		}
		j.senders.Contest(s, lasting)
		j.contestUpTo(s, s.Newest+int64(lasting))
	}
}

// followContest adds what a process has just saved to the contest of its name, if there is one.
func (j *coreJudge) followContest(s *senders.Sender) {
	if s != nil && j.senders.IsContested(s) {
		j.contestUpTo(s, s.Newest)
	}
}

// contestUpTo tells the engine of no time twice, since it would publish that again.
func (j *coreJudge) contestUpTo(s *senders.Sender, label int64) {
	if from := max(s.RivalledSince(), s.ContestedTo); from < label {
		j.engine.Contest(s.Name, from, label)
		s.NoteContest(from, label)
		s.ContestedTo = label
	}
}
