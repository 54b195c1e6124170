package fence

import (
	"slices"

	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// This file says whether one of the new judge's violations is saved. If it cannot tell, the violation is news: a repeat is better than a loss.

// AllowForOtherDates is for verdicts of the fifth release's judge, which cites other witnesses of a group and dates them up to an epsilon apart.
func (f *Fence) AllowForOtherDates() { f.datesApart = true }

// find returns the index of the saved finding that a violation repeats, or -1.
func (f *Fence) find(found []finding, v *verdict.Verdict) int {
	if len(found) == 0 {
		return -1
	}
	cites := f.citesOf(v)
	if v.Late() && v.Extends() {
		// It cites a saved violation on purpose. Its time is the news.
		return slices.IndexFunc(found, func(s finding) bool { return s.cites == cites && s.from <= v.From && v.Until <= s.to })
	}
	i := slices.IndexFunc(found, func(s finding) bool { return s.cites == cites && s.isAsCertainAs(v) })
	if i < 0 {
		i = slices.IndexFunc(found, func(s finding) bool { return s.folded && s.from <= v.From && v.From < s.to })
	}
	switch {
	case i >= 0, f.form(baseRule(v)) == Pair:
		return i
	case v.Late() && !namesProof(v):
		// It needs a member or a relay that the saved ones lacked.
		return -1
	case !f.datesApart && !f.is(Stretch, v):
		return containing(found, v)
	}
	if i = slices.IndexFunc(found, func(s finding) bool { return s.sharesTimeWith(v) && s.isAsCertainAs(v) }); i >= 0 && outlasts(v, found[i:]) {
		return -1
	}
	return i
}

func namesProof(v *verdict.Verdict) bool {
	proof := *v
	proof.Proven = true
	return past.Confirms(&proof)
}

// containing returns the first of some saved violations that have ended, and leave none of a witness's time uncovered, or -1.
func containing(found []finding, v *verdict.Verdict) int {
	first, reached := -1, v.From
	for i, s := range found {
		if s.open || s.from > reached || s.to <= reached || !s.isAsCertainAs(v) {
			continue
		}
		if first < 0 {
			first = i
		}
		if reached = s.to; reached >= past.CitedEnd(v) {
			return first
		}
	}
	return -1
}

func (s finding) isAsCertainAs(v *verdict.Verdict) bool { return !s.possible || !v.Proven }

// outlasts reports whether a witness goes on after the first of some saved violations, and those that follow that at once.
func outlasts(v *verdict.Verdict, found []finding) bool {
	slack, reached := int64(v.Epsilon), found[0].from
	for _, s := range found {
		if s.from > reached+slack {
			continue
		}
		if reached = max(reached, s.to); s.open || reached+slack >= past.CitedEnd(v) {
			return false
		}
	}
	return true
}

// sharesTimeWith reports whether another witness is of the same violation. One that only lies near it may be one that the old judge lacked a member for.
func (s finding) sharesTimeWith(v *verdict.Verdict) bool {
	slack := int64(v.Epsilon)
	if s.open {
		s.to += slack
	}
	return !s.folded && v.From < s.to && s.from <= v.From+min((past.CitedEnd(v)-v.From)/2, slack)
}

// repeats reports whether a violation is a saved one.
func (f *Fence) repeats(p post, v *verdict.Verdict) bool {
	base := f.nameOf(baseRule(v), v.Processes)
	found := f.findings[base]
	i := f.find(found, v)
	if i < 0 {
		return false
	}
	f.regainRest(found[i], v)
	switch {
	case found[i].folded:
		if found[i].to >= p.published() && found[i].cites == f.citesOf(v) {
			f.noteSaid(base)
		}
	case f.is(Wide, v):
		found[i].cited = found[i].cited || found[i].cites == f.citesOf(v)
	default:
		found[i].cited = true
		f.keepFindings(base, withoutOldCited(found, i))
	}
	return true
}

// mostCited is how far a pair's findings are kept behind the one that the new judge has come to. Its intervals have long ended by then.
const mostCited = 64

// withoutOldCited keeps the search short, however many violations a pair has.
func withoutOldCited(found []finding, at int) []finding {
	if i := slices.IndexFunc(found[:max(at-mostCited, 0)], func(s finding) bool { return s.cited }); i >= 0 {
		return slices.Delete(found, i, i+1)
	}
	return found
}

// confirm publishes the new judge's proof of a stretch that is saved without one, as readers expect a late proof.
func (f *Fence) confirm(v *verdict.Verdict, emit func(*verdict.Verdict)) {
	if !v.Proven || v.Folded || !f.is(Stretch, v) {
		return
	}
	found, proof := f.findings[f.nameOf(baseRule(v), v.Processes)], *v
	proof.Proven = false
	i := f.find(found, &proof)
	if i < 0 || found[i].late || f.find(found, v) >= 0 {
		return
	}
	proof.Predicate, proof.From, proof.Proven = f.named(baseRule(v)+verdict.Via+verdict.LateProof, v.Predicate), found[i].from, true
	if proof.Until = 0; proof.From != v.From {
		// Margins are counted from a verdict's start.
		proof.Margins = verdict.Margins{}
	}
	if proof.From < f.postOf(proof.Predicate).newest {
		proof.Predicate = f.named(verdict.ProofApart(baseRule(v), proof.From), v.Predicate)
	}
	found[i].possible = false
	f.Saved(&proof)
	emit(&proof)
}
