package api

import (
	"context"
	"slices"
	"strings"

	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// A misspelt name selects nothing, which would pass for good news. So a name that means nothing to the cluster is refused.

// checkFilter lets a follower name any process, since one that has yet to start may be in no rule so far.
func (s *server) checkFilter(ctx context.Context, filter Filter, follow bool) error {
	if err := s.checkRules(ctx, filter.Rules); err != nil {
		return err
	}
	check := func(process string, search Search) error {
		if follow && !strings.Contains(process, "*") {
			return nil
		}
		return s.checkCited(ctx, process, search)
	}
	for _, name := range filter.Processes {
		if err := check(name, Search{Among: []string{name}, Limit: 1}); err != nil {
			return err
		}
	}
	for _, name := range filter.Rules {
		// RULE/via/*, RULE/via/proof, RULE/via/shard-A-to-B and RULE/via/handover-N name no process.
		_, relay, via := strings.Cut(name, "/via/")
		if !via || relay == "*" || relay == verdict.LateProof || strings.HasPrefix(relay, "shard-") || strings.Contains(relay, "handover-") {
			continue
		}
		if err := check(relay, Search{Filter: Filter{Rules: []string{name}}, Limit: 1}); err != nil {
			return err
		}
	}
	return nil
}

// checkRules refuses a name that no rule has had.
func (s *server) checkRules(ctx context.Context, names []string) error {
	var inForce []string
	if set, _ := s.backend.Rules(); set != nil {
		for _, rule := range set.Rules {
			inForce = append(inForce, rule.Name)
		}
	}
	for _, name := range names {
		name, _, _ = strings.Cut(name, "/via/")
		if slices.Contains(inForce, name) {
			continue
		}
		ever, err := s.backend.RuleNames(ctx)
		switch {
		case slices.Contains(ever, name):
		case err != nil:
			return err
		default:
			return Errorf(CodeBadInput, "there is no rule %q; the rules are %s", name, strings.Join(inForce, ", "))
		}
	}
	return nil
}

// checkCited is checkProcess, unless the search finds a verdict. Those outlive both the rules and the memory of a name.
func (s *server) checkCited(ctx context.Context, name string, search Search) error {
	unknown := s.checkProcess(ctx, name)
	if unknown == nil {
		return nil
	}
	if found, err := s.backend.Newest(ctx, search); err != nil || len(found.Verdicts) > 0 {
		return err
	}
	return unknown
}

// checkProcess refuses a name that has saved nothing, and that the rules do not expect.
func (s *server) checkProcess(ctx context.Context, name string) error {
	// A pattern matches itself.
	if set, _ := s.backend.Rules(); set != nil && !strings.Contains(name, "*") && expects(set, name) {
		return nil
	}
	return s.checkSaved(ctx, name)
}

// checkSaved refuses a name that has saved nothing.
func (s *server) checkSaved(ctx context.Context, name string) error {
	switch known, current := s.backend.Positions(ctx, []string{name}, positionWait); {
	case len(known) > 0:
		return nil
	case !current:
		return Errorf(CodeNoQuorum, "the cluster cannot tell now whether there is a process %q", name)
	case strings.Contains(name, "*"):
		return Errorf(CodeNotFound, "there is no process %q; give each name in full, since patterns are not matched here", name)
	}
	return Errorf(CodeNotFound, "there is no process %q: it has no saved events; check its spelling", name)
}

func expects(set *rules.Set, process string) bool {
	return slices.ContainsFunc(set.AllEdges(), func(edge [2]string) bool { return edge[0] == process || edge[1] == process }) ||
		slices.ContainsFunc(set.Rules, func(r rules.Rule) bool { return r.Over != rules.Neighbours && r.Includes(process) })
}
