package explain

import (
	"cmp"
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// TermRanker makes the violations of sums fit to show, where the judge has cited their members in the group's order, and given
// no total. The first few are then seldom the cause. The zero value is ready.
type TermRanker struct{ summers map[*rules.Rule]*rules.Summer }

// Unranked returns the rule of a sum's violation that has no total, and nil for any other verdict.
func Unranked(set *rules.Set, v *verdict.Verdict) *rules.Rule {
	if v.Status != verdict.Violated || v.Total != 0 {
		return nil
	}
	if rule := ruleOf(set, v); rule != nil && rule.Sum != "" {
		return rule
	}
	return nil
}

// Rank returns the verdict with its largest terms first, and their total. The rules are those that it was decided under.
func (r *TermRanker) Rank(set *rules.Set, v *verdict.Verdict) *verdict.Verdict {
	rule := Unranked(set, v)
	if rule == nil {
		return v
	}
	if r.summers == nil {
		r.summers = map[*rules.Rule]*rules.Summer{}
	}
	if r.summers[rule] == nil {
		r.summers[rule] = rule.NewSummer()
	}
	ranked, terms := *v, map[string]float64{}
	for _, cited := range v.Intervals {
		if weight, _ := r.summers[rule].Weight(cited.State); weight > 0 {
			terms[cited.Process] = r.summers[rule].Term(cited.State)
			ranked.Total = min(ranked.Total+terms[cited.Process], math.MaxFloat64)
		}
	}
	ranked.Intervals = slices.SortedStableFunc(slices.Values(v.Intervals), func(a, b verdict.Interval) int {
		return cmp.Compare(terms[b.Process], terms[a.Process])
	})
	return &ranked
}
