package oracle_test

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/judge/detect"
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/oracle"
)

const (
	tick = int64(50 * time.Millisecond)
	// vacant is a rule that concerns nobody.
	vacant = "epsilon: 5ms\nfold: false\nrules:\n  - {name: vacant, over: all, processes: [z], when: p.channel == 1}\n"
)

// watch says how a detector follows a day, as its frames arrive.
type watch struct {
	// restores is the chance of a checkpoint and restore after each entry.
	restores float64
	// With shards, it is the one numbered shard, and gets the other shards' frames late.
	shard, shards int
	// expires lets go of all the history that it can.
	expires bool
	// begins, if set, is the true time at which the rules are added.
	begins int64
	// alters, if set, is the one rule that amendments touch. Each waits in a hold, in which the other judges on.
	alters string
	// count, if set, is the only rule.
	count *oracle.Count
	// lasting, if set, gives every rule a `for`.
	lasting *oracle.Lasting
}

// home spreads the actors over the shards, and leaves the bystanders with the first.
func (w watch) home(process string) int {
	if len(process) > 2 || process > "p2" {
		return 0
	}
	return int(process[1]-'0') % max(w.shards, 1)
}

func (w watch) owns(rule string, processes []string) bool {
	if rule == "busy" || len(processes) != 2 {
		return w.shard == 0
	}
	return w.shard == (w.home(processes[0])+w.home(processes[1]))%w.shards
}

// watcher is a watch in progress.
type watcher struct {
	watch
	*detect.Detector
	day      *oracle.Day
	config   detect.Config
	history  track.MemoryHistory
	rng      *rand.Rand
	now      int64
	editions int
	// date is that of the change that is held for, until the time comes.
	date, comes int64
	published   []oracle.Published
}

// follow returns the verdicts on the actors. It never tells the detector that the day is over.
func (w watch) follow(day *oracle.Day) (published []oracle.Published, err error) {
	defer func() {
		if r := recover(); r != nil {
			err = fmt.Errorf("panic: %v", r)
		}
	}()
	r := &watcher{watch: w, day: day, rng: rand.New(rand.NewPCG(day.Seed, 7)), now: day.Posts[0].At}
	r.start()
	posts := slices.Clone(day.Posts)
	for i := range posts {
		if home := w.home(posts[i].Process); home != w.shard {
			posts[i].At += int64(1+home+w.shard) * 30 * int64(time.Millisecond)
		}
	}
	slices.SortStableFunc(posts, func(a, b oracle.Post) int { return cmp.Compare(a.At, b.At) })
	for i := range posts {
		for r.now+tick <= posts[i].At {
			r.tick()
		}
		result := r.Add(&posts[i].Frame)
		if result.Status != track.Saved {
			return nil, fmt.Errorf("frame %v seq %d: status %v: %w", posts[i].Stream, posts[i].Seq, result.Status, result.Err)
		}
		r.history.Record(posts[i].Frame, result)
		r.settle()
	}
	return r.published, nil
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (r *watcher) edition(n int) []byte {
	if r.count != nil {
		return r.lasting.Rewrite(r.count.Edition(n))
	}
	return r.lasting.Rewrite(r.day.Edition(n))
}

func (r *watcher) start() {
	actors := r.day.Actors()
	bystander := func(process string) bool { return !slices.Contains(actors, process) }
	emit := func(v *verdict.Verdict) {
		kept, name := keep(v), *v.Predicate
		name.Processes = slices.DeleteFunc(slices.Clone(name.Processes), bystander)
		kept.Predicate, kept.Intervals = &name, slices.DeleteFunc(kept.Intervals, func(i verdict.Interval) bool { return bystander(i.Process) })
		if len(name.Processes) == len(v.Processes) || len(v.Processes) == len(actors)+r.day.Bystanders {
			r.published = append(r.published, oracle.Published{Verdict: kept, At: r.now})
		} else if v.Rule == "busy" && v.Status == verdict.Uncertain {
			r.published = append(r.published, oracle.Published{Verdict: keep(v), At: r.now})
		}
	}
	r.config = detect.Config{Rules: must(rules.Parse(r.edition(0), "")), History: &r.history, Emit: emit, EmitGroup: func(g *verdict.GroupClear) {
		g.Each(func(p *verdict.Predicate) bool { return !slices.ContainsFunc(p.Processes, bystander) }, emit)
	}}
	if r.begins != 0 {
		r.config.Rules = must(rules.Parse([]byte(vacant), ""))
	}
	if r.shards > 0 {
		r.config.Owns, r.config.Place = r.owns, r.home
		r.config.Copied = func(process string) bool { return r.home(process) != r.shard }
	}
	r.Detector = detect.New(r.config)
}

func (r *watcher) enact(after int64) {
	r.config.Rules = must(rules.Parse(r.edition(r.editions), ""))
	r.SetRules(r.config.Rules, r.day.ClusterTime(r.now)+after)
}

// amended returns the newest edition of the rule that is altered, and the first of the other.
func (r *watcher) amended() *rules.Set {
	set := must(rules.Parse(r.edition(0), ""))
	i := slices.IndexFunc(set.Rules, func(each rules.Rule) bool { return each.Name == r.alters })
	set.Rules[i] = must(rules.Parse(r.edition(r.editions), "")).Rules[i]
	return set
}

func (r *watcher) hold(after int64) {
	r.editions++
	r.Hold()
	r.date, r.comes = max(r.day.ClusterTime(r.now)+after, r.Floor()), r.now+int64(3*time.Second)
	if r.Exempt(r.config.Rules.Unchanged(r.amended())); !r.Exempts() {
		panic("no rule judges on")
	}
}

func (r *watcher) endHold() {
	r.config.Rules, r.comes = r.amended(), 0
	if from := r.SetMissedRules(r.config.Rules, r.date); from != r.date {
		panic(fmt.Sprint("the change is late by ", time.Duration(from-r.date)))
	}
	r.Release()
}

func (r *watcher) tick() {
	r.now += tick
	due := func(at int64) bool { return r.now-tick < at && at <= r.now }
	if due(r.begins) {
		r.enact(0)
	}
	for _, m := range r.day.Mishaps {
		switch {
		case m.Kind != oracle.Amend || !due(oracle.Origin+m.At) || r.now <= r.begins:
		case r.alters == "":
			r.editions++
			r.enact(m.Size)
		case r.comes == 0:
			r.hold(m.Size)
		}
	}
	if due(r.comes) {
		r.endHold()
	}
	r.Tick(time.Duration(tick))
	if r.settle(); r.expires && r.comes == 0 {
		for process, pos := range r.Needs(func(uint32) uint64 { return math.MaxUint64 }) {
			r.Expire(process, pos)
		}
	}
}

func (r *watcher) settle() {
	for steps := 0; must(r.Step()); steps++ {
		if steps == 100 {
			panic(fmt.Sprint("it never rests, at ", time.Duration(r.now-oracle.Origin)))
		}
	}
	if r.rng.Float64() < r.restores {
		r.Detector = must(detect.Restore(r.config, r.Checkpoint(nil)))
	}
}
