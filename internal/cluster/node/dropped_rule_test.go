package node_test

import (
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/serve/api"
)

func TestTheLastSpanOfADroppedRuleIsExplainedByThatRule(t *testing.T) {
	if testing.Short() {
		t.Skip("each explanation runs a check, which is slow under the race detector")
	}
	t.Parallel()
	m := startAll(plan(t, 1, 1, twoEdges))[0]
	m.send(clashing("0", 1, 3))
	m.verdicts(client.Query{})
	m.changeRules(strings.Replace(twoEdges, "shared", "other", 1), api.Time(origin+5*int64(time.Second)))
	m.send(clashing("0", 4, 8))
	all, cursors := m.verdicts(client.Query{Status: "all"})
	ends := 0
	for i, v := range all {
		if v.Ended {
			ends++
		}
		var e struct{ When string }
		if m.read("/v1/explain?cursor="+url.QueryEscape(cursors[i]), &e); e.When == "" {
			t.Errorf("no rule explains %s %s from %d to %d", v.Rule, v.Status, v.From-origin, v.To-origin)
		}
	}
	if ends == 0 {
		t.Error("no predicate ended")
	}
}
