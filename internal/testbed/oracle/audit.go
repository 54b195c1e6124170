package oracle

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// Finding is one thing that is wrong with the verdicts.
type Finding struct{ Kind, Predicate, Detail string }

func (f Finding) String() string { return f.Kind + ": " + f.Predicate + ": " + f.Detail }

// audit checks the verdicts of one predicate.
type audit struct {
	*Execution
	predicate
	verdicts []verdict.Verdict
	findings []Finding
	// late says that relay waits may have run out.
	late bool
	// skewed says that the predicate's clocks cannot be taken to be within epsilon.
	skewed bool
	// slack is how far a label may lie from the reading that it stands for.
	slack int64
}

// Audit lists what is wrong with the verdicts published for the whole
// execution. With late set, relays may have been saved after the wait for them.
func (x *Execution) Audit(verdicts []verdict.Verdict, late bool) []Finding {
	byPredicate := map[string][]verdict.Verdict{}
	for _, v := range verdicts {
		key := predicateKey(v.Rule, v.Processes)
		byPredicate[key] = append(byPredicate[key], v)
	}
	var findings []Finding
	for _, p := range x.predicates {
		a := audit{Execution: x, predicate: p, verdicts: byPredicate[p.key()], late: late}
		a.skewed = x.Coarse || x.BadClock && slices.Contains(p.processes, name(0))
		if x.Bounds != NoBounds || x.Unsteady {
			a.slack = Epsilon
		}
		a.run()
		findings = append(findings, a.findings...)
		delete(byPredicate, p.key())
	}
	for key := range byPredicate {
		findings = append(findings, Finding{"no such predicate", key, ""})
	}
	return findings
}

func (a *audit) failf(kind, format string, args ...any) {
	a.findings = append(a.findings, Finding{kind, a.key(), fmt.Sprintf(format, args...)})
}

func (a *audit) run() {
	a.checkOrder()
	candidates := a.candidates(a.predicate)
	reported := a.checkReports(candidates)
	a.checkClearSpans(candidates)
	if a.skewed {
		a.checkBadWindow()
		return
	}
	for _, c := range candidates {
		if c.violation == yes && !a.wide() && !reported[c.key()] {
			a.failf("missed", "%s", c.key())
		}
	}
	a.checkReasons()
	a.checkCoverage(candidates)
}

func (a *audit) checkOrder() {
	latest := map[string]int64{}
	for _, v := range a.verdicts {
		if v.From < latest[v.Rule] {
			a.failf("order", "%s follows from=%s", Describe(v), show(latest[v.Rule]))
		}
		latest[v.Rule] = v.From
		if v.Status != verdict.Violated && v.To < v.From || v.Folded || int64(v.Epsilon) != Epsilon {
			a.failf("malformed", "%s", Describe(v))
		}
	}
}

// Cited names the intervals that a verdict cites, in a fixed order.
func Cited(v verdict.Verdict) string {
	var names []string
	for _, cited := range v.Intervals {
		names = append(names, label(cited.Stream, cited.Seq))
	}
	return violationKey(names)
}

// Describe writes a verdict on one line, with times in ms from the origin.
func Describe(v verdict.Verdict) string {
	head := fmt.Sprintf("%s %s %v from=%s", v.Rule, strings.Join(v.Processes, ","), v.Status, show(v.From))
	if v.Status == verdict.Violated {
		return fmt.Sprintf("%s proven=%t measured=%t [%s]", head, v.Proven, v.Measured, Cited(v))
	}
	return strings.TrimSpace(fmt.Sprintf("%s to=%s %v %s", head, show(v.To), v.Reason, Cited(v)))
}

func (a *audit) checkReports(candidates []*candidate) map[string]bool {
	byKey, reported := map[string]*candidate{}, map[string]bool{}
	for _, c := range candidates {
		byKey[c.key()] = c
	}
	// A violation that outlasts a skew window is reported anew at the window's end.
	sinceSkew := map[string]bool{}
	for _, v := range a.verdicts {
		if v.Reason == verdict.Skew {
			clear(sinceSkew)
		}
		if v.Status != verdict.Violated {
			continue
		}
		key := Cited(v)
		if sinceSkew[key] {
			a.failf("repeated", "%s", Describe(v))
		}
		reported[key], sinceSkew[key] = true, true
		switch c := byKey[key]; {
		case a.skewed:
			a.checkSafe(v)
		case c == nil || c.violation == no:
			a.failf("not a violation", "%s", Describe(v))
		default:
			a.checkCertainty(v, c)
			a.checkCitation(v, c)
		}
	}
	return reported
}

func (a *audit) checkCertainty(v verdict.Verdict, c *candidate) {
	switch {
	case v.Proven && !c.happened():
		a.failf("proven but did not happen", "%s", Describe(v))
	case v.Proven && c.proven == no:
		a.failf("proven without evidence", "%s", Describe(v))
	case !v.Proven && c.proven == yes && !a.late:
		a.failf("proof missed", "%s", Describe(v))
	}
}

func (a *audit) checkCitation(v verdict.Verdict, c *candidate) {
	for i, cited := range v.Intervals {
		own := c.intervals[slices.Index(a.processes, cited.Process)]
		if cited.Process != v.Processes[i] || cited.Start != own.start() || !cited.Open && cited.End != own.end() || !cited.State.Equal(own.open().State) {
			a.failf("misquoted", "%s gives %s as %s to %s", Describe(v), cited.Process, show(cited.Start), show(cited.End))
		}
	}
	// A violation past an incarnation's end may be published before the next is saved.
	raised := a.Ends && a.Sealed && v.From <= c.latestStart+Epsilon && slices.ContainsFunc(a.verdicts, func(o verdict.Verdict) bool {
		return o.From == v.From && Cited(o) != Cited(v)
	})
	if v.From < c.latestStart-a.slack || v.From > c.latestStart+a.slack && !raised {
		a.failf("wrong from", "%s, but the latest start is %s", Describe(v), show(c.latestStart))
	}
}

// checkSafe is all that is asked of a violation when a clock may be bad:
// intervals may then be clipped, so their readings say little.
func (a *audit) checkSafe(v verdict.Verdict) {
	var intervals []interval
	var channels []int
	for _, cited := range v.Intervals {
		own := a.intervals(cited.Process)
		i := slices.IndexFunc(own, func(o interval) bool { return o.open().Stream == cited.Stream && o.open().Seq == cited.Seq })
		if i < 0 || !a.allows(own[i].open().channel) {
			a.failf("not a violation", "%s", Describe(v))
			return
		}
		intervals, channels = append(intervals, own[i]), append(channels, own[i].open().channel)
	}
	ordered := slices.ContainsFunc(intervals, func(x interval) bool {
		return slices.ContainsFunc(intervals, func(y interval) bool { return x.open() != y.open() && y.open().whole.includes(x.close()) })
	})
	if ordered || !a.holds(channels) {
		a.failf("not a violation", "%s", Describe(v))
	}
	// A client without bounds has only the declaration, which is then false.
	if v.Proven && !a.judge(intervals).happened() && (v.Measured || a.honest()) {
		a.failf("proven but did not happen", "%s", Describe(v))
	}
}

// honest reports whether every clock is good or has bounds that say otherwise.
func (a *audit) honest() bool { return !a.BadClock || a.Bounds == Offsets || a.Bounds == Measured }

func (a *audit) badEvents() []*Event {
	return slices.DeleteFunc(a.saved(name(0)), func(e *Event) bool { return max(e.Time-e.True, e.True-e.Time) < Epsilon })
}

// noticeable reports whether the saved events show when the clock is bad. They do not if
// an incarnation's only measurement of its bad clock is one that was held up, with no step.
func (a *audit) noticeable() bool {
	events, bad := a.saved(name(0)), a.badEvents()
	for i, e := range bad {
		first := i == 0 || bad[i-1].Stream != e.Stream
		if first && e.heldUp && e.Step == 0 && !slices.ContainsFunc(events, func(o *Event) bool {
			return o.Stream == e.Stream && o.Seq > e.Seq && o.Measured != e.Measured
		}) {
			return false
		}
	}
	return a.honest()
}

// during returns a verdict of the status that reaches into [from, to], if any.
func (a *audit) during(status verdict.Status, from, to int64) (verdict.Verdict, bool) {
	i := slices.IndexFunc(a.verdicts, func(v verdict.Verdict) bool {
		return v.Status == status && from <= to && v.From <= to && (v.To > from || v.From >= from && status == verdict.Violated)
	})
	if i < 0 {
		return verdict.Verdict{}, false
	}
	return a.verdicts[i], true
}

func (a *audit) checkClearSpans(candidates []*candidate) {
	notClear := func(kind, what string, from, to int64) {
		if v, ok := a.during(verdict.Clear, from, to); ok {
			a.failf(kind, "%s reaches into %s (%s to %s)", Describe(v), what, show(from), show(to))
		}
	}
	for _, v := range a.verdicts {
		if v.Status == verdict.Violated {
			notClear("violation in a clear span", Describe(v), v.From, v.From)
		}
	}
	if a.skewed && !a.noticeable() {
		return
	}
	for _, c := range candidates {
		switch {
		case a.skewed && c.happened():
			notClear("violation in a clear span", c.key(), c.trueFrom+Epsilon, c.trueTo-Epsilon)
		case !a.skewed && (c.violation == yes || c.relayed && c.happened()):
			notClear("violation in a clear span", c.key(), c.latestStart+a.slack, max(c.latestStart, c.earliestEnd-1)-a.slack)
		}
	}
	for _, process := range a.processes {
		for _, r := range a.unknown(process) {
			if !a.wide() {
				notClear("unknown state is clear", process, r.Lo+Epsilon, r.Hi-Epsilon)
			}
		}
	}
}

// checkBadWindow requires that nothing is decided while the bad clock is bad.
func (a *audit) checkBadWindow() {
	bad := a.badEvents()
	if len(bad) == 0 || !a.noticeable() {
		return
	}
	from, to := bad[0].True+Epsilon, bad[len(bad)-1].True-Epsilon
	if events := a.saved(name(0)); a.Frozen {
		// Its first readings after the pause point to the pause's beginning.
		from = events[max(slices.Index(events, bad[0])-1, 0)].True + Epsilon
	}
	for _, status := range []verdict.Status{verdict.Clear, verdict.Violated} {
		if v, ok := a.during(status, from, to); ok {
			a.failf("decided under skew", "%s, but the clock is bad from %s to %s", Describe(v), show(from), show(to))
		}
	}
	first, last := a.Events[0].True-Epsilon, a.Events[len(a.Events)-1].True+Epsilon
	for _, v := range a.verdicts {
		if v.From < first || max(v.From, v.To) > last {
			a.failf("label dragged away", "%s", Describe(v))
		}
	}
}

// checkReasons requires a cause for every uncertain span.
func (a *audit) checkReasons() {
	for _, v := range a.verdicts {
		near := func(r event.Range) bool { return r.Lo-2*Epsilon <= v.From && v.To <= r.Hi+2*Epsilon }
		justified := v.Status != verdict.Uncertain
		switch v.Reason {
		case verdict.Gap:
			var stretches []event.Range
			for _, process := range a.processes {
				stretches = append(stretches, a.unknown(process)...)
				if events := a.saved(process); a.Sealed {
					end := events[len(events)-1].True
					stretches = append(stretches, event.Range{Lo: end, Hi: end})
				}
			}
			justified = slices.ContainsFunc(union(stretches, 2*Epsilon), near)
		case verdict.Error:
			justified = a.Errors
		case verdict.Relay:
			justified = a.late || slices.ContainsFunc(a.Events, func(e *Event) bool { return e.Saved && len(e.unsaved) > 0 })
		}
		if !justified {
			a.failf("needless uncertainty", "%s", Describe(v))
		}
	}
}

// checkCoverage requires that verdicts account for all the time in which every
// process was running, and that nothing after it is clear.
func (a *audit) checkCoverage(candidates []*candidate) {
	begin, end := int64(0), int64(math.MaxInt64)
	for _, process := range a.processes {
		events := a.saved(process)
		begin, end = max(begin, events[0].Time), min(end, events[len(events)-1].Time)
	}
	var covered []event.Range
	cited := map[string]bool{}
	for _, v := range a.verdicts {
		if v.Status == verdict.Violated {
			if cited[Cited(v)] = true; a.Ends && a.Sealed {
				// Its from may have been raised past its intervals.
				covered = append(covered, event.Range{Lo: v.From, Hi: v.From + 1})
			}
		} else {
			covered = append(covered, event.Range{Lo: v.From, Hi: v.To})
		}
		if v.Status == verdict.Clear && (v.To > end+a.slack || v.From < begin-a.slack) {
			a.failf("silence is clear", "%s, but all run only from %s to %s", Describe(v), show(begin), show(end))
		}
	}
	for _, c := range candidates {
		if cited[c.key()] {
			covered = append(covered, event.Range{Lo: c.latestStart - a.slack, Hi: max(c.latestStart+1, c.earliestEnd) + a.slack})
		}
	}
	reached := begin + a.slack
	for _, r := range union(covered, 0) {
		if r.Lo <= reached {
			reached = max(reached, r.Hi)
		}
	}
	if reached < end-a.slack {
		a.failf("hole", "nothing covers %s; all run from %s to %s", show(reached), show(begin), show(end))
	}
}

// union sorts ranges and joins those that lie at most apart from each other.
func union(ranges []event.Range, apart int64) []event.Range {
	slices.SortFunc(ranges, func(a, b event.Range) int { return cmp.Compare(a.Lo, b.Lo) })
	var joined []event.Range
	for _, r := range ranges {
		if n := len(joined) - 1; n >= 0 && r.Lo <= joined[n].Hi+apart {
			joined[n].Hi = max(joined[n].Hi, r.Hi)
		} else {
			joined = append(joined, r)
		}
	}
	return joined
}
