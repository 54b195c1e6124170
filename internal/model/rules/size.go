package rules

import "fmt"

// Every replica holds every predicate of its shard in memory. Rules that exhausted
// it would do so again at each restart, so their size is limited.
const (
	// MaxPairGroup is the most members of a rule over pairs.
	MaxPairGroup = 50_000
	// raisedPairs is how many of its pairs are taken to match or be in doubt at once. Only those take memory.
	raisedPairs   = 2_000_000
	maxTwoHops    = 2_000_000
	maxPredicates = 8_000_000
)

// CheckSize says whether the rules make too many predicates, when their patterns
// are matched against the given processes.
func (s *Set) CheckSize(processes []string) error {
	total := 0
	for i := range s.Rules {
		switch r := &s.Rules[i]; r.Over {
		case Neighbours:
			total += len(s.GraphOf(r).Edges)
		case Pairs:
			n := r.GroupSize(processes)
			if n > MaxPairGroup {
				return fmt.Errorf("a rule over pairs may have %d processes, and %q would have %d", MaxPairGroup, r.Name, n)
			}
			total += min(n*(n-1)/2, raisedPairs)
		case All:
			total++
		}
	}
	if total > maxPredicates {
		return fmt.Errorf("the rules make %d predicates; the limit is %d", total, maxPredicates)
	}
	return nil
}

// GroupSize counts the names that the rule lists, and those of the processes that only its patterns match.
func (r *Rule) GroupSize(processes []string) int {
	n := len(r.Processes)
	for i := 0; i < len(processes) && len(r.Patterns) > 0; i++ {
		if !r.members[processes[i]] && r.Includes(processes[i]) {
			n++
		}
	}
	return n
}
