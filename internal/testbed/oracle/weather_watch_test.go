package oracle_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
	"github.com/skewmon/skewmon/internal/testbed/oracle"
)

const (
	tick = int64(50 * time.Millisecond)
	// vacant is a rule that concerns nobody.
	vacant = "epsilon: 5ms\nfold: false\nrules:\n  - {name: vacant, over: all, processes: [z], when: p.channel == 1}\n"
)

// watch says how a judge follows a day, as its frames arrive.
type watch struct {
	// restores is the chance of a checkpoint and restore after each entry.
	restores float64
	// expires lets go of all the history that it can, but for the last second's.
	expires bool
	// begins, if set, is the true time at which the rules are added.
	begins int64
	// count, if set, is the only rule.
	count *oracle.Count
	// lasting, if set, gives every rule a `for`.
	lasting *oracle.Lasting
}

// watcher is a watch in progress.
type watcher struct {
	watch
	*coretest.Rig
	day       *oracle.Day
	rng       *rand.Rand
	now       int64
	editions  int
	published []oracle.Published
}

// follow returns the verdicts on the actors. It never tells the judge that the day is over.
func (w watch) follow(t *testing.T, day *oracle.Day) []oracle.Published {
	r := &watcher{watch: w, day: day, rng: rand.New(rand.NewPCG(day.Seed, 7)), now: day.Posts[0].At}
	first := r.edition()
	if r.begins != 0 {
		first = vacant
	}
	r.Rig = coretest.NewRig(t, first, core.Config{})
	for _, post := range day.Posts {
		for r.now+tick <= post.At {
			r.tick()
		}
		r.Put(post.Frame)
		r.settle()
	}
	return r.published
}

func (r *watcher) edition() string {
	if r.count != nil {
		return string(r.lasting.Rewrite(r.count.Edition(r.editions)))
	}
	return string(r.lasting.Rewrite(r.day.Edition(r.editions)))
}

func (r *watcher) tick() {
	r.now += tick
	due := func(at int64) bool { return r.now-tick < at && at <= r.now }
	if due(r.begins) {
		r.SetRules(r.edition(), r.day.ClusterTime(r.now))
	}
	for _, m := range r.day.Mishaps {
		if m.Kind == oracle.Amend && due(oracle.Origin+m.At) && r.now > r.begins {
			r.editions++
			r.SetRules(r.edition(), r.day.ClusterTime(r.now)+m.Size)
		}
	}
	r.Tick(time.Duration(tick))
	r.settle()
	if r.expires && r.now/tick%10 == 0 {
		r.Expire(r.day.ClusterTime(r.now) - int64(time.Second))
	}
}

func (r *watcher) settle() {
	if r.Steps(1000) {
		r.Fatal("it never rests, at ", time.Duration(r.now-oracle.Origin))
	}
	r.collect()
	if r.rng.Float64() < r.restores {
		r.Restore()
	}
}

// collect takes the new verdicts that concern the actors, without the bystanders.
func (r *watcher) collect() {
	actors := r.day.Actors()
	bystander := func(process string) bool { return !slices.Contains(actors, process) }
	for _, v := range r.Verdicts {
		own, name := v, *v.Predicate
		name.Processes = slices.DeleteFunc(slices.Clone(name.Processes), bystander)
		own.Predicate, own.Intervals = &name, slices.DeleteFunc(slices.Clone(v.Intervals), func(i verdict.Interval) bool { return bystander(i.Process) })
		if len(name.Processes) == len(v.Processes) || len(v.Processes) == len(actors)+r.day.Bystanders {
			r.published = append(r.published, oracle.Published{Verdict: own, At: r.now})
		} else if v.Rule == "busy" && v.Status == verdict.Uncertain {
			r.published = append(r.published, oracle.Published{Verdict: v, At: r.now})
		}
	}
	r.Verdicts = r.Verdicts[:0]
}
