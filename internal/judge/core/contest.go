package core

import (
	"fmt"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core/clock"
	"github.com/skewmon/skewmon/internal/judge/core/timeline"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// lateContest is contested time that a rule had already judged.
type lateContest struct {
	rule, process string
	epsilon       int64
	event.Range
	// processes has the predicate's, or nothing if the verdict stands for all the process's predicates.
	processes []string
}

// Contest says that two processes held a name for some time, so that its state is not known for sure.
// That time is a gap. What is already judged of it is published again as one, for each of the process's predicates.
// In a large group one verdict stands for them all.
func (j *Judge) Contest(name string, from, to int64) {
	id := j.idOf(name)
	p := &j.processes[id]
	p.track.Contest(from, to)
	j.moved(id)
	for _, s := range p.seats {
		if s.member == released {
			continue
		}
		j.contestIn(s, event.Range{Lo: from, Hi: to})
	}
}

func (j *Judge) contestIn(s seat, during event.Range) {
	r, mark := s.rule, &s.rule.Marks[s.member]
	late := lateContest{rule: r.Name, process: r.Members[s.member].Track.Name, epsilon: int64(r.version.set.Epsilon)}
	precedes := func(old *rule) bool { return old.Name == r.Name && old.Until == r.Since }
	add := func(processes []string, judged event.Range) {
		if judged.Lo <= j.whole || judged.Lo == r.Since && !slices.ContainsFunc(j.rules, precedes) {
			// The time before was published by another judge, or by a version that has been dropped. That most likely had this predicate too.
			judged.Lo = during.Lo
		}
		if judged.Hi = min(judged.Hi, during.Hi); judged.Lo < judged.Hi {
			late.processes, late.Range, r.troubled = processes, judged, max(r.troubled, judged.Hi)
			j.contests = append(j.contests, late)
		}
	}
	// It reaches the member's start even if it lies wholly before that.
	judged := event.Range{Lo: max(during.Lo, mark.Begin), Hi: min(max(during.Hi, min(mark.Begin, mark.Old)+1), mark.Old)}
	if judged.Lo < judged.Hi && !r.kernel.Judged(s.member, judged, add) {
		add(nil, judged)
	}
}

// emitContests gives each a name of its own, since they come in any order.
func (j *Judge) emitContests() {
	for _, c := range j.contests {
		j.contested++
		name := fmt.Sprintf("%s%s%s/contest-%d-%d", c.rule, verdict.Via, c.process, j.config.Shard, j.contested)
		if len(c.processes) == 0 {
			c.processes = []string{c.process}
		}
		p := timeline.Named(name, c.processes, time.Duration(c.epsilon))
		j.config.Emit(&verdict.Verdict{Predicate: p, Status: verdict.Uncertain, Reason: verdict.Gap, From: c.Lo, To: c.Hi, Ended: true, Message: twoHolders(c.process)})
	}
	j.contests = nil
}

func twoHolders(name string) string { return "two live processes are named " + name }

// nameContest gives a gap its cause, if that is a member's contest. A gap is widened by no more than the reach.
func (j *Judge) nameContest(v *verdict.Verdict) {
	if v.Reason != verdict.Gap || v.Message != "" {
		return
	}
	reach := clock.MostReach(int64(v.Epsilon))
	for _, name := range v.Processes {
		if id, known := j.ids[name]; known && j.processes[id].track.ContestedIn(v.From-reach, v.To+reach) {
			v.Message = twoHolders(name)
			return
		}
	}
}
