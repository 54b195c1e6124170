package verify

import (
	"maps"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/model/verdict"
)

const (
	// needlessSkew is the longest that healthy clocks may be called skewed. A short
	// span is allowed, because a coarse bound can leave a near miss in doubt.
	needlessSkew = int64(100 * time.Millisecond)
	// coarsest is how far coarse clock bounds may move a label.
	coarsest = int64(250 * time.Millisecond)
	// slowWait is the least that shows a slow frame, since an acknowledgement also waits for a flush and a commit.
	slowWait = 8 * int64(epsilon)
)

// predicate checks the verdicts about one rule and one set of processes.
type predicate struct {
	*checker
	key     string
	members []int
	wide    bool
	// threshold is nil for pairRule and wideRule.
	threshold *threshold
	inbox     []*arrival
	// previous is the newest verdict that is not late, and unchecked has a threshold's clear spans that are yet to be checked.
	previous  *arrival
	unchecked []*arrival
	// onsets has the times of its violations around those.
	onsets []int64

	// from is the last verdict's, and reached the furthest that any has reached.
	// progress is the same, but no earlier than the start of the checker.
	from, reached, progress int64
	// spanEnd is where the last verdict ended, or 0 if it was a violation.
	spanEnd, clearEnd int64
	viaFrom           map[string]int64
	// clears and doubts are the recent clear spans, and the uncertain and folded ones.
	clears []clearSpan
	doubts []window
	// skewRun is the stretch of skew that the newest such verdict belongs to.
	skewRun window
	// reported holds the true start of each recent violation.
	reported map[citation]int64
	relayed  map[citation]*relayed
	cited    []eventID
	// reportedEarlier keeps older ones, since a handover goes back further.
	reportedEarlier map[citation]int64
	// behindFence has those that only a handover has reported. One that lasts is reported again, under the rule's own name.
	behindFence map[citation]bool

	// cursors and owed belong to the search for true violations.
	cursors []int
	owed    []truth
	swept   int64
	// overdue says that it is past its deadline, and abandoned that it has been so
	// for too long to keep its past.
	overdue, abandoned bool

	// ledger is set if other subscribers follow this predicate too.
	ledger    *ledger
	entered   int
	tally     Tally
	uncertain [verdict.Relay + 1]time.Duration
	// slowestLately is the tally's Slowest since the last episode.
	slowestLately time.Duration
}

type clearSpan struct {
	window
	measured bool
}

func (p *predicate) round() {
	if p.changing && p.threshold != nil && p.threshold.terms[0] != p.threshold.terms[1] {
		return
	}
	p.findings.checked(P4, len(p.inbox))
	for _, a := range p.inbox {
		p.take(a)
	}
	clear(p.inbox)
	p.inbox = p.inbox[:0]
	if p.threshold != nil {
		p.checkThreshold()
	} else {
		p.sweep()
		p.collect(p.reached - p.lastLabel())
	}
	p.checkDeadline()
	p.prune()
}

func (p *predicate) take(a *arrival) {
	if p.ledger != nil {
		p.enter(p.entered, a.Verdict, a.line)
		p.entered++
	}
	if p.abandoned {
		return
	}
	if a.Epsilon != epsilon && (a.Status == verdict.Violated || a.Epsilon != 0) {
		p.findings.broken(P5, "epsilon changed by itself: %s", a.line)
	}
	if a.Late() {
		p.takeVia(a)
		return
	}
	p.checkOrder(a)
	if p.threshold != nil {
		p.checkTerms(a)
		p.checkUncovered(a)
	}
	if max(a.From, a.To) > a.at+p.slackOf(a) {
		p.findings.broken(P5, "a verdict that arrived at %s is labelled in the future: %s", clock(a.at), a.line)
	}
	p.checkSkew(a)
	switch a.Status {
	case verdict.Violated:
		p.takeViolation(a)
	case verdict.Uncertain:
		p.takeUncertain(a)
	case verdict.Clear:
		p.takeClear(a)
	}
	p.reached = max(p.reached, min(max(a.From, a.To), a.at))
	p.progress, p.previous = max(p.progress, p.reached), a
}

func (p *predicate) checkOrder(a *arrival) {
	switch {
	case a.Ended && !p.endsAt(a.To):
		p.findings.broken(P4, "ended, though the rules list its processes: %s", a.line)
	case a.From < p.from:
		p.findings.broken(P4, "out of order, after one from %s: %s", clock(p.from), a.line)
	case a.From < p.clearEnd:
		p.findings.broken(P4, "retracts a span that was clear until %s: %s", clock(p.clearEnd), a.line)
	case p.spanEnd != 0 && a.From > p.spanEnd:
		p.findings.broken(P4, "nothing was said from %s until: %s", clock(p.spanEnd), a.line)
	}
	p.from, p.spanEnd = a.From, 0
	// After an uncertain span, an earlier violation may still be covering the time.
	if a.Status == verdict.Clear {
		p.spanEnd, p.clearEnd = a.To, a.To
	}
	if a.Ended {
		p.spanEnd = 0
	}
}

// unmeasuredDrift reports whether a verdict relied on the declaration while a
// clock may have drifted: with bounds that coarse, nothing could show the drift.
func (p *predicate) unmeasuredDrift(at int64, measured bool) bool {
	return !measured && p.periods.near(drifting, at, p.members...)
}

// mayLookSkewed reports whether healthy clocks may be doubted around a time. With a
// large slack, this machine's clock may really be over epsilon from the cluster's.
// The monitor then doubts a tower whose partner has no comparable bounds: an HTTP
// sender at any time, or a tower while nodes or senders come and go.
func (p *predicate) mayLookSkewed(at int64) bool {
	return p.slack > int64(defaultSlack) &&
		(slices.Max(p.members) >= p.towers || p.periods.near(unreachable, at, p.members...) || p.periods.near(returning, at, anyone))
}

// slackOf is how far a verdict's label may lie from true time. Labels come from
// the middle of clock bounds, which are coarse unless they confirm epsilon.
func (p *predicate) slackOf(a *arrival) int64 {
	if a.Measured {
		return p.slack
	}
	return p.slack + coarsest
}

// widestBounds is how far the members' events in a window may be misdated, since a slow frame has bounds as wide as
// its wait, and its date may lie anywhere in those. The dates of HTTP senders do not follow their delays.
func (p *predicate) widestBounds(w window) (widest int64) {
	for _, m := range p.members {
		if m < p.towers {
			widest = max(widest, p.processes[m].longestWait(w))
		}
	}
	return min(widest, coarsest)
}

// misdating is what slow frames add to the slack even of a measured verdict. Wide bounds prove a short state that lies
// well within a long one. And dates never fall, so those that follow a late one are late too, however narrow their bounds.
func (p *predicate) misdating(w window) int64 {
	if widest := p.widestBounds(w.widened(coarsest)); widest > slowWait {
		return widest
	}
	return 0
}

// reachesInto reports whether a verdict lies in a window by more than its label can be out.
func (p *predicate) reachesInto(windows []window, a *arrival) bool {
	slack := p.slackOf(a)
	for _, w := range windows {
		if inner := (window{w.from + slack, w.to - slack}); inner.from < inner.to && inner.overlaps(a.From, max(a.From, a.To)) {
			return true
		}
	}
	return false
}

func (p *predicate) takeClear(a *arrival) {
	if p.threshold != nil {
		p.unchecked = append(p.unchecked, a)
	} else if a.To > a.From {
		p.clears = append(p.clears, clearSpan{window{a.From, a.To}, a.Measured})
	}
	for _, m := range p.members {
		if sender := p.processes[m]; p.isPair() && p.reachesInto(sender.unknown, a) {
			p.findings.broken(P6, "clear while the state of %s was unknown (%v): %s", sender.name, sender.unknown, a.line)
		}
	}
}

// isPair reports whether its verdicts need both members. Any one of a larger group may rule a violation out.
func (p *predicate) isPair() bool { return len(p.members) == 2 }

// longestNeedlessSkew allows for the short stretches on both sides of a doubt, which may be long enough together.
func (p *predicate) longestNeedlessSkew() int64 {
	if p.threshold == nil {
		return needlessSkew
	}
	return needlessSkew + 2*int64(p.threshold.length)
}

// lacksBounds reports whether a member gave a sign of skew that only bounds can answer, and they may have been missing:
// its events came very late. Beside a member that is not measured, it is enough that they came late, or that it had heard from a fast clock.
func (p *predicate) lacksBounds(a *arrival) bool {
	w, unmeasured, late := window{a.From, a.To}.widened(coarsest), slices.Max(p.members) >= p.towers, coarsest
	if unmeasured {
		late = slowWait
	}
	return slices.ContainsFunc(p.members, func(m int) bool {
		sender := p.processes[m]
		return m < p.towers && sender.longestWait(w) > late || unmeasured && anyOverlaps(sender.dragged, w.from, w.to)
	})
}

func (p *predicate) takeUncertain(a *arrival) {
	// One sign of skew hides no violation, and healthy clocks give no more.
	mayBeSkewed := p.mayLookSkewed(a.From) || p.periods.near(badClock, a.From, p.members...)
	if a.Reason != verdict.Skew || mayBeSkewed {
		p.doubts = append(p.doubts, window{a.From, a.To})
	}
	p.uncertain[a.Reason] += time.Duration(a.To - a.From)
	switch a.Reason {
	case verdict.Relay:
		p.takeRelayed(a)
	case verdict.Skew:
		if a.From > p.skewRun.to {
			p.skewRun.from = a.From
		}
		p.skewRun.to = a.To
		if a.To-p.skewRun.from > p.longestNeedlessSkew() && !mayBeSkewed && !p.lacksBounds(a) {
			p.findings.broken(P5, "healthy clocks are called skewed since %s: %s", clock(p.skewRun.from), a.line)
		}
	default:
		if !p.explainsGap(a) {
			p.findings.broken(P3, "uncertain although every state was sent: %s", a.line)
		}
	}
}

// explainsGap reports whether a member crashed, was refused or stopped around then.
// A count also goes on without a member that it cannot hear, and a change of rules may cut a stretch in two.
// Two judges may end a violation up to epsilon apart.
func (p *predicate) explainsGap(a *arrival) bool {
	if a.Message == verdict.DatedApart {
		return a.To-a.From <= int64(epsilon)
	}
	if t := p.threshold; t != nil && a.Reason == verdict.Gap {
		cut := t.length > 0 && t.terms[0] != t.terms[1] && anyOverlaps(p.changes, a.From-p.slackOf(a), a.To+p.slackOf(a))
		unborn := slices.ContainsFunc(p.members, func(m int) bool { return a.To <= p.processes[m].began+p.slackOf(a) })
		if cut || !p.isPair() && (unborn || p.periods.near(unreachable, a.From, p.members...)) {
			return true
		}
	}
	for _, m := range p.members {
		if sender := p.processes[m]; !sender.open || anyOverlaps(sender.unknown, a.From-aftermath, a.To+aftermath) {
			return a.Reason == verdict.Gap
		}
	}
	return false
}

// checkDeadline is the time limit of P3. Verdicts come in order, so a predicate
// that has reached a time has reported, or missed, all that came before.
func (p *predicate) checkDeadline() {
	if p.abandoned {
		return
	}
	late := p.now - p.periods.reachable(p.progress, p.members...) - promisedDelay
	if late > 0 && !p.overdue {
		p.findings.broken(P3, "%s is decided only up to %s, though its processes have been reachable for 10 s", p.key, clock(p.progress))
	}
	if p.overdue = late > 0; late > patience {
		p.abandoned, p.owed = true, nil
	}
}

// needs is the true time from which its members' past is still wanted.
func (p *predicate) needs() int64 {
	if p.abandoned {
		return forever
	}
	return min(p.progress, max(p.swept, p.progress-patience))
}

func (p *predicate) prune() {
	before := min(p.needs(), p.now) - int64(time.Second)
	if len(p.owed) > 0 {
		before = min(before, p.owed[0].from-int64(time.Second))
	}
	for len(p.clears) > 0 && p.clears[0].to < before {
		p.clears = p.clears[1:]
	}
	for len(p.doubts) > 0 && p.doubts[0].to < before {
		p.doubts = p.doubts[1:]
	}
	for c, began := range p.reported {
		if began < before {
			p.reportedEarlier[c] = began
			delete(p.reported, c)
			delete(p.behindFence, c)
		}
	}
	maps.DeleteFunc(p.reportedEarlier, func(_ citation, began int64) bool { return began < before-patience })
	p.expireRelayed(before)
}
