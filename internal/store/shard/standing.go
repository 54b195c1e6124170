package shard

import (
	"math"

	"github.com/skewmon/skewmon/internal/model/copying"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
	"github.com/skewmon/skewmon/internal/store/shard/senders"
)

// Only a process's home decides that it has left, and how far its silence is a gap. A copy is told by an entry.Standing,
// and is never sealed further than that. So whatever the home goes on to save can be judged in every shard.

// Standings lists what there is to tell of the copied processes, beside their events.
func (m *Machine) Standings(copies []copying.Copy) (news []entry.Standing) {
	var told []*entry.Standing
	m.lookAtCore(func(j *coreJudge) {
		for _, c := range copies {
			told = append(told, j.standingOf(c))
		}
	})
	for _, s := range told {
		if s != nil && (s.Left || s.Until != 0 || s.Silence > 0 || len(s.Contests) > 0) {
			news = append(news, *s)
		}
	}
	return news
}

func (j *coreJudge) standingOf(c copying.Copy) *entry.Standing {
	told := &entry.Standing{Process: c.Process, Incarnation: c.Incarnation, NextSeq: c.NextSeq}
	s, waits := j.senders.Find(c.Process), c.NextSeq > 1 && !c.Sealed
	if s == nil {
		if until := j.senders.ForgottenUntil(c.Process); c.Whole && waits && until != math.MinInt64 {
			told.Left, told.Until = true, until
		}
		return told
	}
	for _, contest := range s.Marks.Contests {
		told.Contests = append(told.Contests, contest.Range)
	}
	info, read := s.Info(), c.To > c.From
	switch {
	case c.To != info.Events:
	case c.Stuck && (info.Incarnation != c.Incarnation || info.NextSeq != c.NextSeq):
		told.Until = s.Newest
	case !c.Whole:
	case s.GivenUp && (read || waits):
		told.Incarnation, told.NextSeq, told.Silence = info.Incarnation, info.NextSeq, j.senders.SilenceOf(s)
		told.Left, told.Until = true, leftAt(s)
	case read && j.senders.SilenceOf(s) >= lately:
		told.Incarnation, told.NextSeq, told.Silence = info.Incarnation, info.NextSeq, j.senders.SilenceOf(s)
	}
	return told
}

// leftAt returns the label at which a process left, or math.MaxInt64.
func leftAt(s *senders.Sender) int64 {
	if s == nil || !s.Info().Sealed {
		return math.MaxInt64
	}
	if last := len(s.Marks.Lapses) - 1; last >= 0 && s.Marks.Lapses[last].Events == s.Info().Events {
		return s.Marks.Lapses[last].Until
	}
	return s.Newest
}

// LeftAt returns the time at which each process left, or math.MaxInt64.
func (m *Machine) LeftAt(processes ...string) []int64 {
	return lookAtEach(m, processes, func(_ *coreJudge, s *senders.Sender) int64 { return leftAt(s) })
}

// Lapses lists where in its history a process returned after it was given up on.
func (m *Machine) Lapses(process string) (lapses []copying.Lapse) {
	m.lookAtCore(func(j *coreJudge) {
		if s := j.senders.Find(process); s != nil {
			for _, l := range s.Marks.Lapses {
				lapses = append(lapses, copying.Lapse{Pos: l.Events, Until: l.Until})
			}
		}
	})
	return lapses
}

func (m *Machine) adopt(s *entry.Standing) {
	if m.judge != nil {
		m.judge.adopt(s)
	}
}

func (j *coreJudge) adopt(told *entry.Standing) {
	if told.Process == "" {
		j.closed = max(j.closed, told.Until)
		j.engine.Close(told.Until)
		return
	}
	s := j.senders.Find(told.Process)
	if s != nil {
		j.adoptContests(s, told.Contests)
	}
	info, _ := j.senders.Process(told.Process)
	if info.Incarnation != told.Incarnation || info.NextSeq != told.NextSeq {
		return
	}
	switch {
	case s == nil:
		j.senders.Bury(told.Process, told.Until)
	case told.Left && told.Until >= s.Newest:
		// Otherwise the copy is newer than what the home remembers.
		j.senders.SilentFor(s, told.Silence)
		j.giveUpAt(s, told.Until)
	case told.Left:
	case told.Until == 0:
		j.senders.SilentFor(s, told.Silence)
	case told.Until <= s.Newest:
	case told.Silence > 0 && s.GivenUp:
		j.engine.Seal(s.Name, told.Until)
	case told.Silence == 0 && !s.GivenUp && j.m.copies(s.Name):
		// The process runs, and the copy is stuck.
		s.Seal()
		j.engine.Seal(s.Name, told.Until)
	}
}

// adoptContests leaves out the time that the engine has been told of.
func (j *coreJudge) adoptContests(s *senders.Sender, contests []event.Range) {
	for _, c := range contests {
		from := max(c.Lo, s.First)
		for _, known := range s.Marks.Contests {
			if known.Lo <= from {
				from = max(from, known.Hi)
			}
		}
		if from < c.Hi {
			j.engine.Contest(s.Name, from, c.Hi)
			s.NoteContest(from, c.Hi)
			s.ContestedTo = max(s.ContestedTo, c.Hi)
		}
	}
}
