package check

import (
	"maps"
	"slices"

	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// leadIn is the time before an export's range. There it has only the states that lasted until the range, and so lacks members.
// That can make up a gap of any `all` rule, and a violation of one over a pattern. Those count only if they reach the range.
type leadIn struct {
	// until is where the range begins, or 0 for a trace that is no export by time.
	until int64
	begun bool
	// groups has the `all` rules.
	groups map[string]*rules.Rule
	// reached has, for each, how far the verdicts that begin before the range go.
	reached map[string]int64
	// held has each predicate's newest verdict, if that is not known to reach the range.
	held map[string]*verdict.Verdict
}

func newLeadIn(set *rules.Set) leadIn {
	l := leadIn{groups: map[string]*rules.Rule{}, reached: map[string]int64{}, held: map[string]*verdict.Verdict{}}
	for i := range set.Rules {
		if r := &set.Rules[i]; r.Over == rules.All {
			l.groups[r.Name], l.reached[r.Name] = r, past.Earliest
		}
	}
	return l
}

func needsEveryMember(r *rules.Rule) bool {
	return r.Over == rules.All && len(r.Patterns) > 0 && !r.Counts()
}

// begin notes a process's first frame.
func (l *leadIn) begin(f *frame) {
	if !l.begun || f.Since < l.until {
		l.until, l.begun = f.Since, true
	}
}

func (l *leadIn) pass(v *verdict.Verdict, show func(*verdict.Verdict)) {
	r := l.groups[v.Rule]
	if l.until == 0 || r == nil {
		show(v)
		return
	}
	name := nameOf(v.Rule, v.Processes)
	if last := l.held[name]; last != nil && last.Status == verdict.Violated && past.EndOfLast(v) > l.until {
		if end := past.EndOfLast(v); end-last.From < int64(r.For-last.Epsilon) {
			// Only the time with members missing has made it long enough.
			last = &verdict.Verdict{Predicate: last.Predicate, Status: verdict.Uncertain, Reason: verdict.Gap, From: last.From, To: end}
		}
		show(last)
	}
	delete(l.held, name)
	if v.From <= l.until {
		l.reached[v.Rule] = max(l.reached[v.Rule], v.From, v.To)
	}
	if v.From >= l.until || v.To > l.until || v.Reason != verdict.Gap && !needsEveryMember(r) {
		show(v)
	} else {
		l.held[name] = v.Clone()
	}
}

// finish shows each rule's last word, since a process that runs on may just have no event in a short range.
func (l *leadIn) finish(show func(*verdict.Verdict)) {
	for _, name := range slices.Sorted(maps.Keys(l.held)) {
		if v := l.held[name]; max(v.From, v.To) >= l.reached[v.Rule] {
			show(v)
		}
	}
}
