package node_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/placement"
)

const withoutAllRule = "epsilon: 5ms\nrules:\n  - {name: base, over: pairs, processes: [p*], when: a.channel < 0}\n"

// allRuleOfShard1 returns rules with an all rule that belongs to the second of two shards, as the pair of its members does.
func allRuleOfShard1(t *testing.T) (source, name, pair string) {
	homes := placement.NewPlan(parseRules(t, withoutAllRule), 2)
	for i := 0; pair == "" || homes.Home(pair+"1") != 1 || homes.Home(pair+"2") != 1; i++ {
		pair = fmt.Sprint("p", i, "-")
	}
	for i := 0; ; i++ {
		name = fmt.Sprint("y", i)
		source = withoutAllRule + fmt.Sprintf("  - {name: %s, over: all, processes: [%s1, %[2]s2], when: p.channel == 1}\n", name, pair)
		if placement.NewLayout(homes, parseRules(t, source)).Owner(name, nil) == 1 {
			return source, name, pair
		}
	}
}

// sendBystanders has processes of both shards run for some seconds, and waits for their verdicts.
func (m *member) sendBystanders(seconds int) {
	m.t.Helper()
	for i := range 8 {
		m.send(tuned(fmt.Sprint("p-other", i), 1, make([]int, seconds)...))
	}
	m.verdicts(client.Query{})
}

// expectJudgedOnce waits for the rule's end, and requires one violation, in the given second.
func (m *member) expectJudgedOnce(rule string, second int64) {
	m.t.Helper()
	var began []int64
	await.Until(m.t, "the rule to end", func() (ended bool) {
		verdicts, _ := m.verdicts(client.Query{Status: "all"})
		began = nil
		for _, v := range verdicts {
			if ended = ended || v.Rule == rule && v.Ended; v.Rule == rule && len(v.Intervals) > 0 {
				began = append(began, (v.From-origin)/1e9)
			}
		}
		return ended
	})
	if !slices.Equal(began, []int64{second}) {
		m.t.Errorf("its violations begin at the seconds %v", began)
	}
}

func TestAnAllRuleThatCameAndWentIsJudgedInTheBacklogOfItsShard(t *testing.T) {
	t.Parallel()
	with, rule, pair := allRuleOfShard1(t)
	m := startAll(plan(t, 1, 2, withoutAllRule))[0]
	m.send(tuned(pair, 1, 0, 0))
	m.changeRules(with, origin+3e9+5e8)
	// Shard 0 takes up that version while it is the newest.
	m.sendBystanders(6)
	m.changeRules(withoutAllRule, origin+7e9+5e8)
	m.send(tuned(pair, 3, 0, 0, 1, 0, 0, 0, 1, 0, 0))
	m.expectJudgedOnce(rule, 5)
}

func TestAnIdleShard0DoesNotJudgeARemovedAllRuleAgain(t *testing.T) {
	t.Parallel()
	with, rule, pair := allRuleOfShard1(t)
	m := startAll(plan(t, 1, 2, withoutAllRule))[0]
	m.send(tuned(pair, 1, 0, 0))
	m.changeRules(with, origin+3e9+5e8)
	m.send(tuned(pair, 3, 0, 0, 1, 0, 0))
	m.expectViolatedAt(pair, 5)
	m.changeRules(withoutAllRule, origin+7e9+5e8)
	// Shard 0 takes up both versions at its first event.
	m.sendBystanders(11)
	m.send(tuned(pair, 8, 0, 0, 0, 0))
	m.expectJudgedOnce(rule, 5)
}
