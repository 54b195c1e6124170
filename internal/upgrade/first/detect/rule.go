package detect

import (
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/upgrade/first/match"
	"github.com/skewmon/skewmon/internal/upgrade/first/track"
)

const (
	never = uint16(match.Never)
	wild  = uint16(match.Wild)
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
	// whole is the current predicate of an `all` rule.
	whole *predicate
	// registry belongs to a `pairs` rule whose group may be large.
	registry *registry
	// seconds counts the violations in the latest seconds of label time.
	seconds [4]tally

	// near is the matcher's Reach.
	near       match.Class
	matcher    track.Classifier
	predicates int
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
	r.matcher.Matcher = match.New(r.when, r.over)
	if r.near = r.matcher.Reach(); r.over == rules.All {
		r.matcher.Matcher = exact{r.matcher.Matcher}
	}
}

// meets reports whether states of two classes may match.
func (r *rule) meets(x, y uint16) bool { return match.Meet(match.Class(x), match.Class(y), r.near) }

// exact gives the states of an `all` rule three classes: false, error and true.
type exact struct{ match.Matcher }

func (m exact) Class(s event.State) match.Class {
	if class := m.Matcher.Class(s); class != match.Wild {
		return min(class, match.Class(holds))
	}
	switch ok, err := m.One(s); {
	case err != nil:
		return match.Wild
	case ok:
		return match.Class(holds)
	}
	return match.Never
}

// reach is how far apart in label time two intervals can be and still concern
// each other: one and a half epsilon on their own clocks, which differ by up to
// another, and may each have dipped by one.
func (r *rule) reach() int64 { return 4 * r.epsilon }

// labelError allows for different nodes' labels disagreeing a little.
func (r *rule) labelError() int64 { return r.epsilon / 8 }

// stormRate is the number of violations in one second above which a rule folds.
const stormRate = 100_000

// count adds a published violation to the rule's tally.
func (r *rule) count(from int64) {
	second := from / int64(time.Second)
	r.seconds[second&3].add(second)
}

// storms counts a violation at label from for one of the rule's predicates, and
// reports whether that predicate should fold it.
func (r *rule) storms(from int64, own *tally) bool {
	second := from / int64(time.Second)
	total, mine := r.seconds[second&3], own.add(second)
	return r.fold && total.second == second && total.count >= stormRate && mine*2*int64(r.predicates) >= stormRate && mine > 8
}
