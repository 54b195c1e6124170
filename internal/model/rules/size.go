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
	// assuredPredicates is how many a set of rules may have, however large the others' groups have grown.
	assuredPredicates = maxPredicates / 100
)

// CheckSize says whether the rules make too many predicates, when their patterns are matched against the given processes.
//
// Groups grow with no change of rules. So what the rules before them, which may be nil, make already is no reason to refuse them.
// Nor is it one to keep a set of rules from its assured share.
func (s *Set) CheckSize(processes []string, before *Set) error {
	now, was := s.size(processes), before.size(processes)
	for i := range s.Rules {
		if name := s.Rules[i].Name; now.groups[name] > max(MaxPairGroup, was.groups[name]) {
			return fmt.Errorf("a rule over pairs may have %d processes, and %q would have %d", MaxPairGroup, name, now.groups[name])
		}
	}
	assured := assuredPredicates
	if before == nil {
		assured = 0
	}
	for part, predicates := range now.parts {
		if now.total > maxPredicates && predicates > max(was.parts[part], assured) {
			return fmt.Errorf("the rules make %d predicates; the limit is %d", now.total, maxPredicates)
		}
	}
	return nil
}

// size counts predicates in all and for each set of rules, and the members of each rule over pairs.
type size struct {
	total         int
	parts, groups map[string]int
}

func (s *Set) size(processes []string) size {
	z := size{parts: map[string]int{}, groups: map[string]int{}}
	for i := 0; s != nil && i < len(s.Rules); i++ {
		r, predicates := &s.Rules[i], 1
		switch r.Over {
		case Neighbours:
			predicates = len(s.GraphOf(r).Edges)
		case Pairs:
			n := r.GroupSize(processes)
			z.groups[r.Name], predicates = n, min(n*(n-1)/2, raisedPairs)
		case All:
		}
		z.total, z.parts[r.Part()] = z.total+predicates, z.parts[r.Part()]+predicates
	}
	return z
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
