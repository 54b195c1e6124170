package core

import (
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/counts"
	"github.com/skewmon/skewmon/internal/judge/core/kernel"
	"github.com/skewmon/skewmon/internal/judge/core/pairs"
	"github.com/skewmon/skewmon/internal/judge/core/timeline"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// rule is one version of one rule.
type rule struct {
	*kernel.Roster
	kernel kernel.Kernel
	// listed has the names that it gives, if it has patterns too.
	listed map[string]bool
	// inGraph has the processes of its topology.
	inGraph map[string]bool
}

func newRule(env *kernel.Env, index int) *rule {
	base := kernel.Roster{Rule: env.Rules.Rules[index].Compiled(), Env: env, Index: index}
	base.Terms = termsOf(&base)
	r := &rule{}
	if base.Over == rules.All {
		r.kernel = counts.New(base)
	} else {
		r.kernel = pairs.New(base)
	}
	r.Roster = r.kernel.Base()
	if len(r.Patterns) > 0 {
		r.listed = map[string]bool{}
		for _, name := range r.Processes {
			r.listed[name] = true
		}
	}
	if r.Over == rules.Neighbours {
		r.inGraph = map[string]bool{}
		for _, e := range env.Rules.GraphOf(r.Rule).Edges {
			r.inGraph[e[0]], r.inGraph[e[1]] = true, true
		}
	}
	return r
}

// byPattern reports whether one of its members can leave.
func (r *rule) byPattern(name string) bool { return r.listed != nil && !r.listed[name] }

func termsOf(r *kernel.Roster) timeline.Terms {
	set, index := r.Env.Rules, r.Index
	t := timeline.Terms{MaxSilence: set.MaxSilence, Since: column.Dawn, Until: column.Dusk, GoesOn: func(*verdict.Predicate) bool { return true }}
	t.Stretches, t.Length, t.Drift = r.Lasts, int64(r.For), int64(set.DriftIn(r.For))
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
