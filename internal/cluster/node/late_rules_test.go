package node_test

import (
	"net/url"
	"testing"

	"github.com/skewmon/skewmon/internal/cli/client"
)

func TestAVerdictIsExplainedByItsRulesThoughItsShardMissedTheNextChange(t *testing.T) {
	t.Parallel()
	members, pair := startAll(plan(t, 6, 2, forbidding(1))), pairsByShard(t)[1]
	stays, away := holders(members, 0)[0], holders(members, 1)
	stays.send(tuned(pair, 1, 0, 1, 0, 0))
	stays.verdicts(client.Query{})
	stopAll(away)
	stays.changeRules(forbidding(2), earliestDate, 1)
	for _, m := range away {
		m.start()
	}
	away[0].awaitReady()
	away[0].send(tuned(pair, 5, 0, 2, 0, 0))
	stays.changeRules(forbidding(3), 0)
	_, cursors := stays.verdicts(client.Query{Status: "violated"})
	if len(cursors) != 2 {
		t.Fatalf("%d violations", len(cursors))
	}
	for i, cursor := range cursors {
		var e struct{ When string }
		stays.read("/v1/explain?cursor="+url.QueryEscape(cursor), &e)
		if e.When != parseRules(t, forbidding(i+1)).Rules[0].When {
			t.Errorf("the violation of version %d is explained by %q", i+1, e.When)
		}
	}
}
