package verify

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/skewmon/skewmon/internal/model/verdict"
)

// citation names one interval of each of a predicate's members, in their order.
type citation [groupSize]eventID

// judgement is what the record says about the intervals that a verdict cites.
type judgement struct {
	// flaw says why they are no violation, if they are not.
	flaw string
	// happened says that their states may really have coexisted, from began to ended.
	happened     bool
	began, ended int64
	// evidence describes them, unless nothing can be wrong with them.
	evidence string
}

// relayed is a citation whose verdict waits for a third process. It is judged at
// once, since the record will have moved on by the time that process is heard.
type relayed struct {
	judgement
	// owed says that it is a true violation, and so must still be reported.
	owed, reported bool
}

func (p *predicate) citationOf(a *arrival) (c citation, ok bool) {
	for i, m := range p.members {
		sender := p.processes[m]
		j := slices.IndexFunc(a.Intervals, func(v verdict.Interval) bool { return v.Process == sender.name })
		if j < 0 {
			return c, false
		}
		stream, known := sender.streamOf(a.Intervals[j].Incarnation)
		if !known {
			return c, false
		}
		c[i] = eventID{sender.id, uint16(stream), uint32(a.Intervals[j].Seq)}
	}
	return c, len(a.Intervals) == len(p.members)
}

func (p *predicate) intervalsOf(c citation) (intervals []*interval, ok bool) {
	for i, m := range p.members {
		v := p.processes[m].find(c[i])
		if v == nil {
			return nil, false
		}
		intervals = append(intervals, v)
	}
	return intervals, true
}

func (p *predicate) describeAll(intervals []*interval) string {
	var parts []string
	for _, v := range intervals {
		parts = append(parts, p.describe(v))
	}
	return strings.Join(parts, "; ")
}

func (p *predicate) judge(a *arrival, c citation) judgement {
	intervals, ok := p.intervalsOf(c)
	if !ok {
		return judgement{flaw: "it cites an interval that was not sent, or was decided long ago", began: a.From}
	}
	return p.judgeIntervals(a, intervals)
}

func (p *predicate) judgeIntervals(a *arrival, intervals []*interval) (j judgement) {
	surelyFrom := int64(0)
	j.ended = forever
	for _, v := range intervals {
		j.began, j.ended = max(j.began, v.from), min(j.ended, p.trueEnd(v))
		if v.fromExact {
			surelyFrom = max(surelyFrom, v.from)
		}
	}
	// Inverting a clock to find the true time is exact to a few nanoseconds.
	const rounding = 10
	j.happened = surelyFrom <= j.ended+rounding
	if j.flaw = p.flaw(a, intervals); j.flaw != "" || !j.happened && (a.Proven || a.Status != verdict.Violated) {
		j.evidence = p.describeAll(intervals)
	}
	return j
}

// trueEnd is a true time by which an interval's state had ended.
func (p *predicate) trueEnd(v *interval) int64 {
	if sender := p.processes[v.process]; sender.open && sender.newest() == v {
		return forever
	}
	return v.to
}

func (p *predicate) matches(intervals []*interval) bool {
	for _, v := range intervals {
		if v.channel != intervals[0].channel || p.wide && v.channel != wideChannel {
			return false
		}
	}
	return true
}

// apart is the latest start less the earliest end, on the senders' own clocks.
func apart(intervals []*interval) time.Duration {
	latestStart, earliestEnd := int64(0), int64(forever)
	for _, v := range intervals {
		latestStart, earliestEnd = max(latestStart, v.start), min(earliestEnd, v.end)
	}
	return time.Duration(latestStart - earliestEnd)
}

func (p *predicate) flaw(a *arrival, intervals []*interval) string {
	if p.threshold == nil && !p.matches(intervals) || p.threshold != nil && !p.suffice(a, intervals) {
		return "their states do not match"
	}
	for _, x := range intervals {
		for _, y := range intervals {
			if x != y && p.trueEnd(x) != forever && p.ordered(x, y) {
				return "messages show that one ended before another began"
			}
		}
	}
	// Near a bad clock, intervals are clipped and cited with other readings.
	if p.periods.near(badClock, a.From, p.members...) {
		return ""
	}
	if d := apart(intervals); d > epsilon {
		return fmt.Sprintf("they are %v apart, which is more than epsilon", d)
	}
	if p.mayLookSkewed(a.From) {
		return ""
	}
	return p.misquote(a, intervals)
}

func (p *predicate) misquote(a *arrival, intervals []*interval) string {
	for _, cited := range a.Intervals {
		sender := p.byName[cited.Process]
		v := intervals[slices.IndexFunc(intervals, func(v *interval) bool { return v.process == sender.id })]
		// A stream that was sealed early lacks the events that gave the interval its end.
		endKnown := !cited.Open && v.closeSeq <= sender.streams[v.stream].acked
		if cited.Start != v.start || endKnown && cited.End != v.end || channelOf(cited.State) != v.channel {
			return "it misquotes the interval of " + sender.name
		}
	}
	return ""
}

func (p *predicate) takeViolation(a *arrival) {
	if a.Folded {
		p.doubts = append(p.doubts, window{a.From, a.To})
		p.tally.Folded++
	}
	if p.threshold != nil {
		p.takeThresholdViolation(a)
		return
	}
	c, ok := p.citationOf(a)
	if !ok {
		p.findings.broken(P2, "a violation does not cite one sent interval of each process: %s", a.line)
		return
	}
	j := p.judge(a, c)
	p.accept(a, c, j, p.members...)
	p.checkLabel(a, j)
}

func (p *predicate) checkLabel(a *arrival, j judgement) {
	held := window{j.began, max(j.began, j.ended)}
	within := func(slack int64) bool { return held.widened(slack).overlaps(a.From, a.From) }
	if j.flaw == "" && !a.Folded && !within(p.slackOf(a)) && !within(p.misdating(window{j.began, j.began})) {
		p.findings.broken(P5, "labelled %v from when it truly began: %s", time.Duration(a.From-j.began), a.line)
	}
}

// accept checks a reported violation against its judgement.
func (p *predicate) accept(a *arrival, c citation, j judgement, involved ...int) {
	p.findings.checked(P2, 1)
	// A violation that outlasts a skew window is reported anew at the window's end.
	_, repeated := p.reported[c]
	repeated = repeated && !p.skewRun.overlaps(j.began-p.slack, a.From) && !p.behindFence[c]
	delete(p.behindFence, c)
	switch {
	case repeated:
		p.findings.broken(P4, "reported twice: %s", a.line)
	case j.flaw != "":
		p.findings.broken(P2, "not a violation, as %s: %s; the truth is %s", j.flaw, a.line, j.evidence)
	case a.Proven && !j.happened:
		p.findings.broken(P2, "proven, but it did not happen: %s; the truth is %s", a.line, j.evidence)
	default:
		p.cited = append(p.cited, c[:len(p.members)]...)
	}
	p.reported[c] = j.began
	p.count(a)
	p.slowestLately = max(p.slowestLately, time.Duration(a.at-p.periods.reachable(max(j.began, a.From), involved...)))
	p.tally.Slowest = max(p.tally.Slowest, p.slowestLately.Seconds())
}

func (p *predicate) count(a *arrival) {
	if a.Proven {
		p.tally.Proven++
	} else {
		p.tally.Possible++
	}
	if p.threshold != nil && !p.isPair() {
		p.tally.Counted++
	}
	if p.threshold != nil && p.threshold.length > 0 {
		p.tally.Lasting++
	}
}

func (p *predicate) takeRelayed(a *arrival) {
	if p.threshold != nil {
		return
	}
	if c, ok := p.citationOf(a); ok && p.relayed[c] == nil {
		p.relayed[c] = &relayed{judgement: p.judge(a, c)}
	}
}

// takeVia checks a violation that was published once its relay had been saved, or at a handover.
func (p *predicate) takeVia(a *arrival) {
	if a.From < p.viaFrom[a.Rule] {
		p.findings.broken(P4, "out of order, after one from %s: %s", clock(p.viaFrom[a.Rule]), a.line)
	}
	p.viaFrom[a.Rule] = a.From
	if a.Status != verdict.Violated {
		return
	}
	p.tally.Via++
	if p.threshold != nil {
		p.takeThresholdViolation(a)
		return
	}
	c, _ := p.citationOf(a)
	handover := strings.Contains(a.Rule, verdict.Via+"handover-")
	switch r := p.relayed[c]; {
	case r == nil && p.wide:
		// A wide rule may settle on a witness other than the one that it cited.
	case r == nil && p.now > p.relayDeadline(a.From)+patience-coarsest:
		// It is so late that its citation has been forgotten.
	case handover && (p.wasReported(c) && !p.wide || r != nil && r.reported):
		p.findings.broken(P4, "reported again at a handover: %s", a.line)
	case handover && r == nil:
		p.takeBehindFence(a, c)
	case r == nil:
		p.findings.broken(P2, "no uncertain span had cited this pair: %s", a.line)
	case r.reported:
		p.findings.broken(P4, "reported twice: %s", a.line)
	default:
		r.reported = true
		p.accept(a, c, r.judgement, anyone)
	}
}

func (p *predicate) wasReported(c citation) bool {
	_, lately := p.reported[c]
	_, earlier := p.reportedEarlier[c]
	return lately || earlier
}

// takeBehindFence checks a violation that a new judge has found in time which the old one had published.
func (p *predicate) takeBehindFence(a *arrival, c citation) {
	p.takeViolation(a)
	p.behindFence[c] = true
}

// awaitsRelay reports whether a true violation from before a time is still owed.
func (p *predicate) awaitsRelay(before int64) bool {
	for _, r := range p.relayed {
		if r.owed && !r.reported && r.began < before {
			return true
		}
	}
	return false
}

// relayDeadline is when a violation is due that any process may have relayed.
func (p *predicate) relayDeadline(began int64) int64 {
	return p.periods.reachable(began, anyone) + promisedDelay
}

// expireRelayed settles the citations whose relays have had time to be saved.
func (p *predicate) expireRelayed(before int64) {
	for c, r := range p.relayed {
		deadline := p.relayDeadline(r.began)
		if r.began >= before || p.now < deadline {
			continue
		}
		// A relay that crashed may have lost the events that would settle it.
		if r.owed && !r.reported && !p.periods.near(crashed, r.began, anyone) {
			p.findings.broken(P3, "%s: the true violation at %s was left uncertain, though its relay has been reachable for 10 s", p.key, clock(r.began))
		}
		if r.owed = false; r.reported || p.now > deadline+patience {
			delete(p.relayed, c)
		}
	}
}
