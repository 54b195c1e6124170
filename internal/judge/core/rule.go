package core

import (
	"errors"
	"fmt"

	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/counts"
	"github.com/skewmon/skewmon/internal/judge/core/kernel"
	"github.com/skewmon/skewmon/internal/judge/core/pairs"
	"github.com/skewmon/skewmon/internal/judge/core/timeline"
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

func newRule(env *kernel.Env, index int) (*rule, error) {
	base := kernel.Roster{Rule: env.Rules.Rules[index].Compiled(), Env: env, Index: index}
	base.Terms = timeline.Terms{MaxSilence: env.Rules.MaxSilence, Until: column.Dusk, GoesOn: func(*verdict.Predicate) bool { return true }}
	r := &rule{}
	switch {
	case base.Lasts:
		return nil, fmt.Errorf("rule %s: `for`: %w", base.Name, errors.ErrUnsupported)
	case base.Over == rules.All:
		r.kernel = counts.New(base)
	default:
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
	return r, nil
}

// byPattern reports whether one of its members can leave.
func (r *rule) byPattern(name string) bool { return r.listed != nil && !r.listed[name] }
