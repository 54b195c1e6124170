package core

import (
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/model/rules"
)

// Where several judges share the rules, a process that this one has not seen may have reported to another. A rule over
// all of a pattern must not pass over it. So that rule says how far it would go, and goes only once it is told that it
// has all that the others had by then. A rule that has ended is dropped on the same word, since it might have judged such a process.

// Term is the time of one rule, which may have yet to begin. Its name and From tell it from the judge's others.
type Term struct {
	Rule *rules.Rule
	// Until is where it ends, or may with the next version.
	From, Until int64
	// Expired is the label before which it no longer judges a process that begins or returns.
	Expired int64
	// Unheard is the label to which it would go once the others are heard, or column.Dawn if it does not wait for that.
	Unheard int64
}

func (j *Judge) terms() []Term {
	var terms []Term
	for i, r := range j.rules {
		terms = append(terms, Term{r.Rule, r.begins, min(r.Until, j.comingFrom(0)), r.expired, column.Dawn})
		switch {
		case r.Env.Owns == nil:
		case j.outlived(r) && r.Heard < column.Dusk:
			terms[i].Unheard = column.Dusk
		case r.Ready > r.Heard:
			terms[i].Unheard = r.Ready
		}
	}
	for n, v := range j.coming {
		for i := range v.set.Rules {
			if r := &v.set.Rules[i]; j.ownsWhole(r) {
				terms = append(terms, Term{r, v.from, j.comingFrom(n + 1), column.Dawn, column.Dawn})
			}
		}
	}
	return terms
}

// comingFrom returns the date of one of the versions that have yet to apply, or Dusk if there are not so many.
func (j *Judge) comingFrom(n int) int64 {
	if n >= len(j.coming) {
		return column.Dusk
	}
	return j.coming[n].from
}

// Heard says that the judge has all that the others had saved when Wants gave some terms.
func (j *Judge) Heard(terms []Term) {
	for _, t := range terms {
		for _, r := range j.rules {
			if r.Name == t.Rule.Name && r.begins == t.From {
				r.Heard = max(r.Heard, t.Unheard)
			}
		}
	}
}

// heardOut reports whether no other judge can have a member for a rule that has ended.
func (r *rule) heardOut() bool { return r.Env.Owns == nil || r.Heard == column.Dusk }
