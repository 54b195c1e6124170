package e2e

import (
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/local"
	"github.com/skewmon/skewmon/internal/cluster/local/localtest"
	"github.com/skewmon/skewmon/internal/cluster/secure"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

const (
	// Nobody serves while all are on channel 0.
	outageRules   = "epsilon: 5ms\nrules:\n  - {name: outage, over: all, processes: [web-*], when: p.channel == 0%s}\n"
	anyPairsRules = "epsilon: 5ms\nrules:\n  - {name: clash, over: pairs, processes: [db-*], when: a.channel == b.channel}\n"
)

// startSharded runs three shards, so that most members of a group are copied.
func startSharded(t *testing.T, source string) (cluster *local.Cluster, rulesFile string) {
	t.Helper()
	rulesFile = writeFile(t, "rules.yaml", source)
	return localtest.Start(t, local.Config{Rules: rulesFile, Args: []string{"--shards", "3"}}), rulesFile
}

func (w *tower) ends(ms int) string { return w.event(ms, `,"last":true`) }

// summary gives a violation's processes and start.
func summary(v *verdict.Verdict) string {
	return fmt.Sprint(slices.Sorted(slices.Values(v.Processes)), " ", time.Duration(v.From-origin).Round(time.Millisecond))
}

// expectViolations waits for as many violations as are wanted, and compares them in any order.
func expectViolations(t *testing.T, c *client.Client, want ...string) (found []*verdict.Verdict) {
	t.Helper()
	await.Until(t, "the violations are published", func() bool {
		found = verdicts(t, c, client.Query{Status: "violated"})
		return len(found) >= len(want)
	})
	expectSummaries(t, found, want)
	return found
}

func expectSummaries(t *testing.T, found []*verdict.Verdict, want []string) {
	t.Helper()
	var got []string
	for _, v := range found {
		got = append(got, summary(v))
	}
	if slices.Sort(got); !slices.Equal(got, slices.Sorted(slices.Values(want))) {
		t.Fatalf("the violations are %q, want %q", got, want)
	}
}

// expectCheckToFind runs check on the cluster's events of some processes.
func expectCheckToFind(t *testing.T, c *client.Client, rulesFile string, processes, want []string) {
	t.Helper()
	var trace []byte
	for _, process := range processes {
		body, err := c.Events(patiently(t), process)
		must(t, err)
		events, err := io.ReadAll(body)
		body.Close()
		must(t, err)
		trace = append(trace, events...)
	}
	var found []*verdict.Verdict
	for line := range strings.Lines(run(t, command(t, nil, "check", "--json", "--status", "violated", "--rules", rulesFile, writeFile(t, "trace.jsonl", string(trace))), 1)) {
		v, _ := parse(t, line)
		found = append(found, v)
	}
	expectSummaries(t, found, want)
}

// explainAll returns the explanations of all violations, each of which its own trace must give.
func explainAll(t *testing.T, cluster *local.Cluster) (text string) {
	t.Helper()
	for _, line := range lines(t, cluster.Client(), client.Query{Status: "violated"}) {
		_, cursor := parse(t, line)
		explanation := run(t, command(t, cluster, "explain", "--json", cursor), 0)
		expectText(t, explanation, `"reproduced":true`)
		text += explanation
	}
	return text
}

func TestAnAllRuleFollowsMembersThatComeLateLeaveAndReturn(t *testing.T) {
	t.Parallel()
	cluster, rulesFile := startSharded(t, fmt.Sprintf(outageRules, ""))
	c, a, b, d := cluster.Client(), &tower{name: "web-0"}, &tower{name: "web-1"}, &tower{name: "web-2"}
	send(t, c, b.takes(50, 0), d.takes(50, 0), b.beats(200), d.beats(200))
	time.Sleep(300 * time.Millisecond)
	send(t, c, a.takes(0, 1), a.ends(300))
	again := &tower{name: "web-0"}
	returned := strings.ReplaceAll(again.takes(500, 1)+again.takes(700, 0)+again.beats(900), `"seq"`, `"incarnation":2,"seq"`)
	send(t, c, returned, b.beats(900), d.beats(900))

	want := []string{"[web-1 web-2] 300ms", "[web-0 web-1 web-2] 700ms"}
	for _, v := range expectViolations(t, c, want...) {
		if v.Proven {
			t.Errorf("%s is proven, though the group has no size", summary(v))
		}
	}
	expectCheckToFind(t, c, rulesFile, []string{"web-0", "web-1", "web-2"}, want)
	expectText(t, explainAll(t, cluster), "others that had yet to report")
}

func TestPairsFollowMembersThatComeAndGo(t *testing.T) {
	t.Parallel()
	cluster, rulesFile := startSharded(t, anyPairsRules)
	var names, want []string
	for i := range 6 {
		w := &tower{name: fmt.Sprint("db-", i)}
		send(t, cluster.Client(), w.takes(100*i, 7), w.ends(100*i+150))
		if names = append(names, w.name); i > 0 {
			want = append(want, fmt.Sprintf("[db-%d db-%d] %dms", i-1, i, 100*i))
		}
	}
	expectViolations(t, cluster.Client(), want...)
	expectCheckToFind(t, cluster.Client(), rulesFile, names, want)
	explainAll(t, cluster)
}

func TestOnlyPresentMembersCountAgainstAGroupsLimit(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Config{Rules: writeFile(t, "rules.yaml", anyPairsRules), Nodes: 1}).Client()
	var events []string
	for i := range rules.MaxPairGroup + 10 {
		w := &tower{name: fmt.Sprint("db-", i)}
		if events = append(events, w.takes(50*i, 7), w.ends(50*i+10)); i%2000 == 9 {
			send(t, c, events...)
			events = nil
		}
	}
	send(t, c, clashes(&tower{name: "db-a"}, &tower{name: "db-b"}, 30_000, 30_001))
	expectViolations(t, c, "[db-a db-b] 50m0s")
}

func TestRetiringAProcessEndsTheWaitForItInEveryShard(t *testing.T) {
	t.Parallel()
	cluster, _ := startSharded(t, anyPairsRules+"  - {name: outage, over: all, processes: [db-*], when: p.channel == 0, size: 2}\n")
	c, a, b := cluster.Client(), &tower{name: "db-a"}, &tower{name: "db-b"}
	send(t, c, a.takes(0, 1), b.takes(0, 2))
	var dead []*tower
	for i := range 6 {
		w := &tower{name: fmt.Sprint("db-", i)}
		send(t, c, w.takes(0, 3+i), w.beats(100))
		dead = append(dead, w)
	}
	const later = 600_000
	send(t, c, a.takes(later, 0), b.takes(later, 0), a.beats(later+100), b.beats(later+100))
	expectViolations(t, c, "[db-a db-b] 10m0s")

	for i, w := range dead {
		node := cluster.Nodes[i%3]
		for range 2 {
			expectText(t, run(t, command(t, nil, "retire", w.name, "--cluster", node.Address), 0), "Retired "+w.name)
		}
		if got := call(t, node, "POST /v1/events", w.beats(200)); got.refusal.Code != "sealed" {
			t.Errorf("after its retirement, %s gets %d %s", w.name, got.status, got.body)
		}
	}
	if found := expectViolations(t, c, "[db-a db-b] 10m0s", "[db-a db-b] 10m0s"); !found[0].Proven || !found[1].Proven {
		t.Error("the outage is not proven, though the group has its size")
	}
	await.Until(t, "nothing waits for those that are retired", func() bool {
		status, err := c.Status(t.Context(), 100)
		return err == nil && status.Counts.Predicates == 2
	})
	expectText(t, run(t, command(t, cluster, "retire", "db-typo"), 2), `no process named "db-typo"`)
	if got := call(t, cluster.Nodes[0], "POST /v1/retire", "db-a"); got.status != http.StatusBadRequest {
		t.Errorf("a bare name gets %d %s", got.status, got.body)
	}
}

func TestOnlyAnAdminRetires(t *testing.T) {
	t.Parallel()
	credentials := filepath.Join(t.TempDir(), "credentials")
	must(t, secure.Create(credentials, nil))
	cluster := localtest.Start(t, local.Config{Rules: writeFile(t, "rules.yaml", anyPairsRules), Nodes: 1, Credentials: credentials})
	send(t, cluster.Client(), (&tower{name: "db-1"}).takes(0, 1))
	for role, status := range map[string]int{"send": 2, "read": 2, "admin": 0} {
		run(t, command(t, cluster, "retire", "db-1", "--credentials", filepath.Join(credentials, role)), status)
	}
}
