package node

import (
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/standing"
	"github.com/skewmon/skewmon/internal/serve/api"
)

// addUpRules gives a line for each rule in force, and for any other that has time left to judge.
// Unless the parts are whole, none can be called clear or empty.
func addUpRules(inForce *rules.Set, parts []standing.Rule, whole bool) (lines []api.RuleStatus) {
	var totals []standing.Rule
	indexes := map[string]int{}
	total := func(name string) *standing.Rule {
		if _, known := indexes[name]; !known {
			indexes[name], totals = len(totals), append(totals, standing.NewRule(name))
		}
		return &totals[indexes[name]]
	}
	for i := range inForce.Rules {
		total(inForce.Rules[i].Name)
	}
	for _, part := range parts {
		if _, known := indexes[part.Name]; known || part.Predicates > 0 {
			total(part.Name).Include(part)
		}
	}
	for _, r := range totals {
		line := api.RuleStatus{
			Rule: r.Name, Members: r.Members, Predicates: r.Predicates, Violated: r.Violated, LastViolated: r.Lapsed, Uncertain: r.Uncertain, Waiting: r.Stalled,
		}
		switch {
		case !whole:
		case r.Predicates == 0:
			line.Warning = api.NoPredicate
		case r.Decided > past.Earliest:
			if line.DecidedTo = api.Time(r.Decided); r.Clear() {
				line.ClearSince = api.Time(r.Untroubled)
			}
		}
		lines = append(lines, line)
	}
	return lines
}

// mergeRules adds the shards' parts of each rule to the status.
func mergeRules(status *api.Status, inForce *rules.Set, limit int, parts []api.Status) {
	var ofRules []standing.Rule
	whole := len(status.Stale) == 0
	for _, part := range parts {
		// An earlier release's judge does not count by rule.
		whole = whole && (part.Counts.Predicates == 0 || len(part.RuleParts) > 0)
		ofRules = append(ofRules, part.RuleParts...)
		status.Unread.Count += part.Unread.Count
		status.Unread.Processes = firstOf(union(status.Unread.Processes, part.Unread.Processes), limit)
	}
	status.ByRule = addUpRules(inForce, ofRules, whole)
}

// collectRules gives each rule of the shard a series, so that one with no predicate shows as 0.
func (h *held) collectRules(s scrape) {
	report := h.Machine.Report(0)
	all := slices.Clone(report.Rules)
	if set := h.Machine.Rules().Set; set != nil {
		for i := range set.Rules {
			if name := set.Rules[i].Name; !slices.ContainsFunc(report.Rules, func(r standing.Rule) bool { return r.Name == name }) {
				all = append(all, standing.NewRule(name))
			}
		}
	}
	put(s, "unread_processes", "Running processes that no rule reads.", len(report.Unread))
	for _, r := range all {
		ofRule := scrape{s.out, prometheus.Labels{"shard": s.labels["shard"], "rule": r.Name}}
		put(ofRule, "rule_members", "Processes that the rule reads.", r.Members)
		put(ofRule, "rule_predicates", "Predicates of the rule.", r.Predicates)
		if r.Predicates > 0 && r.Decided > past.Earliest {
			put(ofRule, "rule_decided_timestamp_seconds", "The time up to which all the rule's predicates are judged.", float64(r.Decided)/1e9)
		}
		for status, n := range map[string]int{"violated": r.Violated, "last_violated": r.Lapsed, "uncertain": r.Uncertain, "waiting": r.Stalled} {
			labels := prometheus.Labels{"shard": s.labels["shard"], "rule": r.Name, "status": status}
			put(scrape{s.out, labels}, "predicates", "Predicates that are so now. One that waits may also be violated or uncertain.", n)
		}
	}
}
