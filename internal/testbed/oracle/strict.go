package oracle

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/skewmon/skewmon/internal/model/verdict"
)

// Strict holds the predicates of good clocks to true time, whatever name a verdict has and however late the events came.
// It is for an execution of one era.
func (x *Execution) Strict(verdicts []verdict.Verdict, count *Count, lasting *Lasting) (findings []Finding) {
	judged := *x
	judged.epsilon = x.Eras[0].Epsilon
	predicates := x.predicates
	if count != nil {
		predicates = []predicate{count.over(count.Group)}
	}
	for _, p := range predicates {
		own := slices.DeleteFunc(slices.Clone(verdicts), func(v verdict.Verdict) bool { return count == nil && predicateKey(v.Rule, v.Processes) != p.key() })
		a := judged.newAudit(p, own, true, math.MinInt64, math.MaxInt64)
		if a.skewed || x.Fault == Boasts {
			continue
		}
		a.strictRepeats()
		switch {
		case lasting != nil:
			lasting.auditOf(&a).strictStretches()
		case count != nil:
			a.strictMisses(count.witnesses(&judged))
		default:
			a.strictMisses(a.candidates(p))
		}
		findings = append(findings, a.findings...)
	}
	return findings
}

func (a *audit) form() string {
	if a.wide() {
		return "group"
	}
	return "pair"
}

// strictRepeats allows only what promises.md and verdicts.md do: a report after a skew window, a later proof,
// another set of members, and a group's possible witness after a proof within it.
func (a *audit) strictRepeats() {
	first := map[string]int{}
	for i, v := range a.verdicts {
		if v.Status != verdict.Violated || v.Extends() {
			continue
		}
		key := predicateKey(v.Rule, v.Processes) + Cited(v)
		k, again := first[key]
		if first[key] = i; !again {
			continue
		}
		before := a.verdicts[k]
		from, to := min(before.From, v.From), max(before.From, v.From)
		between := func(is func(o verdict.Verdict) bool) bool {
			return slices.ContainsFunc(a.verdicts, func(o verdict.Verdict) bool { return o.From <= to && max(o.From, o.To) >= from && is(o) })
		}
		kind := "with nothing between"
		switch {
		case v.Proven && !before.Proven:
			continue
		case between(func(o verdict.Verdict) bool { return o.Reason == verdict.Skew && !o.Crosses() && o.To > o.From+1 }):
			continue
		case between(func(o verdict.Verdict) bool { return o.Ended }):
			continue
		case a.wide() && !v.Proven && between(func(o verdict.Verdict) bool { return o.Proven }):
			continue
		case strings.Contains(v.Rule, "handover"):
			kind = "at a handover"
		case v.Late():
			kind = "under a late name"
		case before.Late():
			kind = "after a late name"
		case between(func(o verdict.Verdict) bool { return o.Reason == verdict.Gap }):
			kind = "after a gap"
		case between(func(o verdict.Verdict) bool { return o.Status == verdict.Uncertain }):
			kind = "after another doubt"
		case between(func(o verdict.Verdict) bool { return o.Status == verdict.Violated && Cited(o) != Cited(v) }):
			kind = "after another witness"
		}
		a.failf(fmt.Sprintf("%s repeated %s", a.form(), kind), "%s repeats %s", Describe(v), Describe(before))
	}
}

// runs returns the true times between which every member has saved events.
func (a *audit) runs() (begin, end int64) {
	end = math.MaxInt64
	for _, process := range a.processes {
		events := a.saved(process)
		if len(events) == 0 {
			return 0, 0
		}
		begin, end = max(begin, events[0].True), min(end, events[len(events)-1].True)
	}
	return begin, end
}

// saidOf names what was published of a true time.
func (a *audit) saidOf(from, to int64) string {
	said := "clear or unsaid"
	for _, v := range a.verdicts {
		if v.Status == verdict.Uncertain && v.From <= to+a.epsilon && from-a.epsilon <= v.To {
			if said = v.Reason.String(); v.Reason == verdict.Relay {
				break
			}
		}
	}
	return said
}

// strictMisses requires a verdict for whatever happened: a pair's own, or a witness of the group within an epsilon of it.
func (a *audit) strictMisses(candidates []*candidate) {
	var witnesses []*candidate
	reported := map[string]bool{}
	for _, v := range a.verdicts {
		if v.Status == verdict.Violated {
			if intervals := a.cited(&v); !slices.ContainsFunc(intervals, func(x interval) bool { return x == nil }) {
				witnesses, reported[Cited(v)] = append(witnesses, a.judge(intervals)), true
			}
		}
	}
	begin, end := a.runs()
	for _, c := range candidates {
		if c.trueFrom >= c.trueTo || c.violation != yes || reported[c.key()] {
			continue
		}
		near := func(w *candidate) bool {
			return min(w.trueFrom, w.trueTo)-a.epsilon <= c.trueTo && c.trueFrom <= max(w.trueFrom, w.trueTo)+a.epsilon
		}
		if a.wide() && (c.trueFrom < begin || c.trueTo > end || slices.ContainsFunc(witnesses, near)) {
			continue
		}
		a.failf(fmt.Sprintf("%s missed, %s", a.form(), a.saidOf(c.trueFrom, c.trueTo)), "%s held from %s to %s", c.key(), show(c.trueFrom), show(c.trueTo))
	}
}

// strictStretches requires a violation, and not only a doubt, for each stretch that lasted an epsilon longer than it must.
func (a *lastingAudit) strictStretches() {
	begin, end := a.runs()
	for _, s := range a.stretches {
		if s.Width() < a.For+a.epsilon || s.Lo < begin || s.Hi > end {
			continue
		}
		reported := false
		for i, v := range a.verdicts {
			until := v.From + a.lengthOf(i)
			if v.Late() {
				until = max(v.From, v.Until)
			}
			from := v.From
			if v.Since != 0 {
				from = v.Since
			}
			reported = reported || v.Status == verdict.Violated && from-a.epsilon <= s.Hi && s.Lo <= until+a.epsilon
		}
		if !reported {
			a.failf(fmt.Sprintf("%s stretch missed, %s", a.form(), a.saidOf(s.Lo, s.Hi)), "it held from %s to %s, for %s", show(s.Lo), show(s.Hi), show(origin+a.For))
		}
	}
}
