package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/local"
	"github.com/skewmon/skewmon/internal/cluster/local/localtest"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

const leaderRules = `
epsilon: 5ms
rules:
  - {name: two-leaders, over: pairs, processes: [m0, m1, m2], when: a.leader && b.leader}
  - {name: two-down, over: pairs, processes: [m0, m1, m2], when: '!a.up && !b.up'}
  - {name: led, over: pairs, processes: [m0, m1, m2], when: a.leader && b.up && !b.leader}
`

// startEtcd returns the URLs of a cluster's three members, and their processes.
func startEtcd(t *testing.T) (urls []string, servers []background) {
	addresses := localtest.Addresses(t, 6)
	peers := fmt.Sprintf("m0=http://%s,m1=http://%s,m2=http://%s", addresses[3], addresses[4], addresses[5])
	for i := range 3 {
		url, peer := "http://"+addresses[i], "http://"+addresses[3+i]
		server := launch(t, exec.CommandContext(t.Context(), "etcd", "--name", fmt.Sprint("m", i), "--data-dir", t.TempDir(), "--initial-cluster", peers,
			"--listen-client-urls", url, "--advertise-client-urls", url, "--listen-peer-urls", peer, "--initial-advertise-peer-urls", peer))
		urls, servers = append(urls, url), append(servers, server)
	}
	return urls, servers
}

type etcdStatus struct {
	Header struct {
		MemberID string `json:"member_id"`
	}
	Leader string
}

func askEtcd(t *testing.T, url, call, body string) (status etcdStatus, ok bool) {
	request, err := http.NewRequestWithContext(patiently(t), http.MethodPost, url+"/v3/maintenance/"+call, strings.NewReader(body))
	must(t, err)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return status, false
	}
	defer response.Body.Close()
	ok = response.StatusCode == http.StatusOK && json.NewDecoder(response.Body).Decode(&status) == nil
	return status, ok
}

// awaitProof waits for a proven violation of a rule that began after a time.
func awaitProof(t *testing.T, c *client.Client, rule string, after time.Time) {
	t.Helper()
	await.Until(t, rule+" is proven", func() bool {
		return slices.ContainsFunc(verdicts(t, c, client.Query{Certainty: "proven"}), func(v *verdict.Verdict) bool {
			return v.Rule == rule && v.From > after.UnixNano()
		})
	})
}

func TestPollingEtcdThroughCleanTransfersRaisesNoAlarm(t *testing.T) {
	needs(t, "etcd")
	members, _ := startEtcd(t)
	cluster := localtest.Start(t, local.Config{Rules: writeFile(t, "rules.yaml", leaderRules)})
	args := []string{"poll", "--every=20ms", "--post={}", `--state={"up": true, "leader": body.header.member_id == body.leader}`}
	for i, url := range members {
		args = append(args, fmt.Sprintf("m%d=%s/v3/maintenance/status", i, url))
	}
	poller := launch(t, command(t, cluster, args...))

	for transfer := range 11 {
		heir, began := members[transfer%3], time.Now()
		await.Until(t, heir+" leads", func() bool {
			status, ok := askEtcd(t, heir, "status", "{}")
			for _, url := range members {
				askEtcd(t, url, "transfer-leadership", fmt.Sprintf(`{"targetID":%q}`, status.Header.MemberID))
			}
			return ok && status.Leader == status.Header.MemberID
		})
		// The first may have led from the start.
		if transfer > 0 {
			awaitProof(t, cluster.Client(), "led", began)
		}
	}
	must(t, errors.Join(syscall.Kill(poller.PID(), syscall.SIGINT), poller.Wait()))
	for _, v := range verdicts(t, cluster.Client(), client.Query{}) {
		if v.Status == verdict.Violated && v.Rule != "led" || v.Status == verdict.Uncertain && v.Reason != verdict.Gap && !isSkewOfSlowTrips(t, cluster.Client(), v) {
			t.Errorf("clean transfers gave %s", jsonl.AppendVerdict(nil, v, ""))
		}
	}
}

func TestPollingProvesALastingViolationAndSilenceAcrossAnOutage(t *testing.T) {
	cluster := localtest.Start(t, local.Config{Rules: writeFile(t, "rules.yaml", leaderRules)})
	var down atomic.Bool
	var unanswered atomic.Int64
	leader := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if down.Load() {
			unanswered.Add(1)
			panic(http.ErrAbortHandler)
		}
		fmt.Fprint(w, `{"role": "leader"}`)
	}))
	defer leader.Close()
	began := time.Now()
	poller := launch(t, command(t, cluster, "poll", "--every=20ms", `--state={"up": true, "leader": body.role == "leader"}`,
		`--no-answer={"up": false, "leader": false}`, "m0="+leader.URL, "m1="+leader.URL, "m2="+leader.URL))
	awaitProof(t, cluster.Client(), "two-leaders", began)

	for _, node := range cluster.Nodes {
		node.Kill()
	}
	down.Store(true)
	await.Until(t, "each member has failed many polls", func() bool { return unanswered.Load() >= 3*50 })
	leader.Close()
	poller.prints(t, "Keeping the states")
	returned := time.Now()
	for _, node := range cluster.Nodes {
		must(t, node.Start())
	}
	must(t, cluster.WaitReady(patiently(t)))
	awaitProof(t, cluster.Client(), "two-down", began)
	// A late poll makes a gap, after which a violation that was found before begins again.
	violated, interrupted := map[string]bool{}, map[string]bool{}
	for _, v := range verdicts(t, cluster.Client(), client.Query{}) {
		predicate := fmt.Sprint(v.Rule, v.Processes)
		if v.Status != verdict.Violated {
			interrupted[predicate] = violated[predicate]
			continue
		}
		if v.Proven && v.From > returned.UnixNano() && !interrupted[predicate] {
			t.Errorf("got %s, which should be dated before the cluster's return", jsonl.AppendVerdict(nil, v, ""))
		}
		violated[predicate], interrupted[predicate] = violated[predicate] || v.From <= returned.UnixNano(), false
	}
	must(t, errors.Join(syscall.Kill(poller.PID(), syscall.SIGINT), poller.Wait()))
	expectText(t, call(t, cluster.Nodes[0], "GET /v1/events?process=m0", "").body, `"measured"`, `"last":true`)
}
