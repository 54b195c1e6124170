//go:build unix

package main

import (
	"math"
	"slices"
)

// A count, a sum or a rule with `for` owes no particular witness. So its
// verdicts are compared with the record by the time that they stand for.

// claim is a violation, and the time that it stands for, with room for the error of its dates.
type claim struct {
	*verdict
	span
}

// claims returns a predicate's violations. A witness stands for the time that its
// intervals share, and a stretch for the time until the next verdict.
func (f *fleet) claims(p predicate, verdicts []*verdict) (list []claim) {
	for i, v := range verdicts {
		if v.Status != "violated" {
			continue
		}
		s := span{v.From.UnixNano(), math.MaxInt64 / 2}
		if p.lasts == 0 {
			for _, in := range v.Intervals {
				s.to = min(s.to, f.byName[in.Process].during(in.Seq).to)
			}
		} else if next := slices.IndexFunc(verdicts[i+1:], func(w *verdict) bool { return w.Rule == v.Rule }); next >= 0 {
			s.to = verdicts[i+1+next].From.UnixNano()
		}
		list = append(list, claim{v, span{s.from, max(s.from, s.to)}.widened(epsilon)})
	}
	return list
}

// checkClaimed holds P3 for a true violation, which had happened by the end of s.
func checkClaimed(p predicate, s span, claims []claim, doubts spans, outages []span) {
	i := slices.IndexFunc(claims, func(c claim) bool { return c.meets(s) })
	switch {
	case doubts.touch(s.widened(epsilon)):
	case i < 0:
		fail("P3: no verdict stands for a true violation", p.name, p.group, s)
	case wait(claims[i].verdict, s.to, outages) > reportWithin:
		fail("P3: reported after more than 10 s", claims[i].verdict)
	}
}

// checkProofs requires a proof wherever the towers that report offsets make one by themselves, with no change among them.
func (f *fleet) checkProofs(p predicate, claims []claim, doubts spans) {
	exact := slices.DeleteFunc(slices.Clone(p.group), func(name string) bool { return !f.byName[name].exact() })
	if len(exact) == 0 || !p.partial && len(exact) < len(p.group) {
		return
	}
	for m := range f.moments(predicate{p.rule, exact}) {
		// Uncertain time starts a new stretch, but hides no witness of a count.
		if !m.violated || m.within(f.common(p.group)).length() <= p.lasts+2*offsetWidth || p.lasts > 0 && doubts.touch(m.span) {
			continue
		}
		count("proofs that were owed by "+p.name, 1)
		if !slices.ContainsFunc(claims, func(c claim) bool { return c.meets(m.span) && c.Certainty == "proven" }) {
			fail("a violation that offsets prove is not proven", p.name, p.group, m.span)
		}
	}
}

// checkCount requires a timely witness for each time that a count or sum was over its limit.
func (f *fleet) checkCount(p predicate, verdicts []*verdict, outages []span) {
	claims := f.claims(p, verdicts)
	clears, doubts := split(verdicts)
	f.checkDoubtful(p, clears)
	for _, s := range f.stretches(p) {
		checkClaimed(p, s, claims, doubts, outages)
	}
	f.checkProofs(p, claims, doubts)
}

// checkDoubtful requires that no time is clear in which members that were away, or on a bad clock, could have made up the violation.
func (f *fleet) checkDoubtful(p predicate, clears spans) {
	for m := range f.moments(p) {
		if m.violated || !f.doubtfulSuffice(p, m) {
			continue
		}
		count("moments at which doubtful members could make up a count", 1)
		if clears.reachInto(m.span) {
			fail("a count is clear though doubtful members could make it up", p, m.span)
		}
	}
}

// doubtfulSuffice reports whether a predicate would hold at a moment, were its doubtful members all on some one channel.
func (f *fleet) doubtfulSuffice(p predicate, m moment) bool {
	channels := make([]int64, len(p.group))
	for assumed := range int64(usualChannels) {
		for k, name := range p.group {
			t := f.byName[name]
			channels[k] = t.events[m.at[k]].channel
			if channels[k] == noState || t.skewed != nil && t.skewed(m.from-epsilon) && t.skewed(m.to+epsilon) {
				channels[k] = assumed
			}
		}
		if p.holds(channels) {
			return true
		}
	}
	return false
}

// checkLasting holds what `for` promises.
func (f *fleet) checkLasting(p predicate, verdicts []*verdict, outages []span) {
	claims := f.claims(p, verdicts)
	clears, doubts := split(verdicts)
	long := slices.DeleteFunc(f.stretches(p), func(s span) bool { return s.length() < p.lasts })
	count("true violations of "+p.name, len(long))
	for _, s := range long {
		if clears.reachInto(s) {
			fail("P3: a stretch that lasted lies in a clear span", p.name, p.group, s)
		}
		checkClaimed(p, span{s.from, s.from + p.lasts}, claims, doubts, outages)
		inside := func(c claim) bool { return s.widened(-epsilon).has(c.From.UnixNano()) }
		if slices.ContainsFunc(claims, inside) && !doubts.touch(s) {
			fail("a verdict begins in the middle of a stretch", p.name, p.group, s)
		}
	}
	// No timing within epsilon bridges so long a break.
	const longestBreak = 4 * epsilon
	var breaks []span
	for m := range f.moments(p) {
		if !m.violated && m.length() > longestBreak {
			breaks = append(breaks, m.widened(-2*epsilon))
		}
	}
	common := f.common(p.group)
	for _, c := range claims {
		needed := span{c.From.UnixNano(), c.From.UnixNano() + p.lasts}
		switch {
		case slices.ContainsFunc(breaks, needed.widened(-epsilon).meets):
			fail("P2: a stretch cannot have lasted", c.verdict)
		case p.partial && c.within(common) != c.span:
			// The record of a group has only the time that all its members share.
		case c.Certainty == "proven" && !slices.ContainsFunc(long, func(s span) bool { return c.within(s).length() >= p.lasts }):
			fail("a proven stretch did not last", c.verdict)
		}
	}
	f.checkProofs(p, claims, doubts)
}
