package core

import (
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/kernel"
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
	// Since returns the label from which a process is a member, or column.Dusk if it is none. It is valid until the judge's next call.
	Since func(process string) int64
}

func (j *Judge) terms() []Term {
	var terms []Term
	for _, r := range j.rules {
		i, since := len(terms), func(process string) int64 { return j.memberSince(r, process) }
		terms = append(terms, Term{r.Rule, r.begins, min(r.Until, j.comingFrom(0)), max(r.expired, j.whole), column.Dawn, since})
		switch {
		case r.Env.Owns == nil:
		case j.outlived(r) && r.Heard < column.Dusk:
			terms[i].Unheard = column.Dusk
		case r.Ready > r.Heard:
			terms[i].Unheard = r.Ready
		}
		for _, p := range r.patterns {
			// The rule that it has now lacks those that were taken out, or that it is taking up.
			if p.Hi < column.Dusk || p.Lo > r.amendedAt {
				alone := &rules.Rule{Name: r.Name, Over: r.Over, Patterns: []string{p.pattern}}
				terms = append(terms, termOf(alone, max(p.Lo, r.begins), min(p.Hi, r.Until), max(r.expired, j.whole)))
			}
		}
	}
	for n, v := range j.coming {
		for i := range v.set.Rules {
			if r := &v.set.Rules[i]; j.ownsWhole(r) {
				terms = append(terms, termOf(r, v.from, j.comingFrom(n+1), column.Dawn))
			}
		}
	}
	return terms
}

// termOf returns one that waits for no other judge, and whose members all count from its start.
func termOf(r *rules.Rule, from, until, expired int64) Term {
	return Term{r, from, until, expired, column.Dawn, func(process string) int64 {
		if r.Includes(process) {
			return from
		}
		return column.Dusk
	}}
}

// memberSince returns the label from which a process is a member of a rule, or Dusk.
func (j *Judge) memberSince(r *rule, process string) int64 {
	for _, s := range j.seatsOf(process) {
		if s.rule == r && s.member != released {
			return r.judgedSince(s.member)
		}
	}
	if namings := r.patterns.namings(process, column.Dawn); len(namings) > 0 {
		return max(namings[0].From, r.begins)
	}
	return column.Dusk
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

// judgedSince allows for every judge seating all of a topology's processes, even those whose edges are other judges'.
func (r *rule) judgedSince(m int32) int64 {
	since := r.Members[m].Since
	sparse, is := r.kernel.(kernel.Sparse)
	if !is {
		return since
	}
	paired := sparse.PairedSince(m)
	if r.seating != nil {
		paired = min(paired, r.seating.version.from)
	}
	return max(since, paired)
}
