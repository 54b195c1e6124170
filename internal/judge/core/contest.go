package core

import (
	"fmt"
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
}

// Contest says that two processes held a name for some time, so that its state is not known for sure.
// That time is a gap. What is already judged of it is published again as one, for all the process's predicates at once.
func (j *Judge) Contest(name string, from, to int64) {
	id := j.idOf(name)
	p := &j.processes[id]
	p.track.Contest(from, to)
	j.moved(id)
	for _, s := range p.seats {
		if s.member == released {
			continue
		}
		mark := &s.rule.Marks[s.member]
		judged := event.Range{Lo: max(from, mark.Begin), Hi: min(to, mark.Old)}
		if mark.Begin <= j.whole {
			// Another judge has published the time before this one began.
			judged.Lo = from
		}
		if judged.Lo < judged.Hi {
			s.rule.troubled = max(s.rule.troubled, judged.Hi)
			j.contests = append(j.contests, lateContest{s.rule.Name, name, int64(s.rule.version.set.Epsilon), judged})
		}
	}
}

// emitContests gives each a name of its own, since they come in any order.
func (j *Judge) emitContests() {
	for _, c := range j.contests {
		j.contested++
		name := fmt.Sprintf("%s%s%s/contest-%d-%d", c.rule, verdict.Via, c.process, j.config.Shard, j.contested)
		p := timeline.Named(name, []string{c.process}, time.Duration(c.epsilon))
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
