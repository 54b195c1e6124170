package node_test

import (
	"net/url"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/serve/explain"
)

func TestAViolationIsExplainedOnlyUpToTheRemovalOfItsEdge(t *testing.T) {
	t.Parallel()
	const rule = "epsilon: 5ms\nrules: [{name: shared, over: neighbours, when: a.channel == b.channel}]\ntopology: "
	m := startAll(plan(t, 1, 1, rule+"[[a, b], [c, d]]"))[0]
	hold := func(from, to int) {
		for seq := from; seq <= to; seq++ {
			rest := `"gap":false`
			if seq == 1 {
				rest = `"state":{"channel":1}`
			}
			m.send(event("a", seq, seq*1e6, rest) + event("b", seq, seq*1e6, rest))
		}
	}
	hold(1, 3)
	_, cursors := m.verdicts(client.Query{Status: "violated"})
	m.changeRules(rule+"[[c, d]]", api.Time(origin+5*int64(time.Second)))
	hold(4, 9)
	m.verdicts(client.Query{})
	var e struct{ Course explain.Course }
	if m.read("/v1/explain?cursor="+url.QueryEscape(cursors[0]), &e); e.Course.Lasted != api.Duration(4*time.Second) || !e.Course.Dropped {
		t.Errorf("its course is %+v", e.Course)
	}
}
