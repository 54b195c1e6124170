package oracle

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// Count is a rule that part of a group can violate.
type Count struct {
	Group []string
	// Need is how many members must be on an odd channel, or with Sum what their channels modulo 4 must add up to.
	Need int
	Sum  bool
	// With Pattern the members come and go, and Sized says how many there should be.
	Pattern, Sized bool
}

// DrawCount returns the rule that a seed stands for.
func DrawCount(seed uint64, processes int) *Count {
	rng, c := rand.New(rand.NewPCG(seed, 8)), &Count{}
	for p := range min(processes, 3+rng.IntN(3)) {
		c.Group = append(c.Group, name(p))
	}
	c.Need, c.Pattern = 1+rng.IntN(len(c.Group)), rng.IntN(3) == 0
	c.Sized = c.Pattern && rng.IntN(2) == 0
	c.Sum = rng.IntN(2) == 0
	if c.Sum {
		c.Need = 1 + rng.IntN(2*len(c.Group)+1)
	}
	return c
}

func (c *Count) weight(channel int) int {
	if c.Sum {
		return max(channel%4, 0)
	}
	return max(channel%2, 0)
}

// heaviest is what a doubtful member counts for.
func (c *Count) heaviest() int {
	if c.Sum {
		return c.Need
	}
	return 1
}

// Edition returns a rules file with only this rule, which every second edition spells otherwise.
func (c *Count) Edition(n int) []byte { return c.file(Epsilon, true, n) }

// RulesOf returns the rules file of an execution's era.
func (c *Count) RulesOf(x *Execution, era Era) []byte { return c.file(era.Epsilon, !x.NoRefute, 0) }

func (c *Count) file(epsilon int64, refute bool, edition int) []byte {
	group := "[" + strings.Join(c.Group, ", ") + "]"
	if c.Pattern {
		group = fmt.Sprintf("['p[0-%d]*']", len(c.Group)-1)
	}
	if c.Sized {
		group += fmt.Sprint(", size: ", len(c.Group))
	}
	form := fmt.Sprintf("at_least: %d, when: p.channel %% 2 == 1", c.Need)
	if c.Sum {
		form = fmt.Sprintf("sum: p.channel %% 4, above: %d, when: p.channel > 0", c.Need-1)
	}
	return fmt.Appendf(nil, "epsilon: %v\nfold: false\nrefute: %t\nrules:\n  - {name: busy, over: all, processes: %s, %s%s}\n",
		time.Duration(epsilon), refute, group, form, strings.Repeat(" && true", edition%2))
}

func (c *Count) over(members []string) predicate {
	p := busy(members)
	p.allows = func(channel int) bool { return c.weight(channel) > 0 }
	p.holds = func(channels []int) bool {
		total := 0
		for _, channel := range channels {
			total += c.weight(channel)
		}
		return total >= c.Need
	}
	return p
}

// parts yields each set of members that a witness may have.
func (c *Count) parts(yield func([]string) bool) {
	for part := 1; part < 1<<len(c.Group); part++ {
		var members []string
		for i, member := range c.Group {
			if part>>i&1 == 1 {
				members = append(members, member)
			}
		}
		if (len(members) == c.Need || c.Sum && 3*len(members) >= c.Need) && !yield(members) {
			return
		}
	}
}

// witnesses tries every combination of the intervals of every part of the group.
func (c *Count) witnesses(x *Execution) (all []*candidate) {
	for members := range c.parts {
		all = append(all, x.candidates(c.over(members))...)
	}
	return all
}

// countAudit checks a Count's verdicts, whichever members they name.
type countAudit struct {
	audit
	count     *Count
	witnesses []*candidate
}

// Audit is Execution.Audit for an execution that had only this rule.
func (c *Count) Audit(x *Execution, verdicts []verdict.Verdict, late bool) []Finding {
	return x.auditEras(verdicts, func(x *Execution, own []verdict.Verdict, since, until int64) []Finding {
		a := countAudit{x.newAudit(c.over(c.Group), own, late, since, until), c, c.witnesses(x)}
		a.run()
		return a.findings
	})
}

func (a *countAudit) run() {
	a.checkTotals()
	a.checkRepeats()
	// A span that only marks an end covers no time.
	a.verdicts = slices.DeleteFunc(slices.Clone(a.verdicts), func(v verdict.Verdict) bool { return v.From == v.To })
	a.checkOrderOfEach()
	a.checkMembers()
	byKey := map[string]*candidate{}
	for _, c := range a.witnesses {
		byKey[c.key()] = c
	}
	var proofs []*candidate
	for _, v := range a.verdicts {
		switch c := byKey[Cited(v)]; {
		case v.Status != verdict.Violated:
		case a.skewed:
			a.checkSafe(v)
		case c == nil || c.violation == no:
			a.failf("not a violation", "%s", Describe(v))
		default:
			if a.checkCertainty(v, c); v.Proven {
				proofs = append(proofs, c)
			}
		}
	}
	// A witness that a chain rules out may be left out.
	required := slices.DeleteFunc(slices.Clone(a.witnesses), func(c *candidate) bool { return a.chained(c) || a.padded(c) })
	if a.late && a.count.Pattern && !a.count.Sized {
		a.checkClearOfNamed(required)
		return
	}
	a.checkClearSpans(required)
	if a.skewed {
		return
	}
	a.checkProofs(proofs)
	a.checkDoubts()
	if !a.count.Pattern {
		a.checkBeginning()
		a.checkCoverage(a.witnesses)
	}
	// checkDoubts has held the time after a member's end to what a doubtful member allows.
	a.findings = slices.DeleteFunc(a.findings, func(f Finding) bool { return a.late && f.Kind == "silence is clear" })
	if a.bystander() {
		a.findings = slices.DeleteFunc(a.findings, func(f Finding) bool { return f.Kind == "proof missed" })
	}
}

// checkTotals holds each sum that gives its total to its terms, and then puts those in the order of the members.
func (a *countAudit) checkTotals() {
	a.verdicts = slices.Clone(a.verdicts)
	for i := range a.verdicts {
		v := &a.verdicts[i]
		if v.Status != verdict.Violated || !a.count.Sum || !a.Doubting {
			continue
		}
		var terms []int
		total := 0
		for _, cited := range v.Intervals {
			for field := range cited.State.Fields() {
				if field.Name == "channel" {
					terms = append(terms, a.count.weight(int(field.Bits)))
					total += terms[len(terms)-1]
				}
			}
		}
		if total-terms[len(terms)-1] >= a.count.Need || v.Total != float64(total) || !slices.IsSortedFunc(terms, func(x, y int) int { return y - x }) {
			a.failf("terms misquoted", "%s", Describe(*v))
		}
		v.Total, v.Intervals = 0, slices.SortedFunc(slices.Values(v.Intervals), func(x, y verdict.Interval) int {
			return slices.Index(v.Processes, x.Process) - slices.Index(v.Processes, y.Process)
		})
	}
}

// padded reports whether a witness has a term that it does not need. A sum cites no such term.
func (a *countAudit) padded(c *candidate) bool {
	total, least := 0, math.MaxInt
	for _, v := range c.intervals {
		weight := a.count.weight(v.open().channel)
		total, least = total+weight, min(least, weight)
	}
	return a.Doubting && total-least >= a.count.Need
}

// checkBeginning takes the clear time before all members have begun out of the verdicts. There must be none, except to end
// a witness. Even then it must stay clear with each member that has yet to begin counted in full.
func (a *countAudit) checkBeginning() {
	begin, witnessed := int64(0), false
	for _, process := range a.processes {
		begin = max(begin, a.saved(process)[0].Time-a.slack)
	}
	for i, v := range a.verdicts {
		if witnessed = witnessed || len(v.Intervals) > 0; v.Status != verdict.Clear || v.From >= begin {
			continue
		}
		if !witnessed || a.totalBeforeAllBegin(v.From) >= a.count.Need {
			a.failf("silence is clear", "%s, before all have begun", Describe(v))
		}
		a.verdicts[i].From = min(begin, v.To)
	}
	a.verdicts = slices.DeleteFunc(a.verdicts, func(v verdict.Verdict) bool { return v.From == v.To })
}

// totalBeforeAllBegin adds up what the members' readings show of a label.
func (a *countAudit) totalBeforeAllBegin(at int64) (total int) {
	for _, process := range a.processes {
		if at+a.slack < a.saved(process)[0].Time {
			total += a.count.heaviest()
		}
		for _, v := range a.intervals(process) {
			if v.start() <= at-a.slack && at+a.slack < v.end() {
				total += a.count.weight(v.open().channel)
			}
		}
	}
	return total
}

// checkClearOfNamed holds each clear span to the witnesses of the members that it names. Nothing tells of one that has yet to report.
func (a *countAudit) checkClearOfNamed(witnesses []*candidate) {
	all, groups := a.verdicts, map[string][]verdict.Verdict{}
	for _, v := range all {
		if key := strings.Join(v.Processes, " "); v.Status == verdict.Clear {
			groups[key] = append(groups[key], v)
		}
	}
	for _, key := range slices.Sorted(maps.Keys(groups)) {
		a.verdicts = groups[key]
		unnamed := func(v interval) bool { return !slices.Contains(a.verdicts[0].Processes, v.open().Process) }
		a.checkClearSpans(slices.DeleteFunc(slices.Clone(witnesses), func(c *candidate) bool { return slices.ContainsFunc(c.intervals, unnamed) }))
	}
	a.verdicts = all
}

// checkOrderOfEach takes each set of members as a predicate of its own.
func (a *audit) checkOrderOfEach() {
	all, sets := a.verdicts, map[string][]verdict.Verdict{}
	for _, v := range all {
		key := predicateKey(v.Rule, v.Processes)
		sets[key] = append(sets[key], v)
	}
	for _, a.verdicts = range sets {
		a.checkOrder()
	}
	a.verdicts = all
}

// widening is about how much further a gap may reach at each end, to cover the uncertainty of its dates.
func (a *audit) widening() int64 {
	if !a.Doubting {
		return 0
	}
	widest := int64(0)
	for _, e := range a.Events {
		widest = max(widest, e.Measured.Bounds[0].Width())
	}
	return max(Epsilon, a.epsilon) + widest
}

// checkMembers requires that a verdict cites different members of its own, in their order.
func (a *audit) checkMembers() {
	for _, v := range a.verdicts {
		rest := v.Processes
		for _, cited := range v.Intervals {
			i := slices.Index(rest, cited.Process)
			if rest = rest[i+1:]; i < 0 {
				a.failf("misquoted", "%s", Describe(v))
			}
		}
	}
}

// checkRepeats lets a witness be reported anew only after a doubt, or for other members.
// Time that is judged again publishes no spans, so its doubts do not show.
func (a *audit) checkRepeats() {
	reported := map[string]bool{}
	for _, v := range a.verdicts {
		if v.Status == verdict.Uncertain || v.Ended {
			clear(reported)
		}
		// A bad clock's interval begins again where it was clipped.
		var starts []int64
		for _, cited := range v.Intervals {
			starts = append(starts, cited.Start)
		}
		key := fmt.Sprint(v.Rule, v.Processes, Cited(v), starts)
		// An extension may cite a witness again, but only with another date.
		dated := fmt.Sprint(key, " from ", v.From)
		if v.Status == verdict.Violated && v.Rule == a.rule && (reported[dated] || reported[key] && !v.Extends()) {
			a.failf("repeated", "%s", Describe(v))
		}
		if a.Doubting && v.Rule == a.rule {
			// A reader takes a violation to last until the next verdict, so one that outlasts another is reported again.
			clear(reported)
		}
		reported[key], reported[dated] = true, true
	}
}

// chained reports whether a chain of intervals, each of which is too early for the next, leads from one of a witness's to another.
func (a *countAudit) chained(c *candidate) bool {
	if c.happened() || c.violation == no {
		return false
	}
	var near []interval
	for _, process := range a.processes {
		near = append(near, slices.DeleteFunc(a.intervals(process), func(v interval) bool {
			return v.open().True < c.trueTo || v.open().True > c.trueFrom
		})...)
	}
	for reached := slices.Clone(c.intervals); len(reached) > 0; reached = reached[1:] {
		before, count := reached[0], len(reached)
		near = slices.DeleteFunc(near, func(v interval) bool {
			follows := v.open().Process == before.open().Process && v.open().True > before.open().True ||
				v.open() != before.open() && (v.start()-before.end() > a.epsilon || v.open().whole.includes(before.close()) || !a.NoRefute && a.endedBefore(before, v.open()) != no)
			if follows {
				reached = append(reached, v)
			}
			return follows
		})
		if slices.ContainsFunc(reached[count:], func(v interval) bool {
			return slices.ContainsFunc(c.intervals, func(own interval) bool { return own.open() == v.open() })
		}) {
			return true
		}
	}
	return false
}

// checkProofs requires a proven witness wherever one begins.
func (a *countAudit) checkProofs(proofs []*candidate) {
	for _, c := range a.witnesses {
		if c.proven != yes || c.violation != yes || a.padded(c) || a.late || c.latestStart-a.slack < a.since || c.latestStart+a.slack >= a.until {
			continue
		}
		if !slices.ContainsFunc(proofs, func(p *candidate) bool {
			return p.latestStart-a.slack <= c.latestStart && c.latestStart <= max(p.latestStart, p.earliestEnd)+a.slack
		}) {
			a.failf("proof missed", "%s", c.key())
		}
	}
}

// totals returns the lowest and greatest total between two true times, where a doubtful member counts in full.
func (a *countAudit) totals(from, to int64) (least, most int) {
	for _, process := range a.processes {
		events, low, high := a.saved(process), math.MaxInt, 0
		weigh := func(r event.Range, lowest, highest int) {
			if r.Lo <= to && from <= r.Hi {
				low, high = min(low, lowest), max(high, highest)
			}
		}
		full, absent := a.count.heaviest(), a.count.heaviest()
		if a.count.Pattern && !a.count.Sized && a.Ends {
			absent = 0
		}
		replaced := 0
		if a.count.Sized && a.Ends {
			replaced = full
		}
		weigh(event.Range{Lo: math.MinInt64, Hi: events[0].True}, 0, full)
		weigh(event.Range{Lo: events[len(events)-1].True, Hi: math.MaxInt64}, 0, full)
		for _, r := range a.unknown(process) {
			// Another may take the place of one that has left, while its last interval still counts.
			weigh(r, absent, full+replaced)
		}
		for _, v := range a.intervals(process) {
			weight := a.count.weight(v.open().channel)
			if v.open().channel == noChannel {
				weight = full
			}
			weigh(event.Range{Lo: v.open().True, Hi: v.close().True}, weight, weight)
		}
		least, most = least+low, most+high
	}
	return least, most
}

// checkDoubts requires that no time is clear in which doubtful members may make a witness, and none uncertain in which they cannot.
// After an outage the bounds may be so wide that they can.
func (a *countAudit) checkDoubts() {
	for _, v := range a.verdicts {
		for at := v.From; at < v.To; at += Epsilon {
			if least, _ := a.totals(at-a.epsilon, at+a.epsilon); v.Status == verdict.Clear && least >= a.count.Need {
				a.failf("unknown state is clear", "%s, at %s", Describe(v), show(at))
			}
			if _, most := a.totals(at-6*a.epsilon-a.widening(), at+a.epsilon+2*a.widening()); v.Status == verdict.Uncertain && most < a.count.Need && !a.late && (!a.Outage || !a.Doubting) {
				a.failf("needless uncertainty", "%s, at %s", Describe(v), show(at))
			}
		}
	}
}

// AuditDay is Day.Audit for a day that had only this rule, over all its actors.
func (c *Count) AuditDay(d *Day, published []Published, since int64) []Finding {
	var verdicts []verdict.Verdict
	for _, v := range published {
		verdicts = append(verdicts, v.Verdict)
	}
	over := func(members []string) *dayAudit {
		a := &dayAudit{audit: audit{Execution: d.Execution, predicate: c.over(members), verdicts: verdicts, since: since, until: math.MaxInt64}, day: d, published: published}
		a.survey()
		return a
	}
	totals := countAudit{audit: audit{Execution: d.Execution, predicate: c.over(c.Group), verdicts: verdicts}, count: c}
	totals.checkTotals()
	verdicts = totals.verdicts
	whole := over(c.Group)
	whole.checkOrderOfEach()
	whole.checkMembers()
	whole.checkProgress(published)
	findings := slices.Concat(totals.findings, whole.findings)
	// Each part of the group is held to what an `all` rule over it would be.
	for members := range c.parts {
		a := over(members)
		a.checkTrueViolations()
		a.verdicts = slices.DeleteFunc(slices.Clone(verdicts), func(v verdict.Verdict) bool { return len(v.Intervals) > 0 && !slices.Equal(v.Cited(), members) })
		a.checkViolations()
		findings = append(findings, slices.DeleteFunc(a.findings, func(f Finding) bool { return f.Kind == "repeated" })...)
	}
	return findings
}
