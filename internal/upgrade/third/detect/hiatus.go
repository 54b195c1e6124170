package detect

import (
	"slices"

	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// mostInHiatus is the most predicates of one rule that get a verdict on a hiatus.
const mostInHiatus = 1 << 16

// Hiatus is a time whose rules are lost. No others may judge it.
type Hiatus struct {
	d           *Detector
	from, until int64
	reported    map[identity]bool
}

// Hiatus ends every rule at one date, for a time that lasts until the next rules' date. The caller then sets those.
func (d *Detector) Hiatus(from int64, next *rules.Set, until int64) *Hiatus {
	h := &Hiatus{d, max(from, d.Floor()), until, map[identity]bool{}}
	if h.from < h.until {
		none := *next
		none.Rules, none.Edges = nil, nil
		d.SetRules(&none, h.from)
	}
	return h
}

// Report publishes the hiatus as a gap of a set's predicates. That is under RULE/via/*,
// since the time before it may have yet to be judged under their own names.
func (h *Hiatus) Report(set *rules.Set) {
	for _, spec := range set.Rules {
		h.report(set, &spec, h.d.ownedOf(set, &spec))
	}
}

// ReportLost is Report for the rules that only a lost version had, given its outline and the versions around it.
// Their edges stand for its own, and the first two members of a list for the rest.
func (h *Hiatus) ReportLost(outline *rules.Set, around []*rules.Set) {
	lost := *outline
	lost.Rules = slices.Clone(lost.Rules)
	for _, set := range around {
		lost.Edges = slices.Concat(lost.Edges, set.Edges)
		for _, known := range set.Rules {
			lost.Rules = slices.DeleteFunc(lost.Rules, func(r rules.Rule) bool { return r.Name == known.Name && r.Over == known.Over })
		}
	}
	h.Report(&lost)
	for _, spec := range lost.Rules {
		if len(spec.Processes) == 2 {
			h.report(&lost, &spec, [][]string{spec.Processes})
		}
	}
}

func (h *Hiatus) report(set *rules.Set, spec *rules.Rule, predicates [][]string) {
	r := &rule{terms: termsOf(set, spec)}
	for _, processes := range predicates {
		if id := identify(r.name, processes); h.from < h.until && !h.reported[id] {
			h.reported[id] = true
			h.d.config.Emit(&verdict.Verdict{
				Predicate: h.d.newName(r, r.name+"/via/*", slices.Clone(processes)),
				Status:    verdict.Uncertain, Reason: verdict.Gap, From: h.from, To: h.until,
				Message: "the shard missed the rules of this time, and they are no longer kept",
			})
		}
	}
}

// ownedOf lists the processes of a rule's predicates in this detector. If they are many, some stand for all.
func (d *Detector) ownedOf(set *rules.Set, spec *rules.Rule) (owned [][]string) {
	if spec.Over == rules.All {
		if members := d.membersOf(spec); len(members) > 0 && d.owns(spec.Name, members) {
			owned = append(owned, members)
		}
		return owned
	}
	pairs, whole := d.pairsOf(set, spec)
	for _, two := range pairs {
		if len(owned) < mostInHiatus && (!whole || d.owns(spec.Name, two[:])) {
			owned = append(owned, two[:])
		}
	}
	return owned
}
