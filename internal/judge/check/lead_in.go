package check

import (
	"maps"
	"slices"

	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// leadIn is the time before an export's range. There it has only the states that lasted until the range, and so lacks members.
// That can make up a violation of an `all` rule over a pattern, so such a rule's verdicts count only if they reach the range.
type leadIn struct {
	// until is where the range begins, or 0 for a trace that is no export by time.
	until int64
	begun bool
	// reached has, for each such rule, how far the verdicts that begin before the range go.
	reached map[string]int64
	// held has each predicate's newest verdict, if that is not known to reach the range.
	held map[string]*verdict.Verdict
}

func newLeadIn(set *rules.Set) leadIn {
	l := leadIn{reached: map[string]int64{}, held: map[string]*verdict.Verdict{}}
	for i := range set.Rules {
		if r := &set.Rules[i]; needsEveryMember(r) {
			l.reached[r.Name] = past.Earliest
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
	reached, misleads := l.reached[v.Rule]
	if l.until == 0 || !misleads {
		show(v)
		return
	}
	name := nameOf(v.Rule, v.Processes)
	if last := l.held[name]; last != nil && last.Status == verdict.Violated && past.EndOfLast(v) > l.until {
		show(last)
	}
	delete(l.held, name)
	if v.From <= l.until {
		l.reached[v.Rule] = max(reached, v.From, v.To)
	}
	if v.From >= l.until || v.To > l.until {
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
