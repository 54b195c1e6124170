package shard

import (
	"cmp"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/judge/detect"
)

// longSilence is the least for which a process is shown as waited for.
const longSilence = time.Second

// report tells of the processes alone, since the engine does not count its predicates.
func (j *coreJudge) report(limit int) detect.Report {
	r := detect.Report{Processes: len(j.senders.All())}
	for _, name := range j.senders.Members() {
		if !j.m.copies(name) {
			r.Running++
		}
	}
	for _, p := range j.engine.Progress().Processes {
		wait := detect.Wait{Process: p.Name, Silence: j.senders.Now(), Unseen: true, Closed: p.Ended}
		s := j.senders.Find(p.Name)
		if s != nil {
			wait.Silence, wait.Unseen = j.senders.SilenceOf(s), false
		}
		if p.Awaited && wait.Silence >= longSilence && (s == nil || !s.GivenUp) {
			r.Waits = append(r.Waits, wait)
		}
	}
	slices.SortStableFunc(r.Waits, func(a, b detect.Wait) int { return cmp.Compare(b.Silence, a.Silence) })
	r.Waits = r.Waits[:min(len(r.Waits), limit)]
	return r
}

func (j *coreJudge) slow() (names []string) {
	for _, r := range j.engine.Progress().Rules {
		if r.Slow && r.Lag >= longSilence && !slices.Contains(names, r.Name) {
			names = append(names, r.Name)
		}
	}
	return names
}

// deciding is asked only while the engine has work left.
func (j *coreJudge) deciding() bool {
	all := j.engine.Progress().Rules
	return !slices.ContainsFunc(all, func(r core.RuleProgress) bool { return r.Slow }) ||
		slices.ContainsFunc(all, func(r core.RuleProgress) bool { return !r.Slow && r.Lag > 0 })
}
