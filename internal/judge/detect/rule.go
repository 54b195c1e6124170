package detect

import (
	"github.com/skewmon/skewmon/internal/judge/budget"
	"github.com/skewmon/skewmon/internal/judge/slab"
	"github.com/skewmon/skewmon/internal/judge/storm"
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
)

const (
	never = uint16(rules.Never)
	wild  = uint16(rules.Wild)
	// holds is the class of a state that satisfies an `all` rule. A sum has higher ones too, by weight.
	holds = wild + 1
)

// terms are the settings that decide a rule's verdicts.
type terms struct {
	name, when   string
	over         rules.Scope
	epsilon      int64
	refute, fold bool
	count        rules.Count
	// sides is the text of its two groups, if it has them. greatest is as in rules.Rule.
	sides    string
	greatest storedState
	duration duration
}

// rule is one version of a rule, shared by its predicates.
type rule struct {
	terms
	tenure
	pairing pairing
	// join is set if the rule's pairs may be many. ranks is as in verdict.Member.
	join  *join
	ranks map[string]int32
	meter storm.Meter
	// published has an `all` rule's newest witnesses.
	published published
	// rivalled says that another version of its name is of the other kind, over all or over two.
	rivalled bool
	// followed is the label from which this rule, or those that it replaced, have followed the chains between its processes.
	followed int64

	// near is the matcher's Reach.
	near       rules.Class
	matcher    track.Classifier
	required   rules.Required
	predicates int
	// summer is the matcher of a sum.
	summer *rules.Summer
	// leastWork is about what a short turn costs, and listed says that the rule is in Detector.active.
	leastWork int
	listed    bool
	account   budget.Account
	slab      slab.Rule
	// stepwise turns off sleeping, skipping in skew windows, and cuts. Tests set it, to show that none changes a verdict.
	stepwise bool
}

func (r *rule) compile() {
	spec := (&rules.Rule{Name: r.name, Over: r.over, When: r.when, Count: r.count, Greatest: r.greatest.state()}).Compiled()
	r.matcher.Matcher, r.matcher.Sharing = spec.NewSharedMatcher(), spec.NewSharing(rules.RoleA|rules.RoleB)
	r.required = spec.Required()
	// The text was written by the same package, and a checkpoint has a checksum.
	r.pairing.groups, _ = rules.ParseGroups(r.sides)
	if groups := r.pairing.groups; groups != nil {
		r.matcher.Instead = classifiersByRole(spec, groups)
	}
	if r.count.Sum != "" {
		r.summer = spec.NewSummer()
		r.matcher.Matcher = r.summer
	}
	r.leastWork = budget.LeastTurn * budget.Units(r.matcher.Cost())
	if r.over == rules.All {
		r.matcher.Pricer = rules.PricerOf(r.matcher.Matcher)
	}
	if r.near = r.matcher.Reach(); r.over == rules.All && r.summer == nil {
		r.matcher.Matcher = exact{r.matcher.Matcher}
	}
	r.slab = slab.Rule{By: &r.matcher, Epsilon: r.epsilon, Near: r.near, Refute: r.refute, Account: &r.account}
	r.slab.Distance, r.slab.LinkOf = rules.DistanceOf(r.matcher.Matcher), r.pairing.linkOf
}

// classifiersByRole classifies a state only for the part that its process can play. It may lack the other's fields.
func classifiersByRole(spec *rules.Rule, groups *rules.Groups) func(string) *track.Classifier {
	byRole := map[rules.Role]*track.Classifier{}
	for _, role := range []rules.Role{rules.RoleA, rules.RoleB} {
		byRole[role] = &track.Classifier{Matcher: spec.NewSharedMatcherAs(role), Sharing: spec.NewSharing(role)}
	}
	return func(process string) *track.Classifier { return byRole[groups.Role(process)] }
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
