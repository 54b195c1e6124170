package oracle

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// Lasting gives every rule a `for`.
type Lasting struct {
	For int64
	// Count, if set, is the only rule.
	Count *Count
	// Plain, if set, returns the verdicts that the same rules give without a `for`.
	Plain func() []verdict.Verdict
}

// Rewrite adds it to a rules file. A nil Lasting adds nothing.
func (l *Lasting) Rewrite(rules []byte) []byte {
	if l == nil {
		return rules
	}
	return bytes.ReplaceAll(rules, []byte("over:"), fmt.Appendf(nil, "for: %v, over:", time.Duration(l.For)))
}

// lastingAudit checks one predicate's verdicts.
type lastingAudit struct {
	*audit
	*Lasting
	// stretches are the true times for which the condition held unbroken.
	stretches []event.Range
	// following has the interval that each event opens.
	following map[*Event]interval
}

func (l *Lasting) predicatesOf(x *Execution) []predicate {
	if l.Count != nil {
		return []predicate{l.Count.over(l.Count.Group)}
	}
	return x.predicates
}

func (l *Lasting) concerns(p predicate, v *verdict.Verdict) bool {
	return l.Count != nil || predicateKey(v.Rule, v.Processes) == p.key()
}

func (l *Lasting) auditOf(a *audit) *lastingAudit {
	var held []event.Range
	for _, piece := range l.pieces(a) {
		held = append(held, piece.Range)
	}
	following := map[*Event]interval{}
	for _, process := range a.processes {
		for _, v := range a.intervals(process) {
			following[v.open()] = v
		}
	}
	return &lastingAudit{a, l, union(held, 0), following}
}

// piece is a true time in which the condition held, and no state changed.
type piece struct {
	event.Range
	// channels has one for each process, or noState if that adds nothing.
	channels []int
}

func (l *Lasting) pieces(a *audit) (pieces []piece) {
	var times []int64
	var columns [][]interval
	for _, process := range a.processes {
		columns = append(columns, a.intervals(process))
		for _, v := range columns[len(columns)-1] {
			times = append(times, v.open().True, v.close().True)
		}
	}
	slices.Sort(times)
	times = slices.Compact(times)
	for i := 1; i < len(times); i++ {
		channels := make([]int, len(columns))
		for p, column := range columns {
			at, _ := slices.BinarySearchFunc(column, times[i], func(v interval, t int64) int { return cmp.Compare(v.close().True, t) })
			if at < len(column) && column[at].open().True < times[i] && a.allows(column[at].open().channel) {
				channels[p] = column[at].open().channel
			}
		}
		known := slices.DeleteFunc(slices.Clone(channels), func(channel int) bool { return channel == noState })
		if (len(known) == len(channels) || l.Count != nil) && a.holds(known) {
			pieces = append(pieces, piece{event.Range{Lo: times[i-1], Hi: times[i]}, channels})
		}
	}
	return pieces
}

// Audit is Execution.Audit for rules that were rewritten.
func (l *Lasting) Audit(x *Execution, verdicts []verdict.Verdict, late bool) []Finding {
	return x.auditEras(verdicts, func(x *Execution, verdicts []verdict.Verdict, since, until int64) (findings []Finding) {
		for _, p := range l.predicatesOf(x) {
			own := slices.DeleteFunc(slices.Clone(verdicts), func(v verdict.Verdict) bool {
				// The era before may end with an empty span.
				return !l.concerns(p, &v) || v.From == since && v.To == since
			})
			a := l.auditOf(new(x.newAudit(p, own, late, since, until)))
			a.run()
			findings = append(findings, a.findings...)
		}
		return findings
	})
}

func (a *lastingAudit) run() {
	a.checkOrderOfEach()
	if a.Fault == Boasts {
		return
	}
	// A client without bounds has only the declaration, which may be false.
	a.checkStretches(func(v *verdict.Verdict, _ event.Range) bool { return !a.skewed || v.Measured || a.honest() })
	if !a.skewed || a.noticeable() {
		a.checkLongOnes()
	}
	if a.skewed {
		return
	}
	if !a.bystander() {
		// Offsets and epsilon prove nothing of a clock that a fast one has dragged.
		a.checkProofs()
	}
	if a.Count == nil {
		a.checkLengths()
	}
}

// cited returns the intervals of a violation, of which one is nil if it was never saved.
func (a *audit) cited(v *verdict.Verdict) []interval {
	intervals := make([]interval, len(v.Intervals))
	for i, cited := range v.Intervals {
		for _, own := range a.intervals(cited.Process) {
			if own.open().Stream == cited.Stream && own.open().Seq == cited.Seq {
				intervals[i] = own
			}
		}
	}
	return intervals
}

// lengthOf returns for how long verdict i stands. It stands for good if no other follows it.
func (a *audit) lengthOf(i int) int64 {
	v := &a.verdicts[i]
	for _, next := range a.verdicts[i+1:] {
		if next.Rule == v.Rule && next.Status != verdict.Violated && slices.Equal(next.Processes, v.Processes) {
			return next.From - v.From
		}
	}
	return math.MaxInt64 / 2
}

// checkStretches requires of each violation that it cites a witness, and that it is its stretch's only one.
// If it is proven and its clocks can be believed, a stretch must have lasted.
func (a *lastingAudit) checkStretches(believed func(v *verdict.Verdict, during event.Range) bool) {
	reported := map[int]bool{}
	for i, v := range a.verdicts {
		if v.Status == verdict.Uncertain || v.Ended {
			clear(reported)
		}
		if v.Status != verdict.Violated {
			continue
		}
		if !a.consistent(a.cited(&v)) {
			a.failf("not a violation", "%s", Describe(v))
			continue
		}
		c := a.judge(a.cited(&v))
		// Its intervals may have begun before a doubt, or before its rule.
		during := event.Range{Lo: min(c.trueFrom, c.trueTo), Hi: max(c.trueFrom, min(c.trueTo, c.trueFrom+abs(v.From-c.latestStart))) + a.lengthOf(i) + 2*a.epsilon}
		lasted := slices.ContainsFunc(a.stretches, func(s event.Range) bool { return s.Width() >= a.For && s.Hi >= during.Lo && s.Lo <= during.Hi })
		if v.Proven && !lasted && (a.For > 0 || !a.heldForAnInstant(during)) && believed(&v, during) {
			a.failf("proven but did not last", "%s", Describe(v))
		}
		s := slices.IndexFunc(a.stretches, func(s event.Range) bool { return s.Lo <= c.trueFrom && c.trueFrom < c.trueTo && c.trueTo <= s.Hi })
		if s < 0 || strings.Contains(v.Rule, "/") || len(v.Processes) < len(a.processes) {
			continue
		}
		if a.followsInstantDoubt(&v) || a.Count != nil && a.late && v.From > a.spansEnd() {
			clear(reported)
		}
		// A proof that comes just after a group's stretch has ended is news.
		if proven, again := reported[s]; again && !a.skewed && (proven || !v.Proven || a.For > 0 || !a.wide()) {
			a.failf("repeated", "%s", Describe(v))
		}
		reported[s] = v.Proven
	}
}

// spansEnd returns the first final reading of any member. No span shows the doubt about a late member after that.
func (a *lastingAudit) spansEnd() int64 {
	end := int64(math.MaxInt64)
	for _, process := range a.processes {
		events := a.saved(process)
		end = min(end, events[len(events)-1].Time)
	}
	return end
}

// followsInstantDoubt reports whether a count's witness comes after a state that took no time on its clock, while
// members may be late. If only those kept up the count then, that doubt is too short for a span.
func (a *lastingAudit) followsInstantDoubt(v *verdict.Verdict) bool {
	return a.Count != nil && a.late && slices.ContainsFunc(a.cited(v), func(cited interval) bool {
		return slices.ContainsFunc(a.intervals(cited.open().Process), func(before interval) bool {
			return len(before) > 1 && before.close() == cited.open() && before.open().Time >= cited.open().Time
		})
	})
}

// heldForAnInstant allows for an interval of one event, which makes no stretch.
func (a *lastingAudit) heldForAnInstant(during event.Range) bool {
	return slices.ContainsFunc(a.processes, func(process string) bool {
		return slices.ContainsFunc(a.intervals(process), func(v interval) bool { return len(v) == 1 && during.Lo <= v.open().True && v.open().True <= during.Hi })
	})
}

// checkLongOnes requires that no stretch which lasted is clear.
func (a *lastingAudit) checkLongOnes() {
	for _, s := range a.stretches {
		if s.Width() < a.For {
			continue
		}
		for _, v := range a.verdicts {
			// A doubt or a change of members ends a stretch, and labels do not say how near to it one ends or the next begins.
			_, besideDoubt := a.during(verdict.Uncertain, v.From-1, v.To)
			beforeJoining := v.Ended && len(v.Processes) < len(a.processes)
			if v.Status != verdict.Clear || v.From == v.To || (besideDoubt || beforeJoining) && v.To-v.From < a.epsilon && a.clearWithoutFor(&v) {
				continue
			}
			if a.late && (len(v.Processes) < len(a.processes) || a.reportedOnReturn(&v, s)) {
				// A pattern cannot know of a member that is yet to report.
				continue
			}
			inside := max(v.From, s.Lo+a.epsilon) < min(v.To, s.Hi-a.epsilon)
			around := !a.skewed && v.From < s.Lo-a.epsilon && s.Hi+a.epsilon < v.To
			if inside || around {
				a.failf("violation in a clear span", "%s, though it held from %s to %s", Describe(v), show(s.Lo), show(s.Hi))
			}
		}
	}
}

// reportedOnReturn reports whether a span names a member that had left before a stretch reached the span, and whose
// return brought the stretch's verdict. A count over a pattern names such a member for four epsilons more.
func (a *lastingAudit) reportedOnReturn(v *verdict.Verdict, s event.Range) bool {
	if a.Count == nil || !a.Count.Pattern || a.Count.Sized {
		return false
	}
	from := max(v.From, s.Lo) + a.epsilon
	returned := func(cited verdict.Interval) bool {
		return slices.Contains(v.Processes, cited.Process) && slices.ContainsFunc(a.Events, func(e *Event) bool {
			return e.Last && e.Process == cited.Process && e.Incarnation < cited.Incarnation && e.True <= from && v.To <= e.True+5*a.epsilon
		})
	}
	return slices.ContainsFunc(a.verdicts, func(o verdict.Verdict) bool {
		return o.Status == verdict.Violated && o.Rule != v.Rule && s.Lo-a.epsilon <= o.From && o.From <= from && slices.ContainsFunc(o.Intervals, returned)
	})
}

// clearWithoutFor reports whether a span is clear under the plain rule too, as far as that is known.
func (a *lastingAudit) clearWithoutFor(v *verdict.Verdict) bool {
	if a.Plain == nil {
		return true
	}
	reached := v.From
	for _, p := range a.Plain() {
		if p.Status == verdict.Clear && p.Rule == v.Rule && slices.Equal(p.Processes, v.Processes) && p.From <= reached+1 {
			reached = max(reached, p.To)
		}
	}
	return reached+1 >= v.To
}

// checkProofs requires one where the same channels satisfied the rule for well over its time.
func (a *lastingAudit) checkProofs() {
	if (a.Bounds == NoBounds || a.Bounds == Mixed) && a.mayBeLive() {
		// Live clocks that share no bounds are proven only by messages.
		return
	}
	var steady piece
	for _, p := range a.pieces(a.audit) {
		if p.Lo != steady.Hi || !slices.Equal(p.channels, steady.channels) && (!a.wide() || a.Count != nil) {
			steady = p
		}
		steady.Hi = p.Hi
		if steady.Width() < a.For+3*a.epsilon || a.late || steady.Lo-a.epsilon < a.since || steady.Hi+a.epsilon > a.until || a.Outage || a.Slow || a.Count != nil && a.Count.Pattern {
			continue
		}
		proven := false
		for i, v := range a.verdicts {
			proven = proven || v.Proven && v.From <= steady.Lo+a.epsilon && steady.Lo <= v.From+a.lengthOf(i)
		}
		if !proven {
			a.failf("proof missed", "it held from %s to %s", show(steady.Lo), show(steady.Hi))
		}
	}
}

// checkLengths requires that witnesses which follow each other lead far enough from each violation.
func (a *lastingAudit) checkLengths() {
	blur := 2 * a.epsilon
	if (a.Bounds == Offsets || a.Bounds == Measured) && !a.NoRefute && !a.Slow && !a.Outage && !a.bystander() {
		blur = 2 * ms
	} else if a.Slow {
		blur += a.widening()
	}
	witnesses := slices.DeleteFunc(a.candidates(a.predicate), func(c *candidate) bool { return c.violation == no && !c.relayed })
	for _, v := range a.verdicts {
		if v.Status != verdict.Violated || !a.consistent(a.cited(&v)) {
			continue
		}
		blur := blur
		from, to, rest := int64(math.MaxInt64), int64(0), slices.Clone(witnesses)
		for reached := []*candidate{a.judge(a.cited(&v))}; len(reached) > 0 && to-from+blur < a.For; reached = reached[1:] {
			if !v.Proven && a.hasVoidOffsets(reached[0]) {
				blur = max(blur, 2*a.epsilon)
			}
			from, to = min(from, reached[0].trueFrom), max(to, reached[0].trueTo)
			rest = slices.DeleteFunc(rest, func(c *candidate) bool {
				if !a.adjoin(c, reached[0]) {
					return false
				}
				reached = append(reached, c)
				return true
			})
		}
		if to-from+blur < a.For {
			a.failf("too short", "%s, which reaches only from %s to %s", Describe(v), show(from), show(to))
		}
	}
}

// hasVoidOffsets reports whether a message contradicts those at a witness's ends, so that only epsilon dates it.
func (a *lastingAudit) hasVoidOffsets(c *candidate) bool {
	var ends []*Event
	for _, v := range c.intervals {
		ends = append(ends, v.open(), v.close())
	}
	return a.Bounds == Offsets && slices.ContainsFunc(ends, func(e *Event) bool {
		return slices.ContainsFunc(ends, func(o *Event) bool { return !a.offsetsStand(e, o) })
	})
}

// adjoin reports whether each interval of one witness is the other's, or follows it through states that are alike to the rule.
func (a *lastingAudit) adjoin(c, o *candidate) bool {
	for i, v := range c.intervals {
		first, last := v, o.intervals[i]
		if last.open().True < first.open().True {
			first, last = last, first
		}
		for between := a.following[first.close()]; first.open() != last.open(); between = a.following[between.close()] {
			if between == nil {
				return false
			}
			if between.open() == last.open() {
				break
			}
			channel := between.open().channel
			if channel != first.open().channel && channel != last.open().channel && (!a.wide() || !a.allows(channel)) || between.open() == between.close() {
				return false
			}
		}
	}
	return true
}

// AuditDay is Day.Audit for rules that were rewritten.
func (l *Lasting) AuditDay(d *Day, published []Published, since int64) (findings []Finding) {
	for _, p := range l.predicatesOf(d.Execution) {
		day := dayAudit{audit: audit{Execution: d.Execution, predicate: p, since: since, until: math.MaxInt64, skewed: !d.fair() || d.amended()}, day: d}
		for _, v := range published {
			if l.concerns(p, &v.Verdict) {
				day.published, day.verdicts = append(day.published, v), append(day.verdicts, v.Verdict)
			}
		}
		day.survey()
		day.checkOrderOfEach()
		if n := len(day.verdicts); n == 0 || day.verdicts[n-1].Status != verdict.Violated {
			day.checkProgress(published)
		}
		if l.Count == nil {
			day.checkExposures()
		}
		a := l.auditOf(&day.audit)
		a.checkStretches(func(_ *verdict.Verdict, during event.Range) bool {
			return d.measuredThroughout() || day.agreed(during.Lo, during.Hi+near)
		})
		for _, s := range a.stretches {
			if s.Width() >= l.For && s.Lo >= since && day.agreed(s.Lo-near, s.Hi+near) {
				day.checkReported(s, l)
			}
		}
		findings = append(findings, day.findings...)
	}
	return findings
}

func (d *Day) measuredThroughout() bool {
	return !slices.ContainsFunc(d.Events, func(e *Event) bool {
		_, measured := e.proper()
		return !measured || e.HasOffset
	})
}

// checkReported requires that a stretch which lasted is not clear, and on good clocks that its verdict comes in time.
func (a *dayAudit) checkReported(s event.Range, l *Lasting) {
	if a.isClear(s.Mid()) {
		a.failf("violation in a clear span", "it held from %s to %s", show(s.Lo), show(s.Hi))
	}
	due := s.Lo + l.For + patience
	if l.Count != nil && a.standsAt(s.Lo, due) {
		// A count's stretch goes on through time in which other members may have kept it up.
		return
	}
	if due < origin+dusk && a.day.fair() && !slices.ContainsFunc(a.published, func(v Published) bool { return v.At <= due && max(v.From, v.To) >= s.Lo-a.blur(s.Lo) }) {
		a.failf("late", "it held from %s to %s", show(s.Lo), show(s.Hi))
	}
}

// standsAt reports whether the last timely verdict before a true time is a violation that came when due.
func (a *dayAudit) standsAt(t, due int64) bool {
	for _, v := range slices.Backward(a.published) {
		if !v.Late() && v.From < t {
			return v.Status == verdict.Violated && v.At <= due
		}
	}
	return false
}
