package node_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/serve/api"
)

func TestAMemberThatReturnsIsJudgedWhileItsRulesRemovalIsPending(t *testing.T) {
	t.Parallel()
	m, copied, own := startAll(plan(t, 1, 2, podPairs))[0], podsOf(t, 0, 1)[0], podsOf(t, 1, 1)[0]
	m.changeRules(ring(3), api.Time(time.Now().Add(time.Hour).UnixNano()))
	followed := follow(t, []string{m.config.Address}, client.Query{Status: "all"})
	m.send(event(copied, 1, 0, `"state":{"channel":-1}`) + event(copied, 2, 3e6, `"last":true`) + lines(own, 1, 20))
	m.awaitEvents(20 + 2*2)
	m.send(event(copied, 1, 10e6+5e5, `"incarnation":2,"state":{"channel":12}`) + event(copied, 2, 15e6, `"incarnation":2,"last":true`))
	await.Until(t, "the second run's violation", func() bool { return len(violations(followed())) == 1 })
}

// outlastMemberPatience is for a node with one replica. Its log grows by 20 ticks a second, and
// a member that has yet to report is waited for 5 s.
func (m *member) outlastMemberPatience() {
	end := m.metric("skewmon_shard_applied_index") + 170
	await.Until(m.t, "the wait to be over", func() bool { return m.metric("skewmon_shard_applied_index") > end })
}

func TestANewAllRuleWaitsForTheMembersOfAShardThatIsAway(t *testing.T) {
	if testing.Short() {
		t.Skip("it outlasts the wait for unknown members")
	}
	t.Parallel()
	const before = "{epsilon: 5ms, rules: [{name: idle, over: all, processes: [nobody], when: p.channel == 0}]}"
	source := ""
	for i, layout := 0, (*placement.Layout)(nil); layout == nil || layout.Owner(fmt.Sprint("r", i-1), nil) != 0; i++ {
		source = fmt.Sprintf("{epsilon: 5ms, rules: [{name: r%d, over: all, processes: [pod-*], size: 2, when: p.channel > 10}]}", i)
		layout = placement.NewLayout(placement.NewPlan(parseRules(t, before), 2), parseRules(t, source))
	}
	members, here, there := startAll(plan(t, 6, 2, before)), podsOf(t, 0, 1)[0], podsOf(t, 1, 1)[0]
	m, away := holders(members, 0)[0], holders(members, 1)
	var healthy strings.Builder
	for seq := 1; seq <= 20; seq++ {
		healthy.WriteString(line(there, seq, 0))
	}
	m.send(lines(here, 1, 20) + healthy.String())
	stopAll(away)
	m.changeRules(source, earliestDate, 1)
	m.outlastMemberPatience()
	startAll(away)
	await.Until(t, "the rule to be judged", func() bool {
		verdicts, _ := m.verdicts(client.Query{Status: "all"})
		for _, v := range verdicts {
			if v.Status != verdict.Clear {
				t.Fatalf("got %+v of %v", v, v.Processes)
			}
		}
		return len(verdicts) > 0
	})
}
