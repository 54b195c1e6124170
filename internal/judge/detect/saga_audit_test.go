package detect_test

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// sagaReach is how far a verdict may be moved to keep the order after a restart.
const sagaReach = 4*sagaEpsilon + 2

func sagaTime(label int64) string { return fmt.Sprintf("%.6f", float64(label-t0)/float64(ms)) }

func (s *saga) fail(format string, args ...any) {
	s.Helper()
	s.Fatalf("%s\n%s", fmt.Sprintf(format, args...), strings.Join(s.diary, "\n"))
}

func (s *saga) noteVerdicts() {
	for _, v := range s.verdicts[s.noted:] {
		s.noted++
		if !slices.ContainsFunc(v.Processes, func(process string) bool { return process[0] == 'x' && process != "x0" }) {
			cited, _, _ := s.cited(v)
			s.note("\t\t%s %v %v %v %s-%s %v, ended %v, quiet %v", v.Rule, v.Processes, v.Status, v.Reason, sagaTime(v.From), sagaTime(max(v.To, v.From)), cited, v.Ended, v.Quiet)
		}
	}
}

func (s *saga) stayOf(i *verdict.Interval) stay {
	stays := s.stays[i.Process]
	return stays[slices.IndexFunc(stays, func(x stay) bool { return x.name == stayName(i.Stream, i.Seq) })]
}

// cited names a verdict's intervals in order, and returns their latest start and earliest end.
func (s *saga) cited(v *verdict.Verdict) (names []string, start, end int64) {
	start, end = math.MinInt64, math.MaxInt64
	for _, i := range v.Intervals {
		x := s.stayOf(&i)
		if i.Start != x.from && !s.expires {
			s.fail("a start is rewritten: %s", x.name)
		}
		names, start, end = append(names, x.name), max(start, x.from), min(end, x.to)
	}
	slices.Sort(names)
	return names, start, end
}

// reigns yields each version of the rules with the time at which the next applies.
func (s *saga) reigns(yield func(*charter, int64) bool) {
	for i := range s.charters {
		until := int64(math.MaxInt64)
		if i+1 < len(s.charters) {
			until = s.charters[i+1].from
		}
		if !yield(&s.charters[i], until) {
			return
		}
	}
}

// changesWithin reports whether the terms for some processes change in a time, including its ends.
func (s *saga) changesWithin(processes []string, from, to int64) bool {
	for i := 1; i < len(s.charters); i++ {
		before, after := &s.charters[i-1], &s.charters[i]
		differs := slices.ContainsFunc(processes, func(process string) bool { return before.names(process) != after.names(process) })
		if from <= after.from && after.from <= to && (before.free != after.free || differs || after.restarts || before.wide || after.wide) {
			return true
		}
	}
	return false
}

// everWide reports whether any version is an `all` rule.
func (s *saga) everWide() bool {
	return slices.ContainsFunc(s.charters, func(c charter) bool { return c.wide })
}

// breaks reports whether the channels of some processes break a version of the rule.
func (c *charter) breaks(processes []string, channels []int64) bool {
	named := !slices.ContainsFunc(processes, func(process string) bool { return !c.names(process) })
	return named && !slices.Contains(channels, c.free) && (c.wide || len(channels) == 2 && channels[0] == channels[1])
}

func timelineOf(rule string, processes []string) string {
	return fmt.Sprint(rule, slices.Sorted(slices.Values(processes)))
}

func (s *saga) audit() {
	timelines, reports := map[string][]*verdict.Verdict{}, map[string][]*verdict.Verdict{}
	for _, v := range s.verdicts {
		name := timelineOf(v.Rule, v.Processes)
		if len(slices.Compact(slices.Sorted(slices.Values(v.Processes)))) < len(v.Processes) {
			s.fail("a process counts twice: %s", name)
		}
		if before := timelines[name]; before != nil {
			s.auditSequence(before, v)
		}
		if v.Status == verdict.Violated {
			cited, _, _ := s.cited(v)
			s.auditViolation(v, reports[fmt.Sprint(cited)], timelines[name])
			reports[fmt.Sprint(cited)] = append(reports[fmt.Sprint(cited)], v)
		}
		timelines[name] = append(timelines[name], v)
		if v.Status == verdict.Clear && v.From < v.To {
			s.auditClear(v)
		}
	}
	s.auditWitnesses(reports)
	audited := slices.Concat(s.actors, s.extras[:min(len(s.extras), 1)])
	for i, process := range audited {
		for _, other := range audited[i+1:] {
			pair := []string{process, other}
			if s.expires || !s.closed && (!s.goesOn(process) || !s.goesOn(other)) {
				continue
			}
			if s.auditReports(pair, reports); !s.everWide() {
				s.auditCover(pair, timelines[timelineOf("r", pair)])
			}
		}
	}
}

// auditSequence checks a verdict against those before it under its name.
func (s *saga) auditSequence(timeline []*verdict.Verdict, v *verdict.Verdict) {
	before := timeline[len(timeline)-1]
	if v.From < before.From {
		s.fail("verdicts go back: %s %v to %s", v.Rule, v.Processes, sagaTime(v.From))
	}
	// An empty span only marks an end. A violation may lie in a gap's last nanosecond, or at the very end of its version.
	again := v.From < v.To
	if v.Status == verdict.Violated {
		again = (before.Reason != verdict.Gap || v.From < before.To-1) && (!s.everWide() || !s.changesWithin(v.Processes, v.From, v.From))
	}
	// Verdicts that cite intervals mark only a moment, which several witnesses may share.
	if len(before.Intervals) > 0 && len(v.Intervals) > 0 && v.From == before.From && before.To == before.From+1 {
		cited, _, _ := s.cited(v)
		again = again && slices.ContainsFunc(timeline, func(e *verdict.Verdict) bool {
			earlier, _, _ := s.cited(e)
			return e.From == v.From && slices.Equal(earlier, cited)
		})
	}
	if again && before.Status != verdict.Violated && v.From < before.To {
		s.fail("time is judged twice: %s %v at %s", v.Rule, v.Processes, sagaTime(v.From))
	}
	if v.Rule == "r" && !s.everWide() && !s.expires && before.Status != verdict.Violated && !before.Ended && v.From > before.To+1 && v.Status != verdict.Violated {
		s.fail("a hole follows no end: %v at %s", v.Processes, sagaTime(before.To))
	}
}

// auditViolation checks a report against the earlier ones of its intervals, and the verdicts before it.
func (s *saga) auditViolation(v *verdict.Verdict, earlier, timeline []*verdict.Verdict) {
	cited, start, end := s.cited(v)
	if start-sagaEpsilon > end || v.Proven && start > end {
		s.fail("there is no such violation: %s", cited)
	}
	if v.From > max(start, end)+sagaReach {
		s.fail("a violation is dated after its evidence: %s at %s", cited, sagaTime(v.From))
	}
	if s.auditTerms(v, start); s.everWide() || s.expires {
		return
	}
	afterGap := len(timeline) > 0 && timeline[len(timeline)-1].Reason == verdict.Gap
	if v.From > start+sagaReach && !afterGap && !s.changesWithin(v.Processes, v.From-sagaReach, v.From) && !s.givenUp[v.Processes[0]] && !s.givenUp[v.Processes[1]] {
		s.fail("a violation is dated late: %s at %s", cited, sagaTime(v.From))
	}
	for _, before := range earlier {
		if before.Rule == v.Rule && !s.changesWithin(v.Processes, min(before.From, v.From)-sagaReach, max(before.From, v.From)) {
			s.fail("a violation is repeated: %s at %s", cited, sagaTime(v.From))
		}
	}
}

// auditTerms requires that a violation breaks a version of the rule that was in force at its time.
func (s *saga) auditTerms(v *verdict.Verdict, start int64) {
	var channels []int64
	for _, i := range v.Intervals {
		channels = append(channels, s.stayOf(&i).channel)
	}
	for c, until := range s.reigns {
		if c.from <= max(start, v.From) && min(start, v.From) < until && c.breaks(v.Processes, channels) {
			return
		}
	}
	s.fail("a violation breaks no rule of its time: %v at %s", v.Processes, sagaTime(v.From))
}

// auditClear requires that some process is known to keep the rule at each moment of a span, and that all are known.
func (s *saga) auditClear(v *verdict.Verdict) {
	starts := []int64{v.From}
	for _, process := range v.Processes {
		for _, x := range s.stays[process] {
			starts = append(starts, x.from, x.to+1)
		}
	}
	for c, until := range s.reigns {
		for _, at := range append(starts, c.from) {
			// A member's last nanosecond may also be the first of its next incarnation.
			if at < max(v.From, c.from) || at >= min(v.To, until) || v.Ended && at == v.To-1 {
				continue
			}
			var channels []int64
			for _, process := range v.Processes {
				if !slices.ContainsFunc(s.runs[process], func(run event.Range) bool { return run.Lo <= at && at <= run.Hi }) {
					s.fail("unknown time is clear: %s of %v at %s", process, v.Processes, sagaTime(at))
				}
				if i := slices.IndexFunc(s.stays[process], func(x stay) bool { return x.from <= at && at < x.to }); i >= 0 {
					channels = append(channels, s.stays[process][i].channel)
				}
			}
			if len(channels) == len(v.Processes) && c.breaks(v.Processes, channels) {
				s.fail("a violation is clear: %v at %s", v.Processes, sagaTime(at))
			}
		}
	}
}

// auditReports requires a report of every two intervals that break a rule which was in force for them.
func (s *saga) auditReports(pair []string, reports map[string][]*verdict.Verdict) {
	for _, x := range s.stays[pair[0]] {
		for _, y := range s.stays[pair[1]] {
			start, end := max(x.from, y.from), min(x.to, y.to)
			if x.channel != y.channel || start-sagaEpsilon > end || reports[fmt.Sprint([]string{min(x.name, y.name), max(x.name, y.name)})] != nil {
				continue
			}
			for c, until := range s.reigns {
				inForce := start < until && (end > c.from || start >= c.from && !s.changesWithin(pair, end, start))
				if inForce && !c.wide && c.breaks(pair, []int64{x.channel, y.channel}) {
					s.fail("a violation is lost: %s %s at %s", x.name, y.name, sagaTime(start))
				}
			}
		}
	}
}

// auditWitnesses requires a report of the intervals in force, wherever they break an `all` rule over listed names.
func (s *saga) auditWitnesses(reports map[string][]*verdict.Verdict) {
	for c, until := range s.reigns {
		if !c.wide || c.initials != "" || s.expires || !s.closed {
			continue
		}
		for _, process := range c.listed {
			for _, opening := range s.stays[process] {
				names, over := s.satisfyingAt(c, opening.from)
				if slices.Sort(names); over && c.from <= opening.from && opening.from < until && len(names) == len(c.listed) && reports[fmt.Sprint(names)] == nil {
					s.fail("a witness is lost: %s at %s", names, sagaTime(opening.from))
				}
			}
		}
	}
}

// satisfyingAt names the listed members' intervals that satisfy a rule at a time, and reports whether any
// closes before the story's end. If none does, the next events may be what publishes them.
func (s *saga) satisfyingAt(c *charter, at int64) (names []string, over bool) {
	for _, member := range c.listed {
		for _, x := range s.stays[member] {
			if x.from <= at && at < x.to && x.channel != c.free {
				names, over = append(names, x.name), over || x.to < t0+s.end()
			}
		}
	}
	return names, over
}

// auditCover requires verdicts on all the time in which two members both ran. Only a member that was given up on,
// or has just restarted, may bring time that its pair's verdicts have passed.
func (s *saga) auditCover(pair []string, timeline []*verdict.Verdict) {
	var covered []event.Range
	for _, v := range timeline {
		span := event.Range{Lo: v.From, Hi: v.To}
		if v.Status == verdict.Violated {
			_, _, end := s.cited(v)
			span = event.Range{Lo: v.From - sagaReach, Hi: max(end, v.From+1)}
		} else if v.Reason == verdict.Gap && (s.givenUp[pair[0]] || s.givenUp[pair[1]]) {
			span.Lo = math.MinInt64
		}
		covered = append(covered, span)
	}
	slices.SortFunc(covered, func(a, b event.Range) int { return cmp.Compare(a.Lo, b.Lo) })
	for c, until := range s.reigns {
		for _, x := range s.runs[pair[0]] {
			for _, y := range s.runs[pair[1]] {
				at, end := max(x.Lo, y.Lo, c.from), min(x.Hi, y.Hi, until, t0+s.span)
				for _, span := range covered {
					if span.Lo <= at+1 {
						at = max(at, span.Hi)
					}
				}
				if at+1 < end && c.names(pair[0]) && c.names(pair[1]) {
					s.fail("time has no verdict: %v at %s", pair, sagaTime(at))
				}
			}
		}
	}
}
