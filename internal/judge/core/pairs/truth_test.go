package pairs_test

import (
	"fmt"
	"slices"
	"strings"

	"github.com/skewmon/skewmon/internal/judge/core/kernel"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// margin is more than the crowd's labels can be wrong by.
const margin = ms / 2

// audit compares one pair's verdicts with true time, by brute force.
type audit struct {
	*crowd
	p, q     *process
	verdicts []verdict.Verdict
	// large says that a member's trouble may count for all its pairs, and byName that no member leaves.
	large, byName bool
	// ruled has the times for which the rules have the pair.
	ruled  []event.Range
	faults []string
}

// auditAll returns what is wrong with a crowd's verdicts.
func (c *crowd) auditAll(verdicts []verdict.Verdict, large, byName bool) (faults []string) {
	byPair := map[string][]verdict.Verdict{}
	for _, v := range verdicts {
		key := strings.Join(v.Processes, " ")
		byPair[key] = append(byPair[key], v)
	}
	for _, pair := range c.pairs() {
		key := pair[0].name + " " + pair[1].name
		a := audit{crowd: c, p: pair[0], q: pair[1], verdicts: byPair[key], large: large, byName: byName}
		if reversed := pair[1].name + " " + pair[0].name; a.verdicts == nil && byPair[reversed] != nil {
			key, a.p, a.q, a.verdicts = reversed, a.q, a.p, byPair[reversed]
		}
		delete(byPair, key)
		a.ruled = c.ruled(pair)
		a.checkOrder()
		a.checkSpans(a.checkViolations())
		if len(a.faults) > 0 {
			return append(a.faults, transcript(a.verdicts), a.p.String(), a.q.String())
		}
	}
	for key, own := range byPair {
		a := audit{verdicts: own}
		if a.checkOrder(); !large || !verdict.IsMember(own[0].Rule, own[0].Processes) {
			a.failf("%s is no predicate", key)
		}
		faults = append(faults, a.faults...)
	}
	return faults
}

func (a *audit) failf(format string, args ...any) {
	a.faults = append(a.faults, fmt.Sprintf(format, args...))
}

func (a *audit) checkOrder() {
	var from, spansTo int64
	for _, v := range a.verdicts {
		if v.From < from || v.Status != verdict.Violated && v.From < spansTo {
			a.failf("out of order: %s", describe(v))
		}
		from, spansTo = v.From, max(spansTo, v.To)
	}
}

func (p *process) cited(x verdict.Interval) spell {
	return p.spells[slices.IndexFunc(p.spells, func(s spell) bool { return s.stream == x.Stream && s.seq == x.Seq })]
}

func overlap(a, b event.Range) event.Range {
	return event.Range{Lo: max(a.Lo, b.Lo), Hi: min(a.Hi, b.Hi)}
}

func widened(r event.Range, by int64) event.Range { return event.Range{Lo: r.Lo - by, Hi: r.Hi + by} }

func touches(ranges []event.Range, r event.Range) bool {
	return slices.ContainsFunc(ranges, func(o event.Range) bool { return overlap(r, o).Width() > 0 })
}

// within reports whether some ranges, each widened, cover another.
func within(ranges []event.Range, by int64, r event.Range) bool {
	var wide []event.Range
	for _, o := range ranges {
		wide = append(wide, widened(o, by))
	}
	return r.Lo >= r.Hi || slices.ContainsFunc(kernel.Union(wide), func(o event.Range) bool { return o.Lo <= r.Lo && r.Hi <= o.Hi })
}

// checkViolations requires that those reported are true as far as they claim, and that every true one is reported.
// It returns the times of the former.
func (a *audit) checkViolations() (covered []event.Range) {
	reported := map[[2]spell]bool{}
	strayed := slices.Concat(a.p.strayed, a.q.strayed)
	for _, v := range a.verdicts {
		if v.Status != verdict.Violated {
			continue
		}
		x, y := a.p.cited(v.Intervals[0]), a.q.cited(v.Intervals[1])
		both := overlap(x.Range, y.Range)
		if !a.matches(a.p, a.q, x.state, y.state) || both.Width() < -2*margin || v.Proven && both.Width() < 0 {
			a.failf("false violation: %s", describe(v))
		}
		if !within(a.ruled, 0, event.Range{Lo: v.From, Hi: v.From + 1}) {
			a.failf("the rules do not have %s", describe(v))
		}
		again := slices.ContainsFunc(a.ruled, func(r event.Range) bool { return r.Lo == v.From })
		if reported[[2]spell{x, y}] && !again && !touches(strayed, widened(both, margin)) {
			a.failf("repeated: %s", describe(v))
		}
		reported[[2]spell{x, y}], covered = true, append(covered, both)
	}
	for _, x := range a.p.spells {
		for _, y := range a.q.spells {
			both := overlap(x.Range, y.Range)
			if !x.known || !y.known || both.Width() <= 0 || !a.matches(a.p, a.q, x.state, y.state) {
				continue
			}
			for _, r := range a.ruled {
				due := overlap(both, widened(r, -margin))
				if due.Width() > 0 && !reported[[2]spell{x, y}] && !within(strayed, 2*margin, due) {
					a.failf("missed a violation at %s", show(due))
				}
			}
			a.forbidClear(both, "a violation")
		}
	}
	return covered
}

func (a *audit) forbidClear(r event.Range, what string) {
	for _, v := range a.verdicts {
		if v.Status == verdict.Clear && overlap(event.Range{Lo: v.From, Hi: v.To}, widened(r, -margin)).Width() > 0 {
			a.failf("%s at %s is in %s", what, show(r), describe(v))
		}
	}
}

// stays returns the times for which a process is a member.
func (a *audit) stays(p *process) []event.Range {
	if a.byName {
		return []event.Range{{Lo: p.stays[0].Lo, Hi: p.stays[len(p.stays)-1].Hi}}
	}
	return p.stays
}

// troubles returns the times at which a process gives cause for uncertainty.
func (a *audit) troubles(p *process) (causes [verdict.Relay][]event.Range) {
	for _, s := range p.spells {
		if !s.known {
			causes[verdict.Gap] = append(causes[verdict.Gap], s.Range)
		} else if s.broken {
			causes[verdict.Error] = append(causes[verdict.Error], s.Range)
		}
	}
	for i := 1; a.byName && i < len(p.stays); i++ {
		causes[verdict.Gap] = append(causes[verdict.Gap], event.Range{Lo: p.stays[i-1].Hi, Hi: p.stays[i].Lo})
	}
	causes[verdict.Skew] = p.strayed
	return causes
}

// checkSpans requires that they and the violations cover just the time for which the predicate exists, and that each is right.
func (a *audit) checkSpans(covered []event.Range) {
	var exists []event.Range
	for _, x := range a.stays(a.p) {
		for _, y := range a.stays(a.q) {
			for _, r := range a.ruled {
				if both := overlap(overlap(x, y), r); both.Width() > -2*margin {
					exists = append(exists, both)
				}
			}
		}
	}
	ours, theirs := a.troubles(a.p), a.troubles(a.q)
	for _, v := range a.verdicts {
		span := event.Range{Lo: v.From, Hi: v.To}
		if v.Status == verdict.Violated {
			continue
		}
		covered = append(covered, span)
		if !within(exists, margin, span) {
			a.failf("the predicate does not exist for all of %s", describe(v))
		}
		if v.Status == verdict.Uncertain && !a.blameless(v) && !within(slices.Concat(ours[v.Reason], theirs[v.Reason]), epsilon, span) {
			a.failf("needless: %s", describe(v))
		}
	}
	for _, r := range exists {
		if !within(covered, margin, widened(r, -margin)) {
			a.failf("there is a hole in %s", show(r))
		}
		a.checkEnd(r)
	}
	for _, r := range slices.Concat(ours[verdict.Gap], theirs[verdict.Gap], ours[verdict.Error], theirs[verdict.Error]) {
		a.forbidClear(r, "a gap or error")
	}
	for _, r := range slices.Concat(a.p.strayed, a.q.strayed) {
		if !touches(a.p.strayed, r) || !touches(a.q.strayed, r) {
			a.forbidClear(r, "skew")
		}
	}
}

// blameless reports whether a span is skew that may be put on a good clock, since bad ones were no minority when its era began.
func (a *audit) blameless(v verdict.Verdict) bool {
	recent := event.Range{Lo: t0, Hi: v.To}
	return a.large && v.Reason == verdict.Skew && slices.ContainsFunc(a.processes, func(p *process) bool { return touches(p.strayed, recent) })
}

// checkEnd requires that a time for which the predicate exists has an end, if a member left or the rules dropped it.
func (a *audit) checkEnd(r event.Range) {
	leaves := func(p *process) bool {
		i := slices.IndexFunc(p.stays, func(s event.Range) bool { return s.Hi == r.Hi })
		return i >= 0 && (p.left || i < len(p.stays)-1)
	}
	goesOn := func(p *process) bool { return p.left || p.stays[len(p.stays)-1].Hi > r.Hi+2*margin }
	ends := leaves(a.p) && goesOn(a.q) || leaves(a.q) && goesOn(a.p)
	dropped := slices.ContainsFunc(a.ruled, func(o event.Range) bool { return o.Hi == r.Hi })
	dropped = dropped && min(a.p.stays[len(a.p.stays)-1].Hi, a.q.stays[len(a.q.stays)-1].Hi) > r.Hi+2*margin
	if r.Width() < 2*margin || !dropped && (a.byName || !ends) {
		return
	}
	if !slices.ContainsFunc(a.verdicts, func(v verdict.Verdict) bool { return v.Ended && max(v.To-r.Hi, r.Hi-v.To) <= margin }) {
		a.failf("nothing ends %s", show(r))
	}
}

func show(r event.Range) string {
	return fmt.Sprintf("%.3f-%.3f", float64(r.Lo-t0)/float64(ms), float64(max(r.Hi, t0)-t0)/float64(ms))
}

func describe(v verdict.Verdict) string {
	text := fmt.Sprintf("%s %v %v %v %s", v.Rule, v.Processes, v.Status, v.Reason, show(event.Range{Lo: v.From, Hi: v.To}))
	for _, x := range v.Intervals {
		text += fmt.Sprintf(" %d/%d", x.Incarnation, x.Seq)
	}
	return fmt.Sprintf("%s proven=%t ended=%t quiet=%t", text, v.Proven, v.Ended, v.Quiet)
}

func transcript(verdicts []verdict.Verdict) string {
	var lines []string
	for _, v := range verdicts {
		lines = append(lines, describe(v))
	}
	return strings.Join(lines, "\n")
}

func (p *process) String() string {
	text := p.name
	for name, ranges := range map[string][]event.Range{"stays": p.stays, "strays": p.strayed} {
		for _, r := range ranges {
			text += " " + name + " " + show(r)
		}
	}
	for _, s := range p.spells {
		if !s.known || s.broken {
			text += fmt.Sprintf(" known=%t %s", s.known, show(s.Range))
		}
	}
	return text
}
