package core

import (
	"github.com/skewmon/skewmon/internal/judge/core/kernel"
	"github.com/skewmon/skewmon/internal/model/rules"
)

// Ownership says which predicates a judge has, where several share the rules. The zero value has them all.
// Its answer for a predicate must stay the same until the next Divide, also after a restore.
type Ownership struct {
	// Shard tells this judge's verdicts of whole members from those of others.
	Shard int
	// Owns selects a predicate. For a rule over all it gets no processes.
	Owns func(rule string, processes []string) bool
	// Place puts each process in one of so many Places. Owns must treat those of one place alike.
	Place  func(process string) int32
	Places int
	// Elsewhere selects the processes whose events only other judges get. Its answer may also change with the rules.
	// Copied selects those too, and all others whose home is another judge.
	Elsewhere, Copied func(process string) bool
}

func (j *Judge) ownsWhole(r *rules.Rule) bool {
	return r.Over != rules.All || j.config.Owns == nil || j.config.Owns(r.Name, nil)
}

func (j *Judge) shareOwnership(env *kernel.Env, rule string) {
	o := j.config.Ownership
	env.Shard, env.Owns, env.Place, env.Places = o.Shard, nil, o.Place, o.Places
	if o.Owns != nil {
		env.Owns = func(processes []string) bool { return o.Owns(rule, processes) }
	}
}

// Divide keeps only some of the judge's predicates, and says nothing of the others. At a split, two judges
// are restored from one checkpoint, and each keeps its part. Together they publish what the one would have.
func (j *Judge) Divide(o Ownership) {
	j.config.Ownership = o
	for _, w := range j.workers {
		w.Trial.Walker.Elsewhere, w.Trial.Walker.Copied = o.Elsewhere, o.Copied
	}
	j.drop(func(r *rule) bool { return !j.ownsWhole(r.Rule) })
	for _, r := range j.rules {
		j.shareOwnership(r.Env, r.Name)
		if divisible, ok := r.kernel.(kernel.Divisible); ok {
			divisible.Divide()
		}
	}
}
