package verify

import (
	"slices"

	"github.com/skewmon/skewmon/internal/model/verdict"
)

// A threshold's verdicts need not cite every set of intervals. So they are held to the true times in which it held:
// a violation lies in such time, and so does all that no span covers, while no clear span does.

// checkThreshold follows the verdicts of a round.
func (p *predicate) checkThreshold() {
	// Whether a clear span hides a stretch shows only later.
	n := 0
	for n < len(p.unchecked) && p.unchecked[n].To+p.memoryOfStretch() < p.now && p.checkClear(p.unchecked[n]) {
		n++
	}
	if n > 0 {
		passed := p.unchecked[n-1].From - 2*p.memoryOfStretch()
		p.onsets = slices.DeleteFunc(p.onsets, func(from int64) bool { return from < passed })
	}
	p.unchecked = p.unchecked[n:]
	for _, e := range p.epochs(true) {
		if !e.watched && e.widened(p.slack).overlaps(p.progress, p.progress) {
			p.progress = max(p.progress, min(e.to, p.now))
		}
	}
	p.swept = p.progress
}

func (p *predicate) memoryOfStretch() int64 { return int64(p.threshold.length) + 2*coarsest }

// blur is how far the predicate's verdicts may be dated from true time.
func (p *predicate) blur(a *arrival) int64 {
	if p.periods.near(badClock, a.From, p.members...) || p.periods.near(unreachable, a.From, p.members...) {
		return p.slackOf(a)
	}
	return p.slack
}

// blurOfEnds is that of the ends of a stretch.
func (p *predicate) blurOfEnds(a *arrival, held window) int64 {
	return max(p.blur(a), min(p.widestBounds(held), p.slackOf(a)), p.misdating(held))
}

// epochsOf lists those that have the predicate, and to which all of a verdict may belong.
func (p *predicate) epochsOf(a *arrival) []epoch {
	return slices.DeleteFunc(p.epochs(true), func(e epoch) bool { return !e.watched || a.From < e.from || a.From > e.to })
}

// checkTerms requires that the rules have the predicate for all of a verdict's time, and that it ends only with them.
func (p *predicate) checkTerms(a *arrival) {
	epochs := p.epochsOf(a)
	if len(epochs) == 0 || a.To > epochs[len(epochs)-1].to && p.mayEnd() {
		p.findings.broken(P2, "a verdict on time in which the rules did not have its predicate, as they changed at %v: %s", p.changes, a.line)
	}
}

func (p *predicate) mayEnd() bool {
	return p.threshold != nil && p.threshold.terms[0].watched != p.threshold.terms[1].watched
}

// endsAt reports whether a change drops the predicate then, or gives it another condition, which makes it a new one.
func (p *predicate) endsAt(at int64) bool {
	return p.threshold != nil && p.threshold.terms[0] != p.threshold.terms[1] && anyOverlaps(p.changes, at, at)
}

// checkUncovered requires that the condition held in the time before a verdict of which no span speaks.
func (p *predicate) checkUncovered(a *arrival) {
	if p.reached == 0 || a.From <= p.reached {
		return
	}
	uncovered := window{p.reached, a.From}
	blur := max(p.blurOfEnds(p.previous, uncovered), p.blurOfEnds(a, uncovered))
	for _, e := range p.epochs(false) {
		w := uncovered.widened(-blur).within(e.window)
		if !e.watched || w.length() <= 0 {
			continue
		}
		for _, failed := range p.surelyFailed(e.parity, w, blur) {
			if failed = failed.within(w); failed.length() > 0 {
				p.findings.broken(P4, "nothing was said from %s, though it did not hold from %v, until: %s", clock(p.reached), failed, a.line)
				return
			}
		}
	}
}

// checkClear reports whether it could, which may take a verdict that is yet to come.
func (p *predicate) checkClear(a *arrival) (checked bool) {
	span, length := window{a.From, a.To}, int64(p.threshold.length)
	if p.unmeasuredDrift(a.From, a.Measured) {
		return true
	}
	for _, e := range p.epochs(false) {
		if span.within(e.window).length() <= 0 {
			continue
		}
		for _, held := range p.surelyHeld(e.parity, span.widened(p.memoryOfStretch()), 0) {
			held = held.within(e.window)
			// Where one member takes over from another, their dates may cross.
			hidden := func(firm window) bool { return firm.within(held).within(span).length() > 0 }
			hides := func(blur int64) bool { return slices.ContainsFunc(p.surelyHeld(e.parity, span, blur), hidden) }
			if held.length() <= length || !hidden(held) || !hides(p.blur(a)) {
				continue
			}
			// Only a stretch that has its own verdict may be dated so loosely.
			loose := p.blurOfEnds(a, held)
			own := func(from int64) bool { return held.widened(loose).overlaps(from, from) }
			switch misdated := !hides(loose); {
			case misdated && slices.ContainsFunc(p.onsets, own):
			case misdated && p.reached <= held.to:
				return false
			default:
				p.findings.broken(P3, "clear, though it held from %v: %s", held, a.line)
			}
		}
	}
	return true
}

func (p *predicate) takeThresholdViolation(a *arrival) {
	p.findings.checked(P2, 1)
	p.count(a)
	p.onsets = append(p.onsets, a.From)
	var intervals []*interval
	for _, cited := range a.Intervals {
		v := p.find(cited)
		switch {
		case v == nil && a.Late():
			// Its time has been forgotten.
			return
		case v == nil || !slices.Contains(p.members, int(v.process)) || slices.ContainsFunc(intervals, func(o *interval) bool { return o.process == v.process }):
			p.findings.broken(P2, "a violation cites an interval that was not sent, or none of another member: %s", a.line)
			return
		}
		intervals, p.cited = append(intervals, v), append(p.cited, v.eventID)
	}
	j := p.judgeIntervals(a, intervals)
	switch {
	case j.flaw != "":
		p.findings.broken(P2, "not a violation, as %s: %s; the truth is %s", j.flaw, a.line, j.evidence)
	case p.threshold.length > 0:
		p.checkStretch(a, intervals[0].channel%2)
	case a.Proven && !j.happened:
		p.findings.broken(P2, "proven, but it did not happen: %s; the truth is %s", a.line, j.evidence)
	}
	p.checkLabel(a, j)
}

// suffice reports whether the cited states make up the threshold under the rules of their time, and a sum's are cited as they must be.
func (p *predicate) suffice(a *arrival, intervals []*interval) bool {
	return slices.ContainsFunc(p.epochsOf(a), func(e epoch) bool {
		var terms []int
		total := 0
		for _, v := range intervals {
			terms = append(terms, p.threshold.term(v.channel, e.parity))
			total += terms[len(terms)-1]
		}
		largestFirst := slices.IsSortedFunc(terms, func(a, b int) int { return b - a })
		// The fifth release gives no total, and cites in the group's order.
		totalled := p.threshold.summed && (a.Total != 0 || !p.upgrades)
		return total >= p.threshold.need && !slices.Contains(terms, 0) && (!totalled || largestFirst && a.Total == float64(total))
	})
}

// checkStretch requires that a violation under `for` lasted that long: truly if it is proven, and otherwise as far as bounds can tell.
func (p *predicate) checkStretch(a *arrival, parity int16) {
	length, blur := int64(p.threshold.length), p.blur(a)
	loose := blur
	for _, m := range p.members {
		loose = max(loose, p.processes[m].longestWait(window{a.From, a.From + length}))
	}
	around, start := window{a.From - p.memoryOfStretch(), a.at}, window{a.From, a.From}.widened(blur)
	lasted := func(w window) bool { return w.length() >= length }
	stretches := slices.DeleteFunc(between(around, p.surelyFailed(parity, around, loose)), func(w window) bool {
		return !w.overlaps(start.from, start.to) || !lasted(w)
	})
	failures := func() []window {
		all := p.surelyFailed(parity, start.widened(2*length), 0)
		return all[:min(len(all), 8)]
	}
	truly := func(w window) bool { return slices.ContainsFunc(between(w, p.surelyFailed(parity, w, 0)), lasted) }
	switch {
	case len(stretches) == 0 && (a.Proven || !p.periods.near(badClock, a.From, p.members...)):
		p.findings.broken(P2, "a stretch that was over too soon, as it did not hold from %v: %s", failures(), a.line)
	case a.Proven && !slices.ContainsFunc(stretches, truly):
		p.findings.broken(P2, "proven, but it never held for so long, as it did not from %v: %s", failures(), a.line)
	}
	if a.Late() || p.previous == nil || p.previous.Status != verdict.Violated {
		return
	}
	blur = p.blurOfEnds(a, window{p.previous.From, a.From})
	both := window{p.previous.From + 2*blur, a.From}
	covers := func(w window) bool { return w.from <= both.from && both.to <= w.to }
	if both.length() > 0 && !anyOverlaps(p.changes, p.previous.From, a.From) && slices.ContainsFunc(p.surelyHeld(parity, both, blur), covers) {
		p.findings.broken(P4, "a stretch is reported twice, after %s: %s", p.previous.line, a.line)
	}
}
