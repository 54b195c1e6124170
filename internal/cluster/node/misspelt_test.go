package node_test

import (
	"fmt"
	"testing"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/serve/api"
)

const cells = "{epsilon: 5ms, rules: [{name: clash, over: pairs, processes: ['cell-*'], when: a.channel == b.channel}]}"

func TestANameThatMeansNothingIsRefused(t *testing.T) {
	t.Parallel()
	for _, shards := range []int{1, 3} {
		t.Run(fmt.Sprint(shards, " shards"), func(t *testing.T) {
			t.Parallel()
			m := startAll(plan(t, 1, shards, cells))[0]
			m.send(lines("cell-1", 1, 2) + lines("relay", 1, 2))
			for path, want := range map[string]api.Code{
				"events?process=cel-33":                  api.CodeNotFound,
				"events?process=cel-*":                   api.CodeNotFound,
				"events?process=cell-*":                  "",
				"verdicts?process=cell-1&process=cel-33": api.CodeNotFound,
				"verdicts?process=cell-*":                api.CodeNotFound,
				"verdicts?process=cell-*&follow=true":    api.CodeNotFound,
				"verdicts?rule=clash/via/rely":           api.CodeNotFound,
				"verdicts?rule=clsah&follow=true":        api.CodeBadInput,
				"events?process=cell-33":                 "",
				"events?process=relay&incarnation=9":     "",
				"verdicts?process=cell-33&process=relay": "",
				"verdicts?rule=clash/via/relay":          "",
				"verdicts?rule=clash/via/*":              "",
			} {
				err := m.settle(m.request("GET", "/v1/"+path, ""))
				if (err == nil) != (want == "") || err != nil && refusal(t, err).Code != want {
					t.Errorf("%s gave %v, want %q", path, err, want)
				}
			}
		})
	}
}

func TestAProcessMayBeFollowedBeforeAnyRuleNamesIt(t *testing.T) {
	t.Parallel()
	members := startAll(plan(t, 1, 2, cells))
	m, followed := members[0], follow(t, addresses(members), client.Query{Processes: []string{"a"}})
	m.changeRules(oneEdge, 0)
	m.send(lines("a", 1, 4) + lines("b", 1, 4))
	await.Until(t, "a verdict", func() bool { return len(followed()) > 0 })
}
