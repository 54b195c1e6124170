package shard

import (
	"slices"

	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/standing"
	"github.com/skewmon/skewmon/internal/store/shard/senders"
)

func (j *coreJudge) survey(q core.Query) core.Survey {
	q.Copied = j.m.copies
	return j.engine.Survey(q)
}

func (j *coreJudge) report(limit int) standing.Report {
	silence := func(process string) (standing.Wait, bool) {
		s := j.senders.Find(process)
		if s == nil {
			return standing.Wait{}, false
		}
		return j.senders.Standstill(s), !s.GivenUp
	}
	r := j.survey(core.Query{Report: &core.ReportQuery{Limit: limit, Silence: silence}}).Report
	r.Processes = len(j.senders.All())
	for _, s := range j.senders.All() {
		if !s.Info().Sealed && !j.m.copies(s.Name) {
			r.Running++
		}
	}
	return r
}

func (j *coreJudge) frontiers() ([]standing.Frontier, []event.Range) {
	return j.survey(core.Query{Frontiers: true}).Frontiers, slices.Clone(j.slews)
}

// noteSlew takes in a frame that is about to be saved. If the cluster's time ran slow at it or at the one before, it may have all the while between.
func (j *coreJudge) noteSlew(f *event.Frame, labels senders.Span) {
	slewing := f.Measured.N > 0 && f.Measured.Slewing
	if len(j.slews) == 0 && !slewing {
		return
	}
	if s := j.senders.Find(f.Process); s != nil && s.Info().Incarnation == f.Incarnation {
		labels.First, slewing = s.Newest, slewing || s.Slewing
	}
	if slewing {
		j.slews = j.slews.With(event.Range{Lo: labels.First, Hi: labels.Last})
	}
}

func (j *coreJudge) backlogs(rules []string) []standing.Backlog {
	return j.survey(core.Query{Backlogs: rules}).Backlogs
}

func (j *coreJudge) slow() []string { return j.survey(core.Query{}).Slow() }

// deciding is asked only while the engine has work left.
func (j *coreJudge) deciding() bool {
	all := j.survey(core.Query{}).Paces
	return !slices.ContainsFunc(all, core.Pace.Late) || slices.ContainsFunc(all, func(p core.Pace) bool { return !p.Late() && p.Lag > 0 })
}

// Withholding returns nil, unless some saved events are left for a later round. It then returns whether any of those still are.
// In a storm newer ones always are, so a read must not wait for them.
func (m *Machine) Withholding() (waits func() bool) {
	m.lookAtCore(func(j *coreJudge) {
		if withheld := j.engine.Withheld(); withheld.Lo < withheld.Hi {
			waits = func() (still bool) {
				m.lookAtCore(func(j *coreJudge) { still = j.engine.Withheld().Lo < withheld.Hi })
				return still
			}
		}
	})
	return waits
}

// Closing returns nil, unless a listed member has just ended. It then returns whether its predicates still wait for its return.
func (m *Machine) Closing() (waits func() bool) {
	m.lookAtCore(func(j *coreJudge) {
		if due := j.senders.Now() + j.survey(core.Query{}).Ending; due > j.senders.Now() {
			waits = func() (still bool) {
				m.lookAtCore(func(j *coreJudge) { still = j.senders.Now() < due })
				return still
			}
		}
	})
	return waits
}
