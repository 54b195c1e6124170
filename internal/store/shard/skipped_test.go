package shard

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// missed is a version that a restored shard lacks. Its date is in seconds.
type missed struct {
	date              int64
	bytes             int
	pending, replaces bool
}

func TestARestoredShardJudgesNoTimeByOtherRules(t *testing.T) {
	const large, huge, end = 20 << 10, 2 << 20, 5
	for name, c := range map[string]struct {
		versions []missed
		// want has the seconds that each rule's verdicts span.
		want map[string][2]int64
	}{
		"a large version is taken": {
			[]missed{{date: 1, bytes: large}, {date: 2}},
			map[string][2]int64{"1": {0, 1}, "2": {1, 2}, "3": {2, end}},
		},
		"lost ones are a gap": {
			[]missed{{date: 1, bytes: huge}, {date: 2, bytes: huge}, {date: 3}},
			map[string][2]int64{"1": {0, 1}, "lost": {1, 3}, "4": {3, end}},
		},
		"the lost one never applied": {
			[]missed{{date: 1, bytes: huge, pending: true}, {date: 2, replaces: true}},
			map[string][2]int64{"1": {0, 2}, "3": {2, end}},
		},
		"the one after it never applied": {
			[]missed{{date: 1, bytes: huge}, {date: 2, pending: true}, {date: 3, replaces: true}},
			map[string][2]int64{"1": {0, 1}, "lost": {1, 3}, "4": {3, end}},
		},
		"the one before it never applied": {
			[]missed{{date: 1, pending: true}, {date: 2, bytes: huge, replaces: true}, {date: 3}},
			map[string][2]int64{"1": {0, 1}, "lost": {1, 3}, "4": {3, end}},
		},
	} {
		t.Run(name, func(t *testing.T) {
			if got := spansAfterMissing(t, c.versions); fmt.Sprint(got) != fmt.Sprint(c.want) {
				t.Errorf("the rules' verdicts span %v, not %v", got, c.want)
			}
		})
	}
}

// spansAfterMissing runs a restored shard for over 5 s.
func spansAfterMissing(t *testing.T, versions []missed) map[string][2]int64 {
	t.Helper()
	restored, newer := newMember(t), newMember(t)
	twoTowers(newer)
	n := twoTowers(restored)
	origin := n.now
	n.run(100*time.Millisecond, restored)
	for i, v := range versions {
		next := n.rules(uint64(i + 2))
		next.From, next.Source = origin+v.date*1e9, fmt.Appendf(next.Source, "\n#%s\n", strings.Repeat("x", v.bytes))
		next.Decision = entry.Decision{KeepFrom: math.MaxUint64, Pending: v.pending, Replaces: v.replaces}
		newer.changeTo(next)
	}
	restored.catchUpWith(newer.Rules())
	n.run(5*time.Second+900*time.Millisecond, restored)
	return restored.spans(origin)
}

func TestNumbersThatAVersionLeftOutAreNoLostVersions(t *testing.T) {
	for archived, want := range map[bool]string{false: "map[1:[0 2] 12:[2 3]]", true: "map[1:[0 1] 12:[2 3] 2:[1 2]]"} {
		late, control := newMember(t), newMember(t)
		twoTowers(control)
		n := twoTowers(late)
		origin, own, next := n.now, n.rules(2), n.rules(12)
		own.From, next.From, next.Leap = origin+1e9, origin+2e9, 10
		if control.changeTo(next); archived {
			late.changeTo(own)
			if !late.propose(func(b *entry.Builder) { b.Rules(next) }).Stale {
				t.Error("a proposal has won against a change that came first")
			}
		}
		late.catchUpWith(control.Rules())
		n.run(3900*time.Millisecond, late)
		if got := late.spans(origin); fmt.Sprint(got) != want {
			t.Errorf("the rules' verdicts span %v, not %s", got, want)
		}
	}
}

func TestAShardThatLacksTheFirstRulesDoesNotJudgeTheirTime(t *testing.T) {
	m, n := newMember(t), twoTowers(newMember(t))
	origin, newest := n.now, Rules{Rules: n.rules(2)}
	newest.From = origin + 1e9
	m.catchUpWith(newest)
	n.run(2900*time.Millisecond, m)
	if got := m.spans(origin); len(got) != 2 || got["lost"][1] != 1 || got["2"] != [2]int64{1, 2} {
		t.Errorf("the rules' verdicts span %v", got)
	}
}

func (m *member) catchUpWith(newest Rules) {
	for next, due := newest.Next(m.Rules().Version); due; next, due = newest.Next(m.Rules().Version) {
		m.changeTo(next)
	}
}

// spans gives the whole seconds since an origin in which each rule's verdicts begin and end.
func (m *member) spans(origin int64) map[string][2]int64 {
	spans := map[string][2]int64{}
	m.read(func(v *verdict.Verdict) {
		rule := strings.TrimPrefix(v.Rule, "shared-")
		if verdict.IsLost(v.Rule, v.Processes) && v.Reason == verdict.Gap {
			rule = "lost"
		}
		span, seen := spans[rule]
		if !seen {
			// A violation may begin a little before its rule.
			span[0] = (v.From - origin + 1e8) / 1e9
		}
		span[1] = max(span[1], (v.To-origin)/1e9)
		spans[rule] = span
	})
	return spans
}
