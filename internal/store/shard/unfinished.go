package shard

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/judge/core/clock"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/shard/bytime"
	"github.com/skewmon/skewmon/internal/store/shard/fence"
	"github.com/skewmon/skewmon/internal/store/shard/released"
	"github.com/skewmon/skewmon/internal/store/shard/senders"
)

// unfinished is what the fifth release's judge had yet to publish at its checkpoint.
//
// Two judges may date a violation a reach apart. So the time from one reach before a task is compared, verdict by verdict,
// and the engine begins another reach earlier, to know by then what is new and what was going on.
type unfinished struct {
	*released.Judge
	// expiredTo is the end of the time whose verdicts have expired.
	reach, expiredTo int64
	// front is as far as any predicate had come, and byRule the least label that each rule needs. A clock that is ahead raises neither.
	front  int64
	byRule earliest
	// whole is the label from which the engine is given every process's events. A relay or a newcomer may need any.
	whole int64
	// newest has the label of each process's last event.
	newest map[string]int64
	// lost has the times that are left to rules which are no longer kept.
	lost []event.Range
}

func newUnfinished(old *released.Judge, newest map[string]int64, epsilon, now int64, expired past.Period) *unfinished {
	u := &unfinished{Judge: old, newest: newest, reach: clock.MostReach(epsilon), expiredTo: math.MinInt64, byRule: earliest{}}
	if !expired.Empty() {
		u.expiredTo = expired.To
	}
	u.front = min(u.expiredTo, now)
	for i := range old.Tasks {
		t := &old.Tasks[i]
		t.From = min(t.From, now)
		u.front = max(u.front, t.From)
		u.byRule.lower(t.Rule, t.From-t.Lead)
	}
	if len(old.Tasks) == 0 {
		u.front = now
	}
	u.whole = u.front
	return u
}

// addLateMembers is for counts that have gone on without some. Their tasks need not say so, since that judge found it out at a member's return.
func (u *unfinished) addLateMembers(set *rules.Set) {
	for i := range set.Rules {
		r := &set.Rules[i]
		least, runs := u.byRule[r.Name]
		for _, p := range u.Processes {
			if runs && r.Counts() && !p.GivenUp && !p.Sealed && r.Includes(p.Name) {
				u.byRule.lower(r.Name, max(u.newest[p.Name], least-int64(set.MaxSilence), u.InForce[r.Name], u.expiredTo)-int64(r.For))
			}
		}
	}
}

// earliest is the least label that any rule needs.
func (u *unfinished) earliest() int64 {
	return slices.Min(append(slices.Collect(maps.Values(u.byRule)), u.front))
}

// from is the label at which the engine begins, or 0 if nothing was saved.
func (u *unfinished) from() int64 {
	if len(u.Processes) == 0 {
		return 0
	}
	return min(u.earliest(), u.whole) - 2*u.reach
}

// floor is the label from which a newcomer can be judged, or 0 if nothing was saved.
func (u *unfinished) floor() int64 {
	if len(u.Processes) == 0 {
		return 0
	}
	return u.whole - u.reach
}

// recent is the label from which a predicate with no task is compared.
func (u *unfinished) recent() int64 { return u.front - u.reach }

// standIn returns rules for a time whose own are no longer kept: those of the newest that were the same then.
func (u *unfinished) standIn(newest *rules.Set, period event.Range) *rules.Set {
	set, outgone := *newest, map[string]bool{}
	for _, t := range u.Tasks {
		if (t.Outgone || u.InForce[t.Rule] >= period.Hi) && t.From < period.Hi {
			outgone[t.Rule], u.lost = true, withLost(u.lost, event.Range{Lo: max(t.From, period.Lo), Hi: period.Hi})
		}
	}
	set.Rules = slices.DeleteFunc(slices.Clone(set.Rules), func(r rules.Rule) bool { return outgone[r.Name] || u.InForce[r.Name] >= period.Hi })
	return &set
}

// earliest keeps the least label of each name.
type earliest map[string]int64

func (e earliest) lower(name string, label int64) {
	if least, known := e[name]; !known || label < least {
		e[name] = label
	}
}

// starts returns the label from which the engine needs each process's events, under some versions of the rules.
func (u *unfinished) starts(sets []*rules.Set) earliest {
	starts := earliest{}
	for _, p := range u.Processes {
		starts[p.Name] = u.whole
	}
	for _, t := range u.Tasks {
		for _, process := range t.Processes {
			starts.lower(process, t.From-t.Lead)
		}
	}
	for _, set := range sets {
		for i := range set.Rules {
			u.addPartners(starts, set, &set.Rules[i])
		}
	}
	for name := range starts {
		starts[name] -= 2 * u.reach
	}
	return starts
}

// addPartners allows for the members that a rule's tasks do not name.
func (u *unfinished) addPartners(starts earliest, set *rules.Set, r *rules.Rule) {
	if r.Over != rules.Neighbours {
		for _, p := range u.Processes {
			if least, runs := u.byRule[r.Name]; runs && r.Includes(p.Name) {
				starts.lower(p.Name, least)
			}
		}
		return
	}
	quiet := earliest{}
	for _, t := range u.Tasks {
		if t.Quiet && t.Rule == r.Name {
			quiet.lower(t.Processes[0], t.From-t.Lead)
		}
	}
	for _, edge := range set.GraphOf(r).Edges {
		for side, process := range edge {
			if label, is := quiet[process]; is {
				starts.lower(edge[1-side], label)
			}
		}
	}
}

// decide tells a fence which time is done with, and returns the periods whose saved verdicts it needs.
// Where verdicts have expired, or a process's events begin only at cutAt, less is compared.
func (u *unfinished) decide(f *fence.Fence, cutAt map[string]int64) (compared []past.Period) {
	if len(u.Processes) == 0 {
		return nil
	}
	// Any predicate of these processes that has no task has ended.
	f.DecideRest(min(max(u.recent(), u.expiredTo), u.front))
	byRule := map[string]past.Period{}
	for _, t := range u.Tasks {
		done, members, end := fence.Done{Violations: t.From - u.reach, Spans: t.From - u.reach}, t.Processes, int64(past.Latest)
		if t.Begun {
			for _, process := range t.Processes {
				if label, saved := cutAt[process]; saved {
					done.Violations = max(done.Violations, label+1)
				}
			}
			done.Violations = min(max(done.Violations, u.expiredTo), t.From)
		}
		if t.Wide {
			members = nil
		}
		switch done.Timely = done.Violations; {
		case t.Late:
			// It has no spans of its own, and comes after any task that has.
			main := f.DoneWith(t.Rule, members)
			done.Timely, done.Spans = main.Timely, main.Spans
		case t.Begun:
			done.Spans = t.Reached
		}
		if t.Wide && !t.Late {
			// A group that is all dead may have stood still for days.
			end = t.Reached + u.reach
		}
		f.Decide(t.Rule, members, done)
		byRule[t.Rule] = byRule[t.Rule].Join(past.Between(done.Violations-u.reach, end))
	}
	return append(slices.Collect(maps.Values(byRule)), past.Between(u.recent()-u.reach, past.Latest))
}

// inheritSeam puts up the seam between the verdicts so far and those of an engine that has begun before their end.
// Any earlier seam goes, since the verdicts that it knew of are among those.
func (m *Machine) inheritSeam(u *unfinished, senders *senders.Table, cutAt map[string]int64) error {
	expired, last := m.verdicts.Bounds()
	f, indexed := m.newFence(), m.times.Runs()
	f.AllowForOtherDates()
	for _, s := range senders.All() {
		info := s.Info()
		had := fence.Events{Incarnation: info.Incarnation, NextSeq: info.NextSeq, Newest: u.newest[s.Name]}
		if info.Sealed {
			had.Newest = math.MaxInt64
		}
		f.Had(s.Name, had)
	}
	runs := []bytime.Run{{After: indexed.Last, Last: last}}
	for _, period := range u.decide(f, cutAt) {
		some, err := indexed.In(period)
		if err != nil {
			return err
		}
		runs = append(runs, some...)
	}
	slices.SortFunc(runs, func(a, b bytime.Run) int { return cmp.Compare(a.After, b.After) })
	saved := func(v *verdict.Verdict) {
		if max(v.From, v.To) >= f.DoneWith(v.Rule, v.Processes).Violations-u.reach {
			f.Saved(v)
		}
	}
	savedGroup := func(g *verdict.GroupClear) {
		// The members' tasks stand for the earlier ones, which may be many.
		if slices.ContainsFunc(g.Members, func(m verdict.Member) bool { return m.From < m.To && m.To >= u.recent() }) {
			f.SavedGroup(g)
		}
	}
	read := expired
	for _, run := range runs {
		if err := m.verdicts.Each(max(run.After, read), run.Last, saved, savedGroup); err != nil {
			return err
		}
		read = max(read, run.Last)
	}
	for _, t := range u.Tasks {
		name := &verdict.Predicate{Rule: t.Rule, Processes: t.Processes, Epsilon: t.Epsilon}
		switch {
		case t.Owed != nil:
			t.Owed.Predicate = name
			f.Owe(*t.Owed)
		case t.Said && !t.Late:
			f.Published(name, t.Reached, t.Stands)
		}
	}
	m.oweGaps(f, u.lost)
	m.seams = []*seam{{fence: f, index: m.succession.From, at: m.retention.now}}
	m.routeVerdicts()
	return nil
}
