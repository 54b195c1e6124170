package verify

import (
	"slices"
	"time"
)

// truth is a violation that really happened.
type truth struct {
	window
	citation citation
}

// sweep walks the members' closed intervals in true time, and notes each set of
// them that matched at one moment.
func (p *predicate) sweep() {
	if p.abandoned {
		return
	}
	var current [groupSize]*interval
	intervals := current[:len(p.members)]
	for i := range intervals {
		if intervals[i] = p.under(i); intervals[i] == nil {
			return
		}
	}
	for {
		if p.matches(intervals) {
			p.owe(intervals)
		}
		first := 0
		for i, v := range intervals {
			if v.to < intervals[first].to {
				first = i
			}
		}
		p.swept = intervals[first].to
		p.cursors[first]++
		if intervals[first] = p.under(first); intervals[first] == nil {
			return
		}
	}
}

// under returns the interval under a member's cursor, if it has closed.
func (p *predicate) under(member int) *interval {
	sender := p.processes[p.members[member]]
	p.cursors[member] = max(p.cursors[member], sender.forgotten)
	if p.cursors[member] >= sender.closed() {
		return nil
	}
	return &sender.intervals[p.cursors[member]-sender.forgotten]
}

func (p *predicate) owe(intervals []*interval) {
	t := truth{window: window{0, forever}}
	for i, v := range intervals {
		if !v.fromExact {
			return
		}
		t.from, t.to, t.citation[i] = max(t.from, v.from), min(t.to, v.surelyUntil()), v.eventID
	}
	if t.from < t.to {
		p.owed = append(p.owed, t)
	}
}

// collect demands a verdict for each true violation that ended before a time.
func (p *predicate) collect(before int64) {
	n := 0
	for ; n < len(p.owed) && p.owed[n].to < before; n++ {
		if _, ok := p.reported[p.owed[n].citation]; !ok {
			p.unreported(p.owed[n])
		}
		p.checkNotClear(p.owed[n])
	}
	p.findings.checked(P3, n)
	p.owed = p.owed[n:]
}

// checkNotClear requires that no clear span reaches into a true violation. A report of its start does not excuse that.
func (p *predicate) checkNotClear(t truth) {
	if t.to-t.from <= 2*p.slack {
		return
	}
	intervals, ok := p.intervalsOf(t.citation)
	if !ok || slices.ContainsFunc(intervals, p.maybeUnsaved) || trueSkew(intervals) > epsilon {
		return
	}
	for _, s := range p.clears {
		slack := p.slack
		if !s.measured {
			slack += coarsest
		}
		if min(s.to, t.to-slack)-max(s.from, t.from+slack) > 0 {
			p.findings.broken(P3, "%s is clear from %s to %s, while it held: %s", p.key, clock(s.from), clock(s.to), p.describeAll(intervals))
		}
	}
}

// trueSkew is the most by which the errors of the intervals' readings differ.
func trueSkew(intervals []*interval) time.Duration {
	least, most := int64(forever), int64(-forever)
	for _, v := range intervals {
		least, most = min(least, v.start-v.from, v.end-v.to), max(most, v.start-v.from, v.end-v.to)
	}
	return time.Duration(most - least)
}

// unreported looks for a reason why a true violation needed no report of its own.
func (p *predicate) unreported(t truth) {
	intervals, ok := p.intervalsOf(t.citation)
	if !ok {
		return
	}
	declared := !slices.ContainsFunc(p.clears, func(s clearSpan) bool { return s.measured && s.overlaps(t.from, t.to) })
	switch r := p.relayed[t.citation]; {
	case slices.ContainsFunc(intervals, p.maybeUnsaved):
		p.tally.Unsaved++
	case p.wide:
		p.checkWitnessed(t, intervals)
	case r != nil:
		r.owed = true
	case p.inDoubt(t), apart(intervals) > epsilon && p.unmeasuredDrift(t.from, !declared):
		p.tally.InDoubt++
	default:
		p.findings.broken(P3, "%s: never reported: %s", p.key, p.describeAll(intervals))
	}
}

// maybeUnsaved reports whether a crash came before all of an interval was acknowledged.
func (p *predicate) maybeUnsaved(v *interval) bool {
	sender := p.processes[v.process]
	return sender.ended(v.eventID) && v.closeSeq > sender.streams[v.stream].acked
}

func (p *predicate) inDoubt(t truth) bool {
	return anyOverlaps(p.doubts, t.from-p.slack, t.to+p.slack) || anyOverlaps(p.doubts, t.from, t.to+p.misdating(t.window))
}

// checkWitnessed holds a wide rule to its weaker duty: it need not report every
// set of intervals, but none may lie within a clear span.
func (p *predicate) checkWitnessed(t truth, intervals []*interval) {
	for _, s := range p.clears {
		if s.from < t.from-p.slack && t.from+p.slack < s.to {
			p.findings.broken(P3, "%s is clear from %s to %s, but it held: %s", p.key, clock(s.from), clock(s.to), p.describeAll(intervals))
		}
	}
}
