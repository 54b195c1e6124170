package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/local"
	"github.com/skewmon/skewmon/internal/cluster/local/localtest"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// For all that the poller can tell, both members have led for hours.
func TestAConditionThatHeldBeforePollingBeganIsNotClear(t *testing.T) {
	t.Parallel()
	var over atomic.Bool
	members := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `{"up": true, "leader": %t}`, !over.Load())
	}))
	t.Cleanup(members.Close)
	const lasting = "  - {name: lasting, over: pairs, processes: [m0, m1], for: 1h, when: a.leader && b.leader}"
	cluster, began := localtest.Start(t, local.Config{Rules: writeFile(t, "rules.yaml", leaderRules+lasting), Nodes: 1}), time.Now()
	launch(t, command(t, cluster, "poll", "--state=body", "m0="+members.URL, "m1="+members.URL))
	awaitProof(t, cluster.Client(), "two-leaders", began)
	ended := time.Now()
	over.Store(true)
	var spans []*verdict.Verdict
	await.Until(t, "the rule is clear", func() bool {
		spans = verdicts(t, cluster.Client(), client.Query{Status: "clear", Rules: []string{"lasting"}})
		return len(spans) > 0
	})
	if early := ended.Sub(time.Unix(0, spans[0].From)); early > 0 {
		t.Errorf("the last %v of the condition are clear", early)
	}
}
