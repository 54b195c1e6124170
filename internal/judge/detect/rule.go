package detect

import (
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

const (
	never = uint16(rules.Never)
	wild  = uint16(rules.Wild)
	// holds is the class of a state that satisfies an `all` rule.
	holds = wild + 1
)

// terms are the settings that decide a rule's verdicts.
type terms struct {
	name, when   string
	over         rules.Scope
	epsilon      int64
	refute, fold bool
}

// rule is one version of a rule, shared by its predicates.
type rule struct {
	terms
	tenure
	// registry belongs to a `pairs` rule whose group may be large.
	registry *registry
	// seconds counts the violations, and likelySeconds those that are not unlikely.
	seconds, likelySeconds seconds

	// near is the matcher's Reach.
	near       rules.Class
	matcher    track.Classifier
	predicates int
	// leastWork is about what a short turn costs, and listed says that the rule is in Detector.active.
	leastWork int
	listed    bool
	account
}

type tally struct{ second, count int64 }

// add counts one more in the given second. An earlier second is not counted.
func (t *tally) add(second int64) int64 {
	if second > t.second || t.count == 0 {
		*t = tally{second: second}
	}
	if second < t.second {
		return 0
	}
	t.count++
	return t.count
}

func (r *rule) compile() {
	r.matcher.Matcher = (&rules.Rule{Name: r.name, Over: r.over, When: r.when}).NewSharedMatcher()
	r.leastWork = leastTurn * workFor(r.matcher.Cost())
	if r.near = r.matcher.Reach(); r.over == rules.All {
		r.matcher.Matcher = exact{r.matcher.Matcher}
	}
}

// meets reports whether states of two classes may match.
func (r *rule) meets(x, y uint16) bool { return rules.Meet(rules.Class(x), rules.Class(y), r.near) }

// exact gives the states of an `all` rule three classes: false, error and true.
type exact struct{ rules.Matcher }

func (m exact) Class(s event.State) rules.Class {
	if class := m.Matcher.Class(s); class != rules.Wild {
		return min(class, rules.Class(holds))
	}
	switch ok, err := m.One(s); {
	case err != nil:
		return rules.Wild
	case ok:
		return rules.Class(holds)
	}
	return rules.Never
}

// reach is how far apart in label time two intervals can be and still concern
// each other: one and a half epsilon on their own clocks, which differ by up to
// another, and may each have dipped by one.
func (r *rule) reach() int64 { return 4 * r.epsilon }

// labelError allows for different nodes' labels disagreeing a little.
func (r *rule) labelError() int64 { return r.epsilon / 8 }

// stormRate is the number of violations in one second above which a rule folds.
const stormRate = 100_000

// seconds counts something in the latest seconds of label time.
type seconds [4]tally

// count adds a published violation to the rule's tallies.
func (r *rule) count(v *verdict.Verdict) {
	second := v.From / int64(time.Second)
	r.seconds[second&3].add(second)
	if v.Likelihood() != verdict.Unlikely {
		r.likelySeconds[second&3].add(second)
	}
}

// storms counts a violation at label from for one of the rule's predicates, and
// reports whether that predicate should fold it.
func (r *rule) storms(all *seconds, from int64, own *tally) bool {
	second := from / int64(time.Second)
	total, mine := all[second&3], own.add(second)
	return r.fold && total.second == second && total.count >= stormRate && mine*2*int64(r.predicates) >= stormRate && mine > 8
}

// stormy reports whether the rule is in a storm at a label, or was in the second before.
func (r *rule) stormy(label int64) bool {
	second := label / int64(time.Second)
	return r.fold && slices.ContainsFunc(r.seconds[:], func(t tally) bool { return t.second >= second-1 && t.count >= stormRate })
}
