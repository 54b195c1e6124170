package core

import (
	"cmp"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core/clock"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/kernel"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/standing"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// noticeable is the silence from which a process is shown as waited for.
const noticeable = time.Second

// ReportQuery is what a report needs of the judge's caller, who times the silences.
type ReportQuery struct {
	// Limit is on the lists of troubled predicates and of waits.
	Limit int
	// Silence describes that of a process which has saved events. It is not awaited once it has been given up on.
	Silence func(process string) (_ standing.Wait, awaited bool)
}

// noteTrouble takes in a verdict of the rule. How long a violation lasted comes later, unless it is late.
func (r *rule) noteTrouble(v *verdict.Verdict) {
	if v.Status != verdict.Clear {
		r.troubled = max(r.troubled, v.From+1, v.To, v.Until)
	}
}

// reporter makes one report.
type reporter struct {
	*Judge
	*Query
	standing.Report
	// waits is by the indexes of processes, and silent has those that hold up their predicates.
	waits  []standing.Wait
	silent kernel.Set
	// read has the processes that a rule in force has here.
	read kernel.Set
	// A crowd's pairs are met from both their sides, so its counts are twice over.
	twice []standing.Counts
}

func (j *Judge) report(q *Query) standing.Report {
	p := &reporter{Judge: j, Query: q, waits: make([]standing.Wait, len(j.processes))}
	p.hear()
	indexes := map[string]int{}
	for _, r := range j.rules {
		if _, listed := indexes[r.Name]; !listed {
			indexes[r.Name] = len(p.Rules)
			p.Rules, p.twice = append(p.Rules, standing.NewRule(r.Name)), append(p.twice, standing.Counts{})
		}
		p.describe(&p.Rules[indexes[r.Name]], r)
	}
	var last *rule
	var index int
	j.walk(p.silent, func(r *rule, e *kernel.Entry, role role) {
		if r != last {
			last, index = r, indexes[r.Name]
		}
		if role == runs {
			p.count(index, r, e)
		} else if line := &p.Rules[index]; role != queued {
			// Its last span may not be published yet.
			line.Untroubled = max(line.Untroubled, timeOf(min(e.Troubled, e.Until)))
			if e.Decided < e.Until {
				// It waits for a process that may never come, and is not clear meanwhile.
				line.Untroubled = max(line.Untroubled, timeOf(e.Until))
			}
		}
	})
	for i := range p.Rules {
		p.Rules[i].Add(standing.Counts{Predicates: p.twice[i].Predicates / 2, Stalled: p.twice[i].Stalled / 2})
		p.Counts.Add(p.Rules[i].Counts)
	}
	p.Waits = slices.DeleteFunc(p.waits, func(w standing.Wait) bool { return w.Predicates+w.Doubtful == 0 })
	slices.SortStableFunc(p.Waits, func(a, b standing.Wait) int { return cmp.Compare(b.Silence, a.Silence) })
	p.Waits = slices.Clone(p.Waits[:min(len(p.Waits), q.Report.Limit)])
	p.describeClocks()
	p.listUnread()
	return p.Report
}

// hear notes each process's silence.
func (p *reporter) hear() {
	for id := range p.processes {
		process, w := &p.processes[id], &p.waits[id]
		if process.track == nil {
			continue
		}
		awaited := true
		if process.track.Newest() == nil {
			w.Silence, w.Unseen = p.now-process.movedAt, true
		} else {
			*w, awaited = p.Query.Report.Silence(process.track.Name)
		}
		w.Process, w.Closed = process.track.Name, process.track.Ended()
		if awaited && w.Silence >= noticeable {
			p.silent.Add(int32(id))
		}
	}
}

// describe takes in what one version of a rule knows apart from its predicates. The newest comes last.
func (p *reporter) describe(line *standing.Rule, r *rule) {
	// A listed member's predicates have no verdicts before it begins. A pattern's have all that they should.
	listed, earliest := int64(column.Dawn), int64(column.Dusk)
	line.Members = 0
	for m := range r.Everyone {
		member, begin := &r.Members[m], r.Marks[m].Begin
		byPattern := !member.NamingAt(column.Dusk).Listed
		earliest = min(earliest, begin)
		if member.Absent() != nil || byPattern && begin == column.Dusk {
			continue
		}
		if !byPattern && begin < column.Dusk {
			listed = max(listed, begin)
		}
		if r.next != nil {
			continue
		}
		p.read.Add(member.Process)
		if r.Over == rules.All || !p.Copied(member.Track.Name) {
			line.Members++
		}
	}
	if earliest < column.Dusk {
		line.Untroubled = max(line.Untroubled, listed, earliest, timeOf(r.troubled))
	}
	if r.seating != nil {
		line.Decided = min(line.Decided, timeOf(r.seating.version.from))
	}
}

// count takes in an entry of the rule that has an index.
func (p *reporter) count(index int, r *rule, e *kernel.Entry) {
	line, pairs := &p.Rules[index], max(e.Pairs, 1)
	line.Decided, line.Untroubled = min(line.Decided, timeOf(e.Decided)), max(line.Untroubled, timeOf(e.Troubled))
	if !e.Begun {
		line.Decided = past.Earliest
	}
	if r.Over == rules.All {
		p.Grouped = append(p.Grouped, r.Name)
	}
	stalled, silence := p.countWaits(r, e, pairs)
	switch {
	case e.Crowd:
		p.twice[index].Predicates += pairs
		if stalled {
			p.twice[index].Stalled += 2*pairs - e.SilentPairs
		}
	case stalled:
		line.Stalled++
		fallthrough
	default:
		line.Predicates++
	}
	if e.Status == verdict.Clear {
		return
	}
	troubled := standing.Predicate{Predicate: e.Predicate, Until: e.Reached}
	troubled.Condition = standing.Condition{Status: e.Status, Reason: e.Reason, Proven: e.Proven, Likelihood: e.Likelihood, Message: e.Message, Since: e.Since}
	if silence >= standing.LongSilence {
		troubled.Silence = silence
	}
	if e.Predicate == nil {
		troubled.Predicate = &verdict.Predicate{Rule: r.Name, Processes: r.namesOf(e), Epsilon: r.version.set.Epsilon}
	}
	if e.Crowd {
		troubled.Rule = verdict.MemberRule(r.Name, p.config.Shard) + r.Suffix
	}
	line.Count(&troubled)
	p.List(troubled, p.Query.Report.Limit)
}

// countWaits notes whom an entry's predicates wait for. It returns whether there is anyone, and the longest silence of those that they need.
func (p *reporter) countWaits(r *rule, e *kernel.Entry, predicates int) (stalled bool, silence time.Duration) {
	relay, relayed := int32(-1), false
	if e.Relay != "" {
		relay, relayed = p.ids[e.Relay]
	}
	for _, m := range e.Members {
		id := r.Members[m].Process
		w, awaited := &p.waits[id], p.silent.Has(id) && p.watermarks[id] < e.Until
		relayed = relayed && id != relay
		switch {
		case w.Closed && !r.Members[m].ListedAfter(p.watermarks[id]):
			// The group goes on without it.
		case e.Passed.Has(m) && awaited:
			w.Doubtful++
		case e.Passed.Has(m):
		case awaited:
			w.Predicates, stalled = w.Predicates+predicates, true
			fallthrough
		default:
			silence = max(silence, w.Silence)
		}
	}
	if relayed && p.silent.Has(relay) {
		p.waits[relay].Predicates, stalled = p.waits[relay].Predicates+1, true
	}
	return stalled, silence
}

// listUnread allows for the rules over all that other judges have.
func (p *reporter) listUnread() {
	all := p.current.set.Rules
	for id := range int32(len(p.processes)) {
		t := p.processes[id].track
		if t == nil || p.read.Has(id) || t.Newest() == nil || t.Ended() || p.Copied(t.Name) {
			continue
		}
		read := false
		for i := 0; i < len(all) && !read; i++ {
			read = inGroup(&all[i], t.Name)
		}
		if !read {
			p.Unread = append(p.Unread, t.Name)
		}
	}
}

// describeClocks compares each running process's with the steadiest.
func (p *reporter) describeClocks() {
	var running []*column.Track
	var steadiest *clock.Clock
	for id := range p.processes {
		if t := p.processes[id].track; t != nil && t.Clock() != nil && !t.Ended() {
			running, steadiest = append(running, t), clock.Steadier(steadiest, t.Clock())
		}
	}
	epsilon := int64(p.current.set.Epsilon)
	for _, t := range running {
		c := t.Clock()
		if c.Is(clock.Measured) || c.Is(clock.Credible) {
			p.Clocks = append(p.Clocks, standing.ClockBounds{Process: t.Name, Range: c.Span})
		} else if !c.Is(clock.History) && t.Delay() > epsilon {
			p.SlowClocks = append(p.SlowClocks, standing.SlowClock{Process: t.Name, By: t.Delay()})
		}
		agreement := clock.Agree(c, c, epsilon)
		if c.Suspicion(epsilon) > steadiest.Suspicion(epsilon) && clock.Agree(steadiest, steadiest, epsilon) < clock.Doubt {
			agreement = max(agreement, clock.Agree(c, steadiest, epsilon))
		}
		if agreement >= clock.Doubt {
			p.Doubted = append(p.Doubted, standing.DoubtedClock{Process: t.Name, Measured: c.Is(clock.Measured), Skewed: agreement > clock.Doubt})
		}
	}
}
