package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/local"
	"github.com/skewmon/skewmon/internal/cluster/local/localtest"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// Each of m0's answers says that it leads, and while that is on its way m1 has a term. m2 only follows.
func TestASlowMembersViolationIsReportedAndWhatItHidesIsNotProven(t *testing.T) {
	t.Parallel()
	var leader atomic.Value
	members := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		leads := leader.Load() == r.URL.Path
		if r.URL.Path == "/m0" {
			for _, next := range []string{"", "/m1", "/m1", "/m1", "/m1", "/m1", "", "/m0"} {
				time.Sleep(40 * time.Millisecond)
				leader.Store(next)
			}
		}
		fmt.Fprintf(w, `{"up": true, "leader": %t}`, leads)
	}))
	t.Cleanup(members.Close)
	cluster := localtest.Start(t, local.Config{Rules: writeFile(t, "rules.yaml", leaderRules)})
	launch(t, command(t, cluster, "poll", "--every=20ms", "--state=body", "m0="+members.URL+"/m0", "m1="+members.URL+"/m1", "m2="+members.URL+"/m2"))
	await.Until(t, "m0 has four times been seen to lead m2", func() bool {
		led := verdicts(t, cluster.Client(), client.Query{Status: "violated", Processes: []string{"m0"}})
		return len(slices.DeleteFunc(led, func(v *verdict.Verdict) bool { return !slices.Contains(v.Processes, "m2") })) >= 4
	})
	if proofs := lines(t, cluster.Client(), client.Query{Certainty: "proven", Rules: []string{"two-leaders"}}); len(proofs) > 0 {
		t.Errorf("leaders that never coexisted are proven to: %s", proofs)
	}
}

func TestAPolledServerThatHasStoppedListeningGivesNoAnswer(t *testing.T) {
	t.Parallel()
	member := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, `{"up": true, "leader": true}`) }))
	t.Cleanup(member.Close)
	cluster := localtest.Start(t, local.Config{Rules: writeFile(t, "rules.yaml", leaderRules), Nodes: 1})
	poller := launch(t, command(t, cluster, "poll", "--every=20ms", "--state=body", "m0="+member.URL))
	poller.prints(t, `"up":true`)
	must(t, member.Listener.Close())
	poller.prints(t, "connection refused")
}
