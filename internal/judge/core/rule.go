package core

import (
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/counts"
	"github.com/skewmon/skewmon/internal/judge/core/kernel"
	"github.com/skewmon/skewmon/internal/judge/core/pairs"
	"github.com/skewmon/skewmon/internal/judge/core/timeline"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// rule is a kernel, and what the judge keeps beside it. It lasts through the versions of the rules that leave its condition as it is.
type rule struct {
	*kernel.Roster
	kernel kernel.Kernel
	// version is that of its newest definition, and begins the label from which it judges, or Dawn.
	version  *version
	begins   int64
	patterns patterns
	// amendedAt is the date of the newest change of its members or edges, or Dawn.
	amendedAt int64
	// seating is set until all its members have their seats.
	seating *seating
	// next is the version at which it ends, if there is one. It has been ending since endedAt.
	next    *version
	endedAt time.Duration
	// follows says that it began while another of its name was kept.
	follows bool
	handover
	retained
	budget budget
	storm  storm
	// troubled is the label up to which its published verdicts have any violated or uncertain time.
	troubled int64
}

// newRule returns one with no members. They need a kernel's Admit.
func (j *Judge) newRule(v *version, name string) *rule {
	compiled := v.rule(name).Compiled()
	r := &rule{begins: column.Dawn, amendedAt: column.Dawn, troubled: column.Dawn, retained: retained{expired: column.Dawn, lost: column.Dawn}, budget: newBudget(compiled)}
	env := &kernel.Env{Host: host{j, r}, Rules: v.set, LargeGroup: j.config.LargeGroup, Shard: j.config.Shard, EmitGroup: j.config.EmitGroup}
	j.shareOwnership(env, name)
	base := kernel.Roster{Rule: compiled, Env: env, Index: j.store.AddRule(compiled), Hold: column.Dusk, Front: column.Dusk, Ready: column.Dawn, Heard: column.Dawn, Pace: kernel.Slice}
	base.Terms = termsOf(&base)
	base.GoesOn = r.goesOn
	base.HeldSince = func(p *verdict.Predicate, label int64) int64 { return j.earlier.heldSince(compiled, p, label) }
	if base.Over == rules.All {
		r.kernel = counts.New(base)
	} else {
		r.kernel = pairs.New(base)
	}
	r.Roster = r.kernel.Base()
	r.define(v)
	r.patterns.change(compiled, column.Dawn)
	return r
}

// define has the rule go by a version, in which its condition must be the same.
func (r *rule) define(v *version) {
	if r.version != nil {
		// The classes of states stay as they are.
		greatest := r.Greatest
		r.Rule = v.rule(r.Name).Compiled()
		r.Greatest = greatest
	}
	r.version, r.Env.Rules, r.MaxSilence = v, v.set, v.set.MaxSilence
}

// inGroup reports whether a process is a member, unless the rule has a topology.
func inGroup(r *rules.Rule, name string) bool { return r.Over != rules.Neighbours && r.Includes(name) }

func termsOf(r *kernel.Roster) timeline.Terms {
	set, index := r.Env.Rules, r.Index
	t := timeline.Terms{Abandoned: column.Dawn, Since: column.Dawn, Until: column.Dusk, Stretches: r.Lasts, Length: int64(r.For), Drift: int64(set.DriftIn(r.For))}
	switch {
	case r.Counts():
		t.Form = timeline.Count
	case r.Over == rules.All:
		t.Form = timeline.All
	}
	if r.Over == rules.All && r.Sum == "" {
		// Each member is tested alone, so any state that passes serves.
		t.Serves = func(reader *column.Reader, state, _ event.State) bool {
			holds, err := reader.Matcher(index).One(state)
			return holds && err == nil
		}
	} else if r.Lasts {
		alike := r.Alike()
		t.Serves = func(_ *column.Reader, state, cited event.State) bool { return alike(state, cited) }
	}
	return t
}

// goesOn reports whether the next version may have the members of one of its predicates, under other terms.
func (r *rule) goesOn(p *verdict.Predicate) bool {
	if r.next == nil {
		return true
	}
	next := r.next.rule(r.Name)
	return next != nil && next.Over == r.Over && (r.Over == rules.Neighbours || mayHave(next, p))
}

// mayHave reports whether a rule over a group allows a predicate's members, and those alone.
func mayHave(r *rules.Rule, p *verdict.Predicate) bool {
	switch {
	case slices.ContainsFunc(p.Processes, func(name string) bool { return !inGroup(r, name) }):
		return false
	case r.Over == rules.All:
		return hasAll(p.Processes, r.Processes)
	}
	return len(p.Processes) == 1 || r.Groups.Pairs(p.Processes[0], p.Processes[1])
}

func hasAll(names, wanted []string) bool {
	has := make(map[string]bool, len(names))
	for _, name := range names {
		has[name] = true
	}
	return !slices.ContainsFunc(wanted, func(name string) bool { return !has[name] })
}
