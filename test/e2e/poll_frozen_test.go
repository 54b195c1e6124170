package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/cluster/local"
	"github.com/skewmon/skewmon/internal/cluster/local/localtest"
)

// The healthy member's reports renew the ticket many times during each of the others' polls.
func TestFrozenMembersBesideAHealthyOneAreProvenDown(t *testing.T) {
	t.Parallel()
	members := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/m0" {
			<-r.Context().Done()
		}
		fmt.Fprint(w, `{"up": true, "leader": false}`)
	}))
	t.Cleanup(members.Close)
	cluster, began := localtest.Start(t, local.Config{Rules: writeFile(t, "rules.yaml", leaderRules)}), time.Now()
	launch(t, command(t, cluster, "poll", "--every=50ms", "--state=body", `--no-answer={"up": false, "leader": false}`,
		"m0="+members.URL+"/m0", "m1="+members.URL+"/m1", "m2="+members.URL+"/m2"))
	awaitProof(t, cluster.Client(), "two-down", began)
}
