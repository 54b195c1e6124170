package e2e

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/local"
	"github.com/skewmon/skewmon/internal/cluster/local/localtest"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

func TestEtcdExampleProvesALostQuorumOnlyWithTwoMembersDown(t *testing.T) {
	needs(t, "etcd")
	members, servers := startEtcd(t)
	cluster := localtest.Start(t, local.Config{Rules: "../../examples/etcd/quorum.yaml"})
	// A member that is only slow must not be taken for one that is down.
	args := []string{"poll", "--every=20ms", "--timeout=1m", "--post={}", `--state={"up": true}`, `--no-answer={"up": false}`}
	for i, url := range members {
		await.Until(t, url+" answers", func() bool {
			_, ok := askEtcd(t, url, "status", "{}")
			return ok
		})
		args = append(args, fmt.Sprintf("etcd-%d=%s/v3/maintenance/status", i+1, url))
	}
	launch(t, command(t, cluster, args...))

	servers[0].Kill()
	oneDown := time.Now().UnixNano()
	await.Until(t, "time with one member down is clear", func() bool {
		return slices.ContainsFunc(verdicts(t, cluster.Client(), client.Query{Status: "clear"}), func(v *verdict.Verdict) bool { return v.From > oneDown })
	})
	twoDown := time.Now()
	servers[2].Kill()
	awaitProof(t, cluster.Client(), "lost-quorum", time.Unix(0, oneDown))
	for _, v := range verdicts(t, cluster.Client(), client.Query{Status: "violated"}) {
		if !slices.Equal(v.Cited(), []string{"etcd-1", "etcd-3"}) || len(v.Processes) != 3 || v.Intervals[1].Start < twoDown.UnixNano() {
			t.Errorf("got %s, want a violation of the first and last since %v", jsonl.AppendVerdict(nil, v, ""), twoDown)
		}
	}
}
