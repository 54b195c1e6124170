package node_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/serve/api"
)

// spells returns the times within a period at which any tower truly shared a channel with the next.
func (n *night) spells(p past.Period) []past.Spell {
	var all past.Spells
	for i, a := range n.towers {
		for b := n.towers[(i+1)%len(n.towers)]; len(a) > 1 && len(b) > 1; {
			if shared := past.Between(max(a[0].at, b[0].at), min(a[1].at, b[1].at)).Clip(p); a[0].channel == b[0].channel && !shared.Empty() {
				all.List = append(all.List, past.Spell{Period: shared})
			}
			if a[1].at < b[1].at {
				a = a[1:]
			} else {
				b = b[1:]
			}
		}
	}
	all.Merge()
	return all.List
}

func TestTheSpellsOfAWholeRuleAreTrue(t *testing.T) {
	t.Parallel()
	n, m := newNight(7, 4), startAll(plan(t, 1, 3, ring(4)))[0]
	m.send(n.events(past.Always))
	m.awaitDecided(past.Between(origin, nightEnd-1e9))
	type spell struct{ From, To api.Time }
	// Dates are out by up to blur, and a violation may seem to begin within twice that of the other state's end.
	covers := func(list []past.Spell, s past.Spell) bool {
		widened := past.Spells{}
		for _, o := range list {
			widened.List = append(widened.List, past.Spell{Period: past.Period{From: o.From - 5*blur, To: o.To + 5*blur}})
		}
		widened.Merge()
		return slices.ContainsFunc(widened.List, func(o past.Spell) bool { return s.Within(o.Period) })
	}
	for i := range 20 {
		p := n.period()
		if i == 0 {
			p = past.Between(origin+1e9, nightEnd-1e9)
		}
		var got []past.Spell
		for _, s := range decodeAll[spell](m, m.ask("/v1/report", p, "whole", "true")) {
			if len(got) > 0 && int64(s.From) <= got[len(got)-1].To || !past.Between(int64(s.From), int64(s.To)).Within(p) {
				t.Fatalf("in %v, %v follows %v", p, s, got)
			}
			got = append(got, past.Spell{Period: past.Between(int64(s.From), int64(s.To))})
		}
		want, around := n.spells(p), n.spells(past.Between(p.From-1e6, p.To+1e6))
		for _, s := range want {
			if s.Length() > 2*blur && !covers(got, s) {
				t.Errorf("in %v, no spell has the violated time %v", p, s.Period)
			}
		}
		for _, s := range got {
			if s.Length() > 5*blur && !covers(around, s) {
				t.Errorf("in %v, not all of %v was violated", p, s.Period)
			}
		}
		if i == 0 && len(got) < 50 {
			t.Fatalf("the night has %d spells", len(got))
		}
	}
}

func TestEachRuleSaysWhetherAllOfItIsClear(t *testing.T) {
	t.Parallel()
	const source = `epsilon: 5ms
topology: [[t0, t1], [t1, t2], [t2, t3], [t3, t0]]
rules:
  - {name: edges, over: neighbours, when: a.channel == b.channel}
  - {name: group, over: pairs, processes: ['t*'], when: a.channel == b.channel}
  - {name: seven, over: all, processes: [t0, t2], when: p.channel == 7}
  - {name: misspelt, over: pairs, processes: ['database-*'], when: a.channel == b.channel}
`
	members := plan(t, 1, 3, source)
	alerts := hearTroubles(t, time.Second, members...)
	m, seq := startAll(members)[0], 0
	// The senders go on until the answer is as wanted, so none is ever silent for long.
	expect := func(channels [4]int, want func(first int) []api.RuleStatus) {
		t.Helper()
		first := seq + 1
		await.Until(t, "the status of the rules", func() bool {
			seq++
			m.send(line("t0", seq, channels[0]) + line("t1", seq, channels[1]) + line("t2", seq, channels[2]) + line("t3", seq, channels[3]) + line("stray", seq, 0))
			a := m.ask("/v1/rules/status", past.Period{})
			got := decodeAll[api.RuleStatus](m, a)
			for i := range got {
				if got[i].DecidedTo > api.Time(second(seq)) || got[i].Predicates > 0 && got[i].DecidedTo <= api.Time(second(first)) {
					return false
				}
				got[i].DecidedTo = 0
			}
			return slices.Equal(got, want(first)) && strings.Join(a.notes, "") == `{"note":"unread","count":1,"processes":["stray"]}`
		})
	}
	misspelt, start := api.RuleStatus{Rule: "misspelt", Warning: api.NoPredicate}, api.Time(second(1))
	expect([4]int{7, 2, 7, 3}, func(int) []api.RuleStatus {
		return []api.RuleStatus{
			{Rule: "edges", Members: 4, Predicates: 4, ClearSince: start}, {Rule: "group", Members: 4, Predicates: 6, Violated: 1},
			{Rule: "seven", Members: 2, Predicates: 1, Violated: 1}, misspelt,
		}
	})
	expect([4]int{7, 2, 4, 3}, func(first int) []api.RuleStatus {
		// States that end as the next begin may have overlapped at that instant.
		since := api.Time(second(first) + 1)
		return []api.RuleStatus{
			{Rule: "edges", Members: 4, Predicates: 4, ClearSince: start}, {Rule: "group", Members: 4, Predicates: 6, ClearSince: since},
			{Rule: "seven", Members: 2, Predicates: 1, ClearSince: since}, misspelt,
		}
	})
	if predicates, unread := m.metric("skewmon_rule_predicates{"), m.metric("skewmon_unread_processes{"); predicates != 11 || unread != 1 {
		t.Errorf("the gauges have %v predicates and %v unread processes", predicates, unread)
	}
	for _, trouble := range []string{"empty-rule", "unread-process"} {
		await.Until(t, "an alert of "+trouble, func() bool {
			status, _ := alerts.Load(m.config.Address + " " + trouble)
			return status == "firing"
		})
	}
	await.Until(t, "silence not to pass for clear", func() bool {
		edges := decodeAll[api.RuleStatus](m, m.ask("/v1/rules/status", past.Period{}))[0]
		return edges.Waiting == 4 && edges.ClearSince == 0 && m.metric(`skewmon_predicates{rule="edges"`) == 4
	})
}

func TestAQuietPairsClearTimeRestsOnItsOffsets(t *testing.T) {
	t.Parallel()
	m := startAll(plan(t, 1, 1, "epsilon: 5ms\nrules: [{name: shared, over: pairs, processes: [t*], when: a.channel == b.channel}]"))[0]
	for seq := 1; seq <= 5; seq++ {
		m.send(strings.ReplaceAll(line("t0", seq, 1)+line("t1", seq, 2), `"state"`, `"offset":[-1000,1000],"state"`))
	}
	var spans []verdict.Verdict
	await.Until(t, "a span", func() bool {
		spans, _ = m.verdicts(client.Query{Status: "clear"})
		return len(spans) > 0
	})
	if slices.ContainsFunc(spans, func(v verdict.Verdict) bool { return !v.Reported || v.Measured }) {
		t.Errorf("the spans are %+v", spans)
	}
}
